package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.execution.aggregate.CellTable;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A segment's rows, aggregated by some packed columns that have few values. A cell is a combination of those values that occurs. Measures
 * are added on demand. It does not refer to its segment, so that both can be collected. Thread-safe.
 */
final class SegmentRollup {
    private static final int ENTRY_BYTES = 256;

    private final List<Dimension> dimensions;
    private final int codeCount;
    private final Map<Measure, MeasureStates> statesByMeasure = new ConcurrentHashMap<>();
    private volatile @Nullable Cells cells;

    /**
     * An aggregate of the store's columns.
     *
     * @param buildCost computing it for one row costs about as much as a view's aggregation of this many
     */
    record Measure(AggregateCall call, String timeZone, double buildCost) {}

    /** The packed values of {@code column}, which is at {@code columnIndex} in the segment, are {@code min} and the next ones. */
    record Dimension(int column, int columnIndex, long min, int valueCount) {
        /** Returns null unless the column is packed, and its range has at most {@code maxValueCount} values. */
        static @Nullable Dimension find(Segment segment, int column, int maxValueCount) {
            int columnIndex = segment.layout().columns().indexOf(column);
            if (columnIndex < 0 || !segment.columns().get(columnIndex).isPacked()) {
                return null;
            }
            LongSummary range = segment.columns().get(columnIndex).summary();
            return Long.compareUnsigned(range.max() - range.min(), maxValueCount) < 0
                    ? new Dimension(column, columnIndex, range.min(), (int) (range.max() - range.min()) + 1)
                    : null;
        }
    }

    /**
     * @param occurrences the codes that are cells. A code has one digit for each dimension.
     * @param values for each dimension, an encoded batch for each block of cells
     */
    private record Cells(BitSet occurrences, int count, List<List<byte[]>> values) {}

    private static final class MeasureStates {
        /** The cost of the scans that it has replaced, or would have. */
        private final AtomicLong benefit = new AtomicLong();

        /** An encoded batch for each block of cells. Empty if the measure fails on some row. */
        private volatile @Nullable List<byte[]> blocks;
    }

    SegmentRollup(List<Dimension> dimensions) {
        this.dimensions = dimensions;
        codeCount = dimensions.stream().mapToInt(Dimension::valueCount).reduce(1, Math::multiplyExact);
    }

    List<Dimension> getDimensions() {
        return dimensions;
    }

    boolean hasDimensions(List<Integer> columns) {
        return columns.stream().allMatch(column -> findDimension(column) >= 0);
    }

    /** Returns the number of cells, or an upper bound before the first measure is computed. */
    int estimateCellCount() {
        return cells instanceof Cells known ? known.count : codeCount;
    }

    boolean hasCells() {
        return cells != null;
    }

    boolean hasMeasures(List<Measure> measures) {
        return measures.stream().allMatch(this::hasMeasure);
    }

    boolean hasMeasure(Measure measure) {
        return statesByMeasure.get(measure) instanceof MeasureStates states && states.blocks != null;
    }

    /** Adds {@code scanCost} to the cost of the scans that {@code measure} has replaced or would have, and returns the sum. */
    long addBenefit(Measure measure, long scanCost) {
        return getStates(measure).benefit.addAndGet(scanCost);
    }

    /** Computes those of {@code measures} that are missing. Concurrent callers wait and do not repeat that. */
    synchronized void computeMeasures(Segment segment, List<Measure> measures, ArrayPool pool) {
        List<Measure> missing = measures.stream()
                .distinct()
                .filter(measure -> !hasMeasure(measure))
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        try {
            aggregateRows(segment, missing, pool);
        } catch (SonmarException _) {
            // The failing row may be one that the view's filter excludes. Its scan reports any other failure.
            Futures.checkInterrupted();
            missing.stream()
                    .filter(measure -> !measure.call.equals(RetractableAggregation.COUNT_ROWS))
                    .forEach(measure -> getStates(measure).blocks = List.of());
        }
    }

    /** Passes the input of {@code plan} to {@code consumer}, and returns the number of cells. Returns 0 instead if a measure is missing. */
    int scanCells(Segment segment, RollupPlan plan, Consumer<EncodedBatch> consumer) {
        List<List<byte[]>> measureBlocks = new ArrayList<>();
        for (Measure measure : plan.measures()) {
            if (!(getStates(measure).blocks instanceof List<byte[]> blocks) || blocks.isEmpty()) {
                return 0;
            }
            measureBlocks.add(blocks);
        }
        Cells known = requireNonNull(cells);
        for (int block = 0; block * Batch.TARGET_ROW_COUNT < known.count; block++) {
            List<EncodedColumn> columns = new ArrayList<>();
            for (int column : plan.dimensions()) {
                columns.addAll(
                        openColumns(known.values.get(findDimension(column)).get(block)));
            }
            if (plan.granuleMicros() != 0) {
                columns.add((_, count, pool) -> repeatValue(segment.minTime(), count, pool));
            }
            for (List<byte[]> blocks : measureBlocks) {
                columns.addAll(openColumns(blocks.get(block)));
            }
            consumer.accept(new EncodedBatch(
                    columns, null, Math.min(Batch.TARGET_ROW_COUNT, known.count - block * Batch.TARGET_ROW_COUNT)));
        }
        return known.count;
    }

    long getSizeInBytes() {
        long byteCount = ENTRY_BYTES;
        if (cells instanceof Cells known) {
            byteCount += codeCount / Byte.SIZE
                    + known.values.stream().mapToLong(SegmentRollup::countBytes).sum();
        }
        for (MeasureStates states : statesByMeasure.values()) {
            byteCount += ENTRY_BYTES + (states.blocks instanceof List<byte[]> blocks ? countBytes(blocks) : 0);
        }
        return byteCount;
    }

