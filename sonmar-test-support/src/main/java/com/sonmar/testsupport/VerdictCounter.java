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
        recordVerdict(Verdict.compareResults(actual, expected), sql, actual, expected);
    }

    public void recordVerdict(Verdict verdict, String sql, QueryResult actual, QueryResult expected) {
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

    public int getCount(Verdict verdict) {
        return counts.getOrDefault(verdict, 0);
    }

    /** Returns the number of queries that at least one system answered. */
    public int getAcceptedCount() {
        return counts.values().stream().mapToInt(Integer::intValue).sum() - getCount(Verdict.REJECTED);
    }

    /** Returns the fraction of the queries for which both systems returned equal rows. */
    public double getEqualFraction() {
        return getCount(Verdict.EQUAL_ROWS) / (double) (getAcceptedCount() + getCount(Verdict.REJECTED));
    }

    @Override
    public String toString() {
        return counts.toString();
    }
}
