package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Every acknowledged event is there at the end, and an order that was written is missing only after a delete. */
final class LostWriteChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        Set<Row> finalRows = history.finalEvents().stream().map(StoredRow::row).collect(Collectors.toSet());
        history.streamWrites(Table.EVENTS).filter(Write::isAcknowledged).forEach(write -> {
            long missingCount = write.rows().stream()
                    .filter(row -> !finalRows.contains(row))
                    .count();
            if (missingCount > 0) {
                violations.accept(missingCount + " rows are missing of " + write);
            }
        });
        for (Write write : history.writes()) {
            boolean isCountKnown = write.effect() == Write.Effect.INSERT || write.effect() == Write.Effect.INCREMENT;
            if (write.isAcknowledged()
                    && isCountKnown
                    && write.reportedRowCount() != write.rows().size()) {
                violations.accept(write.reportedRowCount() + " rows were reported for " + write);
            }
        }
        KeyHistory.forEachKey(history, key -> {
            for (KeyHistory.Observation observation : key.getObservations()) {
                if (observation.stored() == null) {
                    checkAbsence(key, observation.read().interval(), observation.read(), violations);
                }
            }
            key.getEmptyUpdates().forEach(update -> checkAbsence(key, update.interval(), update, violations));
        });
    }

    private static void checkAbsence(KeyHistory key, Interval interval, Record observer, Consumer<String> violations) {
        key.findLastApplied(interval, effect -> effect != Write.Effect.DELETE)
                .filter(write -> !key.isDeletePossible(write, interval))
                .ifPresent(write ->
                        violations.accept("order %d of %s is missing in %s".formatted(key.getKey(), write, observer)));
    }
}