    private void aggregateRows(Segment segment, List<Measure> measures, ArrayPool pool) {
        BitSet referenced = new BitSet();
        List<AggregateCall> calls = Transforms.mapList(measures, Measure::call);
        var _ = Plans.rewriteCalls(calls, input -> {
            referenced.or(Expressions.getReferencedColumns(input));
            return input;
        });
        List<Integer> columns = referenced.stream().boxed().toList();
        CellTable table = new CellTable(
                Plans.rewriteCalls(calls, input -> Expressions.remapColumns(input, columns::indexOf)),
                codeCount,
                EvaluationContext.withoutCut(measures.getFirst().timeZone));
        boolean[] isPresent = new boolean[hasCells() ? 0 : codeCount];
        for (int block = 0; block * Batch.TARGET_ROW_COUNT < segment.rowCount(); block++) {
            pool.releaseArrays();
            int rowCount = segment.getBlockRowCount(block);
            int[] codes = computeCodes(segment, block, pool);
            for (int row = 0; row < rowCount && isPresent.length > 0; row++) {
                isPresent[codes[row]] = true;
            }
            List<Vector> values = new ArrayList<>();
            for (int column : columns) {
                values.add(segment.getBlock(column, block).decodeRows(null, rowCount, pool));
            }
            table.addRows(new Batch(values, rowCount), codes);
        }
        Cells known = cells instanceof Cells existing ? existing : createCells(segment, isPresent);
        cells = known;
        List<int[]> codeBlocks = divideCodes(known.occurrences);
        for (int index = 0; index < measures.size(); index++) {
            int aggregateIndex = index;
            getStates(measures.get(index)).blocks = Transforms.mapList(
                    codeBlocks, codes -> BatchCodec.encodeTransient(table.selectStates(aggregateIndex, codes)));
        }
    }

    private int[] computeCodes(Segment segment, int block, ArrayPool pool) {
        int rowCount = segment.getBlockRowCount(block);
        int[] codes = pool.takeInts(rowCount);
        Arrays.fill(codes, 0, rowCount, 0);
        for (Dimension dimension : dimensions) {
            // Only the low half of each value is read, which gives the same distance from the minimum.
            int[] values = segment.openPackedBlock(dimension.columnIndex, block).readInts(null, rowCount, pool);
            appendDigits(codes, dimension.valueCount, values, (int) dimension.min, rowCount);
        }
        return codes;
    }

    private static void appendDigits(int[] codes, int radix, int[] values, int min, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            codes[row] = codes[row] * radix + (values[row] - min);
        }
    }

    private Cells createCells(Segment segment, boolean[] isPresent) {
        BitSet occurrences = new BitSet(codeCount);
        for (int code = 0; code < codeCount; code++) {
            if (isPresent[code]) {
                occurrences.set(code);
            }
        }
        List<int[]> codeBlocks = divideCodes(occurrences);
        List<List<byte[]>> values = new ArrayList<>();
        for (Dimension dimension : dimensions.reversed()) {
            values.addFirst(Transforms.mapList(
                    codeBlocks,
                    codes -> BatchCodec.encodeTransient(Batch.of(removeLastDigits(segment, dimension, codes)))));
        }
        return new Cells(occurrences, occurrences.cardinality(), values);
    }

    /** Divides each of {@code codes} by the radix of {@code dimension}, and returns the values that the remainders stand for. */
    private static Vector removeLastDigits(Segment segment, Dimension dimension, int[] codes) {
        long[] values = new long[codes.length];
        for (int row = 0; row < codes.length; row++) {
            values[row] = dimension.min + codes[row] % dimension.valueCount;
            codes[row] /= dimension.valueCount;
        }
        if (!(segment.columns().get(dimension.columnIndex).dictionary() instanceof BytesVector dictionary)) {
            return LongVector.of(values);
        }
        int[] indexes = new int[codes.length];
        Arrays.setAll(indexes, row -> (int) values[row]);
        return new DictionaryVector(dictionary, indexes, null, indexes.length);
    }

    private static List<int[]> divideCodes(BitSet occurrences) {
        List<int[]> blocks = new ArrayList<>();
        int code = -1;
        for (int remaining = occurrences.cardinality(); remaining > 0; remaining -= Batch.TARGET_ROW_COUNT) {
            int[] codes = new int[Math.min(remaining, Batch.TARGET_ROW_COUNT)];
            for (int index = 0; index < codes.length; index++) {
                code = occurrences.nextSetBit(code + 1);
                codes[index] = code;
            }
            blocks.add(codes);
        }
        return blocks;
    }

    private MeasureStates getStates(Measure measure) {
        return statesByMeasure.computeIfAbsent(measure, _ -> new MeasureStates());
    }

    private int findDimension(int column) {
        for (int index = 0; index < dimensions.size(); index++) {
            if (dimensions.get(index).column == column) {
                return index;
            }
        }
        return -1;
    }

    private static List<EncodedColumn> openColumns(byte[] batch) {
        return BatchCodec.openBatch(ByteSink.wrap(batch)).columns();
    }

    private static Vector repeatValue(long value, int count, ArrayPool pool) {
        long[] values = pool.takeLongs(count);
        Arrays.fill(values, 0, count, value);
        return new LongVector(values, null, count);
    }

    private static long countBytes(List<byte[]> blocks) {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }
}
