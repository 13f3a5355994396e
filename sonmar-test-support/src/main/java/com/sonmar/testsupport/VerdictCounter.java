package com.sonmar.testsupport;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** Counts the verdicts of a differential test, and prints each difference as a tab-separated line. It is thread-safe. */
public final class VerdictCounter {
    private final Map<Verdict, Integer> counts = new ConcurrentSkipListMap<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    public void compareResults(String sql, QueryResult actual, QueryResult expected) {
        Verdict verdict = Verdict.compareResults(actual, expected);
        counts.merge(verdict, 1, Integer::sum);
        if (verdict != Verdict.EQUAL_ROWS && verdict != Verdict.REJECTED) {
            String line = String.join(
                            "\t",
                            verdict.name(),
                            actual.findDifference(expected).orElse(actual.message()),
                            sql)
                    .replace('\n', ' ');
            System.out.println(line);
            if (verdict == Verdict.WRONG) {
                failures.add(line);
            }
        }
    }

    public List<String> getFailures() {
        return List.copyOf(failures);
    }

    /** Returns the fraction of the queries for which both systems returned equal rows. */
    public double getEqualFraction() {
        return counts.getOrDefault(Verdict.EQUAL_ROWS, 0)
                / counts.values().stream().mapToDouble(Integer::doubleValue).sum();
    }

    @Override
    public String toString() {
        return counts.toString();
    }
}
