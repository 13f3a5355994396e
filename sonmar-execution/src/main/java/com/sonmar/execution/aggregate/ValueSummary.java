package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.Lists;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a view's (group, value) pairs to each group's exact distinct count or percentiles, so that the pairs stay with the
 * view. A distinct count follows the pairs that appear and disappear; percentiles start from the previous order of the
 * pairs, so only the new ones are sorted.
 */
public final class ValueSummary {
    private final List<AggregateCall> calls;
    private final int keyCount;
    private final @Nullable RetractableTable distinctCounts;
    private final BitSet countedPairs = new BitSet();

    /** The pairs that had rows when percentiles were last computed, in their order. */
    private int[] sortedPairs = {};

    ValueSummary(FragmentOutput.PartialAggregate output) {
        calls = output.aggregates();
        keyCount = output.groupKeys().size();
        distinctCounts = isDistinctCount(calls.getFirst())
                ? new RetractableAggregation(new FragmentOutput.PartialAggregate(
                                output.groupKeys(),
                                Transforms.mapList(
                                        calls,
                                        call -> new AggregateCall(
                                                call.function(), call.arguments(), false, null, call.type())),
                                null))
                        .createTable()
                : null;
    }

    /** Returns whether a view can return the results of {@code output}, whose aggregates share their first argument and have no filter. */
    public static boolean isSupported(FragmentOutput.PartialAggregate output) {
        List<AggregateCall> calls = output.aggregates();
        return !calls.isEmpty()
                && calls.stream()
                        .allMatch(
                                calls.getFirst().distinct()
                                        ? ValueSummary::isDistinctCount
                                        : ValueSummary::isPercentile)
                && output.groupKeys().stream().noneMatch(RetractableAggregation::isAmbiguous);
    }

    /** Returns the aggregation that counts the rows of each pair. */
    static FragmentOutput.PartialAggregate countPairs(FragmentOutput.PartialAggregate output) {
        return new FragmentOutput.PartialAggregate(
                Lists.concatenate(
                        output.groupKeys(),
                        output.aggregates().getFirst().arguments().subList(0, 1)),
                List.of(RetractableAggregation.COUNT_ROWS),
                null);
    }

    /** Call it after {@code states} were merged or subtracted. {@code pairs} has the index in {@code rowCounts} of each of their rows. */
    void recordChanges(Batch states, int[] pairs, long[] rowCounts, boolean isRemoval) {
        if (distinctCounts == null) {
            return;
        }
        Vector values = states.getColumn(keyCount);
        int[] rows = new int[states.rowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (countedPairs.get(pairs[row]) != (rowCounts[pairs[row]] > 0)) {
                countedPairs.flip(pairs[row]);
                rows[count++] = row;
            }
        }
        long[] valueCounts = new long[count];
        Arrays.setAll(valueCounts, index -> values.isNull(rows[index]) ? 0 : 1);
        long[] pairCounts = new long[count];
        Arrays.fill(pairCounts, 1);
        List<Vector> columns = new ArrayList<>(
                Batches.sliceColumns(states, 0, keyCount).select(rows, count).columns());
        columns.addAll(Collections.nCopies(calls.size(), LongVector.of(valueCounts)));
        columns.add(LongVector.of(pairCounts));
        List<Batch> changes = List.of(new Batch(columns, count));
        distinctCounts.applyDelta(isRemoval ? List.of() : changes, isRemoval ? changes : List.of());
    }

    /** Call it after the empty pairs were dropped. {@code pairs} are the new indexes of the others. */
    void renumberPairs(int[] pairs) {
        countedPairs.clear();
        IntStream.of(pairs).forEach(countedPairs::set);
        sortedPairs = new int[0];
    }

    /** Returns the keys and the results of each group, or nothing if {@code pairs} are required and unknown. {@code pairIndexes} are those of its rows. */
    Optional<Batch> computeResults(Supplier<Optional<Batch>> pairs, Supplier<int[]> pairIndexes) {
        return distinctCounts == null
                ? pairs.get().map(rows -> computePercentiles(sortPairs(rows, pairIndexes.get())))
                : distinctCounts.computeOriginalStates(null);
    }

    long getSizeInBytes() {
        return countedPairs.size() / Byte.SIZE
                + (long) Integer.BYTES * sortedPairs.length
                + (distinctCounts == null ? 0 : distinctCounts.getSizeInBytes());
    }

    /** The merge sort takes one comparison for each row that is already in order. */
    private Batch sortPairs(Batch pairs, int[] pairIndexes) {
        int[] previous = restoreOrder(pairIndexes);
        Batch presorted = pairs.select(previous, previous.length);
        int[] order = RowSorter.sortRows(presorted, RowSorter.createAscendingKeys(keyCount + 1));
        sortedPairs = new int[order.length];
        Arrays.setAll(sortedPairs, row -> pairIndexes[previous[order[row]]]);
        return presorted.select(order, order.length);
    }

    /** Returns the indexes into {@code pairs}, which ascend: first those of {@link #sortedPairs} in their order, and then the others. */
    private int[] restoreOrder(int[] pairs) {
        // An index plus 1, or 0 once the pair is in the order.
        int[] indexes = new int[pairs.length == 0 ? 0 : pairs[pairs.length - 1] + 1];
        for (int index = 0; index < pairs.length; index++) {
            indexes[pairs[index]] = index + 1;
        }
        int[] order = new int[pairs.length];
        int count = 0;
        for (int[] candidates : List.of(sortedPairs, pairs)) {
            for (int pair : candidates) {
                if (pair < indexes.length && indexes[pair] != 0) {
                    order[count++] = indexes[pair] - 1;
                    indexes[pair] = 0;
                }
            }
        }
        return order;
    }

    private Batch computePercentiles(Batch sorted) {
        RowComparator keys = RowComparator.create(sorted, sorted, RowSorter.createAscendingKeys(keyCount));
        int[] starts = keyCount == 0
                ? new int[1]
                : IntStream.range(0, sorted.rowCount())
                        .filter(row -> row == 0 || keys.compareRows(row - 1, row) != 0)
                        .toArray();
        return Batches.appendColumns(
                Batches.sliceColumns(sorted, 0, keyCount).select(starts, starts.length),
                new Batch(Transforms.mapList(calls, call -> Percentiles.computeResults(call, sorted)), starts.length));
    }

    private static boolean isDistinctCount(AggregateCall call) {
        return call.distinct() && AggregateFunction.forCall(call) == AggregateFunction.COUNT;
    }

    private static boolean isPercentile(AggregateCall call) {
        return AggregateFunction.forCall(call).isOrderedSet()
                && call.arguments().stream().skip(1).allMatch(Expression.Constant.class::isInstance);
    }
}
