package com.sonmar.benchmark;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.LiveIngest;
import com.sonmar.benchmark.model.AnswerChecker;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.target.TemporaryCluster;
import java.util.List;
import java.util.Locale;

/** Steps that the demo and the benchmarks share. */
final class Workloads {
    private static final long PROGRESS_INTERVAL_MICROS = 5 * Micros.SECOND;
    private static final int MAX_PRINTED_PROBLEMS = 5;

    private Workloads() {}

    /** Waits until ingest has caught up with the clock, and returns false if it has not within {@code timeoutMicros}. */
    static boolean fillWindow(LiveIngest ingest, long timeoutMicros, Console console) {
        long deadline = Micros.readClock() + timeoutMicros;
        while (ingest.getLagMicros() > Micros.SECOND) {
            long now = Micros.readClock();
            if (now >= deadline) {
                return false;
            }
            console.printProgress(
                    "Filling the last ten minutes through the log: %,d rows acknowledged, %.0f s behind",
                    ingest.getAcknowledgedRowCount(), Micros.toSeconds(ingest.getLagMicros()));
            ingest.waitUntilAcknowledged(now, Math.min(deadline, now + PROGRESS_INTERVAL_MICROS));
        }
        return true;
    }

    /** Checks {@code samples} against the model, prints the first wrong ones, and returns how many are wrong. */
    static int countWrongAnswers(Dataset dataset, List<Sample> samples, Console console) {
        List<String> problems = new AnswerChecker(dataset).findWrongAnswers(samples);
        printProblems(problems, console);
        return problems.size();
    }

    static void printProblems(List<String> problems, Console console) {
        problems.stream()
                .limit(MAX_PRINTED_PROBLEMS)
                .forEach(problem -> console.printLine("WRONG ANSWER: %s", problem));
    }

    static String describeMachine(TemporaryCluster cluster) {
        return String.format(
                Locale.ROOT,
                "Machine: %d cores, %.0f GiB, shared by %d nodes and the load generator",
                Runtime.getRuntime().availableProcessors(),
                TemporaryCluster.getMachineMemoryBytes() / 0x1p30,
                cluster.getNodes().size());
    }
}
