package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.List;
import java.util.function.Consumer;

/** A read's cut includes every write that was acknowledged before it, and shows no order that was replaced by then. */
final class StaleReadChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        for (Table table : List.of(Table.EVENTS, Table.ORDERS)) {
            OffsetFloor floor = OffsetFloor.fromAcknowledgedWrites(history, table);
            for (Read read : history.reads()) {
                for (int bucket = 0; bucket < Table.BUCKET_COUNT; bucket++) {
                    long acknowledgedEnd =
                            floor.getBound(bucket, read.interval().startMicros());
                    long endOffset = read.cut().getEndOffset(table, bucket);
                    if (endOffset < acknowledgedEnd) {
                        violations.accept("bucket %d of %s was acknowledged up to offset %d, but ends at %d in %s"
                                .formatted(bucket, table, acknowledgedEnd, endOffset, read));
                    }
                }
            }
        }
        KeyHistory.forEachKey(history, key -> {
            for (KeyHistory.Observation observation : key.getObservations()) {
                StoredRow stored = observation.stored();
                if (stored != null) {
                    key.findLastApplied(observation.read().interval(), effect -> effect != Write.Effect.DELETE)
                            .filter(write -> key.getAppliedMicros(stored.row().writeId())
                                    < write.interval().startMicros())
                            .ifPresent(write -> violations.accept("%s was replaced by %s, but is in %s"
                                    .formatted(stored, write, observation.read())));
                }
            }
        });
    }
}
