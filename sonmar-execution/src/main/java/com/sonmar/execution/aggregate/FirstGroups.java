package com.sonmar.execution.aggregate;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.sort.RowComparator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Selects the groups that a {@link FragmentOutput.GroupLimit} with a positive count admits. */
final class FirstGroups {
    private static final int MIN_CAPACITY = 64;

    /** In units of the last place. A double is within 2 of the exact average, and a numeric result has at least 16 digits. */
    private static final int AVERAGE_TOLERANCE = 1024;

    private final int limit;
    private final int tolerance;
    private int[] groups = new int[MIN_CAPACITY];

    /** The first group has the highest priority. */
    private long[] priorities = new long[MIN_CAPACITY];

    private int candidateCount;
    private long minPriority = Long.MIN_VALUE;

    private FirstGroups(int limit, int tolerance) {
        this.tolerance = tolerance;
        this.limit = limit;
    }

    /**
     * Selects among the groups below {@code groupCount} whose element of {@code rowCounts} is not 0. If {@code isAverage}, the
     * result also has the groups that nearly tie.
     */
    static int[] selectByTotal(
            Accumulator.Totals totals,
            boolean isAverage,
            long[] rowCounts,
            int groupCount,
            FragmentOutput.GroupLimit limit) {
        FirstGroups first = new FirstGroups(Math.toIntExact(limit.count()), isAverage ? AVERAGE_TOLERANCE : 0);
        long orderMask = limit.key().descending() ? 0 : -1;
        long nullPriority = limit.key().nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
        for (int group = 0; group < groupCount; group++) {
            long value = isAverage ? DoubleVector.toSortableBits(totals.getAverage(group)) : totals.getTotal(group);
            long priority = totals.isNull(group) ? nullPriority : value ^ orderMask;
            if (priority >= first.minPriority && rowCounts[group] != 0) {
                first.addCandidate(group, priority);
            }
        }
        first.pruneCandidates();
        return Arrays.copyOf(first.groups, first.candidateCount);
    }

    /** Selects among {@code groups}, given their partial {@code states} of {@code call}. */
    static int[] selectByResult(AggregateCall call, Batch states, int[] groups, FragmentOutput.GroupLimit limit) {
        if (limit.count() >= groups.length) {
            return groups;
        }
        Batch results = Batch.of(StateRollup.computeResults(call, states, 0));
        RowComparator comparator =
                RowComparator.create(results, results, List.of(limit.key().withColumn(0)));
        int lastRow = IntStream.range(0, groups.length)
                .boxed()
                .collect(Comparators.least((int) limit.count(), comparator::compareRows))
                .getLast();
        return IntStream.range(0, groups.length)
                .filter(row -> comparator.compareRows(row, lastRow) <= 0)
                .map(row -> groups[row])
                .toArray();
    }

    private void addCandidate(int group, long priority) {
        groups[candidateCount] = group;
        priorities[candidateCount++] = priority;
        if (candidateCount == groups.length) {
            pruneCandidates();
            if (2 * candidateCount > groups.length) {
                groups = Arrays.copyOf(groups, 2 * groups.length);
                priorities = Arrays.copyOf(priorities, groups.length);
            }
        }
    }

    private void pruneCandidates() {
        if (candidateCount <= limit) {
            return;
        }
        long[] sorted = Arrays.copyOf(priorities, candidateCount);
        Arrays.sort(sorted);
        minPriority = LongMath.saturatedSubtract(sorted[candidateCount - limit], tolerance);
        candidateCount = 0;
        for (int index = 0; index < sorted.length; index++) {
            if (priorities[index] >= minPriority) {
                groups[candidateCount] = groups[index];
                priorities[candidateCount++] = priorities[index];
            }
        }
    }
}
