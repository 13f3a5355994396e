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
 * view. A distinct count follows the pairs that appear and disappear; percentiles sort all pairs.
 */
public final class ValueSummary {
    private final List<AggregateCall> calls;
    private final int keyCount;
    private final @Nullable RetractableTable distinctCounts;
    private final BitSet countedPairs = new BitSet();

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

    /** Call it after the empty pairs were dropped, and the others numbered from 0. */
    void renumberPairs(int pairCount) {
        countedPairs.clear();
        countedPairs.set(0, pairCount);
    }

    /** Returns the keys and the results of each group, or nothing if {@code pairs} are required and unknown. */
    Optional<Batch> computeResults(Supplier<Optional<Batch>> pairs) {
        return distinctCounts == null
                ? pairs.get().map(this::computePercentiles)
                : distinctCounts.computeOriginalStates(null);
    }

    long getSizeInBytes() {
        return countedPairs.size() / Byte.SIZE + (distinctCounts == null ? 0 : distinctCounts.getSizeInBytes());
    }

    private Batch computePercentiles(Batch pairs) {
        Batch sorted =
                pairs.select(RowSorter.sortRows(pairs, RowSorter.createAscendingKeys(keyCount + 1)), pairs.rowCount());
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
