package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Rerun;
import java.time.Duration;
import java.util.function.Consumer;

/** A rerun returns identical rows in identical order, and its cut does not expire within {@code cutRetention}. */
record RerunChecker(Duration cutRetention) implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        for (Rerun rerun : history.reruns()) {
            long ageMicros =
                    rerun.interval().endMicros() - rerun.original().interval().startMicros();
            if (rerun.lines() != null) {
                PartialAnswerChecker.describeDifference(rerun.original().lines(), rerun.lines())
                        .ifPresent(difference -> violations.accept(difference + " in " + rerun));
            } else if (ageMicros < cutRetention.toNanos() / 1000) {
                violations.accept("the cut expired within %d ms in %s".formatted(ageMicros / 1000, rerun));
            }
        }
    }
}
