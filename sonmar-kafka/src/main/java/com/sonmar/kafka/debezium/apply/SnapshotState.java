package com.sonmar.kafka.debezium.apply;

import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.decode.SourcePosition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a Debezium task stores about its connector's snapshots. The stream omits the deletes from before a repeated initial snapshot,
 * so such a snapshot is a {@link Generation}.
 *
 * @param connectorHash that of the events so far, or 0
 * @param runHash that of the last event
 * @param snapshotPosition that of the last snapshot that may be an initial one
 * @param maxPosition the highest position so far; null before the first event
 * @param hasStreamedCommit whether an event since that snapshot names a previous commit
 * @param generation null once that snapshot is loaded, and the rows that it lacks are deleted
 */
public record SnapshotState(
        int connectorHash,
        int runHash,
        @Nullable SourcePosition snapshotPosition,
        @Nullable SourcePosition maxPosition,
        boolean hasStreamedCommit,
        @Nullable Generation generation) {
    public static final SnapshotState EMPTY = new SnapshotState(0, 0, null, null, false, null);

    /**
     * A snapshot that is being loaded.
     *
     * @param isInitial whether it is certainly no blocking snapshot, which may have a filter
     * @param bucketEnds for each bucket, the {@code _offset} from which rows are of this generation; empty if no other rows are to be deleted
     * @param marker that of its last read
     * @param endOffsets the ends of the partitions when it was seen to end; null until then
     */
    public record Generation(
            boolean isInitial,
            List<Long> bucketEnds,
            RowChange.SnapshotMarker marker,
            @Nullable Map<Integer, Long> endOffsets) {
        boolean isUnfinished() {
            return endOffsets == null && marker != RowChange.SnapshotMarker.FIRST;
        }
    }

    public SnapshotState withGeneration(@Nullable Generation newGeneration) {
        return new SnapshotState(
                connectorHash, runHash, snapshotPosition, maxPosition, hasStreamedCommit, newGeneration);
    }
}
