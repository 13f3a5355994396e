package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.Table;
import java.util.function.Consumer;

/** No end offset is below that of an earlier read on any gateway, or below the cut's own archive offset. */
final class MonotonicOffsetChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        for (Table table : Table.values()) {
            OffsetFloor floor = new OffsetFloor();
            for (int bucket = 0; bucket < Table.BUCKET_COUNT; bucket++) {
                for (Read read : history.reads()) {
                    floor.addBound(
                            bucket, read.interval().endMicros(), read.cut().getEndOffset(table, bucket));
                }
                for (Read read : history.reads()) {
                    long earlierEnd = floor.getBound(bucket, read.interval().startMicros());
                    long archiveOffset = read.cut().getArchiveOffset(table, bucket);
                    long endOffset = read.cut().getEndOffset(table, bucket);
                    if (endOffset < Math.max(earlierEnd, archiveOffset)) {
                        violations.accept(
                                "bucket %d of %s has earlier end offset %d and archive offset %d, but ends at %d in %s"
                                        .formatted(bucket, table, earlierEnd, archiveOffset, endOffset, read));
                    }
                }
            }
        }
    }
}
