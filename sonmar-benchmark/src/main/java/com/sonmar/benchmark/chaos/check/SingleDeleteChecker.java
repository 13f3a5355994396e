package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Each time that an order vanishes needs a delete of its own. For {@link LostWriteChecker}, one delete of unknown outcome
 * explains every later absence.
 */
final class SingleDeleteChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        KeyHistory.forEachKey(history, key -> checkKey(key, violations));
    }

    /** Matches disjoint periods from a write to an absence with deletes. The earliest deadline first is optimal. */
    private static void checkKey(KeyHistory key, Consumer<String> violations) {
        List<Write> unusedDeletes = new ArrayList<>(key.listDeletes());
        long previousEndMicros = Long.MIN_VALUE;
        for (Interval absence : listAbsences(key)) {
            Write write = key.findLastApplied(absence, effect -> effect != Write.Effect.DELETE)
                    .orElse(null);
            if (write == null || write.interval().startMicros() <= previousEndMicros) {
                continue;
            }
            previousEndMicros = absence.endMicros();
            Optional<Write> delete = unusedDeletes.stream()
                    .filter(candidate -> key.isDeleteBetween(candidate, write, absence))
                    .min(Comparator.comparingLong(candidate -> key.getAppliedMicros(candidate.id())));
            delete.ifPresentOrElse(
                    unusedDeletes::remove,
                    () -> violations.accept("order %d of %s is missing at %s, and no unused delete explains it"
                            .formatted(key.getKey(), write, absence)));
        }
    }

    private static List<Interval> listAbsences(KeyHistory key) {
        return Stream.concat(
                        key.getObservations().stream()
                                .filter(observation -> observation.stored() == null)
                                .map(observation -> observation.read().interval()),
                        key.getEmptyUpdates().stream().map(Write::interval))
                .sorted(Comparator.comparingLong(Interval::endMicros))
                .toList();
    }
}
