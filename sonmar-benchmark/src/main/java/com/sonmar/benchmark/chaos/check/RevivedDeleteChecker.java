package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.function.Consumer;

/** No read shows a version of an order that was deleted before the read began. */
final class RevivedDeleteChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        KeyHistory.forEachKey(history, key -> {
            for (KeyHistory.Observation observation : key.getObservations()) {
                StoredRow stored = observation.stored();
                if (stored != null) {
                    key.findLastApplied(observation.read().interval(), effect -> effect == Write.Effect.DELETE)
                            .filter(delete -> key.getAppliedMicros(stored.row().writeId())
                                    < delete.interval().startMicros())
                            .ifPresent(delete -> violations.accept("%s was deleted by %s, but is in %s"
                                    .formatted(stored, delete, observation.read())));
                }
            }
        });
    }
}
