package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.collect.Transforms;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conditions of one read and of a {@link ScanPlan}, as tests of one segment's columns. Used by one thread. */
final class SegmentFilter {
    /** Each range of values takes a pass over the slices. */
    private static final int MAX_SLICED_RANGE_COUNT = 8;

    /** Each value of a product's factor takes a pass over the slices of both. */
    private static final int MAX_FACTOR_VALUE_COUNT = 16;

    private final SegmentRead read;
    private final Segment segment;
    private final ArrayPool pool;

    /** Each is a disjunction. The tests of the sliced ones have packed values. */
    private final List<List<Test>> slicedConditions = new ArrayList<>();

    private final List<List<Test>> otherConditions = new ArrayList<>();

    /** The read's times, if the time column is not packed. */
    private final @Nullable TimeRanges unpackedTimes;

    /** False if the executor alone tests one of the plan's products. */
    private boolean testsAllProducts = true;

    private sealed interface Test {}

    /** Admits the rows whose packed value of the column at {@code columnIndex} is among {@code values}. */
    private record PackedTest(int columnIndex, TimeRanges values) implements Test {}

    private record DecodedTest(int columnIndex, ColumnPredicate predicate) implements Test {}

    /** The scan's columns are at {@code columnIndexes} in the segment. */
    SegmentFilter(SegmentRead read, ScanPlan plan, int[] columnIndexes, ArrayPool pool) {
        this.read = read;
        this.pool = pool;
        segment = read.segment();
        for (List<ColumnPredicate> alternatives : plan.conjuncts()) {
            addCondition(Transforms.mapList(
                    alternatives, predicate -> createTest(predicate, columnIndexes[predicate.getScanColumn()])));
        }
        for (ProductPredicate product : plan.products()) {
            int left = columnIndexes[product.leftColumn()];
            int right = columnIndexes[product.rightColumn()];
            // The executor of rows tests the product again, so only cells gain.
            testsAllProducts &= plan.cells().get() != null
                    && (tryAddProduct(product, left, right) || tryAddProduct(product, right, left));
        }
        TimeRanges times = read.findTimeFilter();
        int timeIndex = segment.layout().columns().indexOf(segment.layout().timeColumn());
        if (times != null && segment.columns().get(timeIndex).isPacked()) {
            addCondition(List.of(new PackedTest(timeIndex, times)));
            times = null;
        }
        unpackedTimes = times;
    }

    /** Returns whether {@link #selectBySlices} tests everything. */
    boolean isSliced() {
        return otherConditions.isEmpty() && unpackedTimes == null && testsAllProducts;
    }

    /** Returns those {@code candidates} of the current block that pass the tests on slices. */
    long[] selectBySlices(BlockSlices block, long[] candidates) {
        long[] rows = candidates;
        for (List<Test> condition : slicedConditions) {
            long[] selected = block.takeBitmap();
            for (Test test : condition) {
                if (test instanceof PackedTest(int columnIndex, TimeRanges values)) {
                    for (int range = 0; range < values.getRangeCount(); range++) {
                        block.selectRange(
                                columnIndex, values.getStart(range), values.getEnd(range) - 1, rows, selected);
                    }
                }
            }
            rows = selected;
        }
        return read.selectChanges(block, rows);
    }

    /** Returns those of {@code candidates}, which {@link #selectBySlices} has selected, that pass the other tests. */
    EncodedBatch selectByOtherTests(int block, EncodedBatch candidates) {
        return testRows(otherConditions, block, read.selectTimes(candidates, block, unpackedTimes, pool));
    }

    /** Returns those {@code candidates} of {@code block} that pass all tests, without any slices. */
    EncodedBatch selectRows(int block, EncodedBatch candidates) {
        EncodedBatch rows = testRows(slicedConditions, block, candidates);
        return testRows(otherConditions, block, read.filterRows(rows, block, unpackedTimes, pool));
    }

    private Test createTest(ColumnPredicate predicate, int columnIndex) {
        return predicate.findPackedValues(segment.columns().get(columnIndex)) instanceof TimeRanges values
                ? new PackedTest(columnIndex, values)
                : new DecodedTest(columnIndex, predicate);
    }

    /** Adds a condition for each value of the column at {@code factorIndex}: a row has another one, or its other factor passes. */
    private boolean tryAddProduct(ProductPredicate product, int factorIndex, int otherIndex) {
        SegmentColumn factor = segment.columns().get(factorIndex);
        SegmentColumn other = segment.columns().get(otherIndex);
        LongSummary range = factor.summary();
        if (!factor.isPacked()
                || !other.isPacked()
                || Math.max(range.max(), other.summary().max()) == Long.MAX_VALUE
                || Long.compareUnsigned(range.max() - range.min(), MAX_FACTOR_VALUE_COUNT) >= 0) {
            return false;
        }
        for (long value = range.min(); value <= range.max(); value++) {
            addCondition(List.of(
                    new PackedTest(factorIndex, TimeRanges.ALL.subtract(TimeRanges.of(value, value + 1))),
                    new PackedTest(otherIndex, product.findPassingValues(value))));
        }
        return true;
    }

    private void addCondition(List<Test> alternatives) {
        boolean isSliced = true;
        for (Test test : alternatives) {
            if (test instanceof PackedTest(int columnIndex, TimeRanges values)) {
                LongSummary range = segment.columns().get(columnIndex).summary();
                if (values.encloses(range.min(), range.max())) {
                    return;
                }
                isSliced &= values.getRangeCount() <= MAX_SLICED_RANGE_COUNT;
            } else {
                isSliced = false;
            }
        }
        (isSliced ? slicedConditions : otherConditions).add(alternatives);
    }

    private EncodedBatch testRows(List<List<Test>> conditions, int block, EncodedBatch candidates) {
        EncodedBatch rows = candidates;
        for (int index = 0; index < conditions.size() && rows.rowCount() > 0; index++) {
            List<Test> alternatives = conditions.get(index);
            rows = alternatives.size() == 1
                    ? applyTest(alternatives.getFirst(), block, rows)
                    : uniteTests(alternatives, block, rows);
        }
        return rows;
    }

    private EncodedBatch uniteTests(List<Test> alternatives, int block, EncodedBatch candidates) {
        long[] words = BlockSlices.createBitmap();
        for (Test test : alternatives) {
            EncodedBatch passing = applyTest(test, block, candidates);
            if (passing.rowCount() == candidates.rowCount()) {
                return candidates;
            }
            int[] rows = requireNonNull(passing.rows());
            for (int index = 0; index < passing.rowCount(); index++) {
                words[rows[index] / Long.SIZE] |= 1L << rows[index];
            }
        }
        return BlockSlices.listRows(words, pool);
    }

    private EncodedBatch applyTest(Test test, int block, EncodedBatch rows) {
        return switch (test) {
            case PackedTest(int columnIndex, TimeRanges values) ->
                TimeFilter.selectRows(
                        rows,
                        segment.openPackedBlock(columnIndex, block).readLongs(rows.rows(), rows.rowCount(), pool),
                        values,
                        pool);
            case DecodedTest(int columnIndex, ColumnPredicate predicate) ->
                predicate.selectRows(rows, segment.openBlock(columnIndex, block), pool);
        };
    }
}
