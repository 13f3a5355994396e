package com.sonmar.kafka;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Detects an initial snapshot that follows other events of a PostgreSQL table. Debezium streams from the position of that snapshot, so the
 * topic lacks the deletes from before it.
 *
 * @param firstEvent the first event with a position that the task has read
 * @param error the first finding, which does not stop the task
 */
public record SnapshotRestartCheck(
        @Nullable FirstEvent firstEvent, @Nullable String error) {
    static final SnapshotRestartCheck EMPTY = new SnapshotRestartCheck(null, null);

    /** The components are those of a {@link RowChange}. */
    public record FirstEvent(@Nullable String lsn, long timestamp, int runHash) {
        /** A blocking snapshot in the connector's first transaction resembles an initial one, but needs no new run. */
        private boolean precedesSnapshot(RowChange read, SourcePosition position) {
            return !Objects.equals(lsn, position.getLsn())
                    && timestamp < read.timestamp()
                    && (runHash == 0 || runHash != read.runHash());
        }
    }

    SnapshotRestartCheck addChanges(List<RowChange> changes) {
        if (error != null) {
            return this;
        }
        FirstEvent first = firstEvent;
        for (RowChange change : changes) {
            if (!(change.position() instanceof SourcePosition position)) {
                continue;
            }
            if (first == null) {
                first = new FirstEvent(position.getLsn(), change.timestamp(), change.runHash());
            } else if (change.isInitialRead() && first.precedesSnapshot(change, position)) {
                return new SnapshotRestartCheck(
                        first,
                        "Debezium started its initial snapshot again at offset %d:%d, so rows that were deleted before it may remain;"
                                        .formatted(change.partition(), change.offset())
                                + LateChangeFilter.RELOAD_HINT);
            }
        }
        return new SnapshotRestartCheck(first, null);
    }
}
