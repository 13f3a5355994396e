package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.Table;
import java.util.function.Consumer;

/** After {@code CALL sonmar.tier}, every cut's archive holds the events that were acknowledged before the call. */
final class TieringChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        OffsetFloor acknowledged = OffsetFloor.fromAcknowledgedWrites(history, Table.EVENTS);
        OffsetFloor archived = new OffsetFloor();
        for (int bucket = 0; bucket < Table.BUCKET_COUNT; bucket++) {
            for (Interval call : history.eventTierings()) {
                archived.addBound(bucket, call.endMicros(), acknowledged.getBound(bucket, call.startMicros()));
            }
            for (Read read : history.reads()) {
                long expectedOffset = archived.getBound(bucket, read.interval().startMicros());
                long archiveOffset = read.cut().getArchiveOffset(Table.EVENTS, bucket);
                if (archiveOffset < expectedOffset) {
                    violations.accept("bucket %d was tiered up to offset %d, but has archive offset %d in %s"
                            .formatted(bucket, expectedOffset, archiveOffset, read));
                }
            }
        }
    }
}
