package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.time.TimeColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the rows of some segments that a fragment's executor can tell apart. A row's code has one digit for each column that the
 * executor reads, and for the granule of its time. Immutable.
 *
 * @param columnCount that of the fragment's scan
 * @param codeCount the exclusive bound of the codes
 */
record RowDomain(List<Digit> digits, int columnCount, int codeCount) {
    /** With more groups, the executor's own table costs no more than counting the codes. */
    private static final int MAX_KEY_VALUE_COUNT = 4096;

    /**
     * A digit {@code d} stands for the packed values from {@code min + d * step} up to those of the next digit.
     *
     * @param stride the digit's weight in a code
     */
    record Digit(int column, @Nullable BytesVector dictionary, long min, long step, int valueCount, int stride) {}

    /** Returns null if there would be over {@code maxCodeCount} codes, or the fragment has joins. {@code segments} is not empty. */
    static @Nullable RowDomain create(PreparedScan scan, List<Segment> segments, long maxCodeCount) {
        Fragment fragment = scan.getFragment();
        List<Stage> stages = scan.getScanPlan().remainingStages();
        if (!(fragment.output() instanceof FragmentOutput.PartialAggregate filteredOutput) || stages.size() > 1) {
            return null;
        }
        FragmentOutput.PartialAggregate output = filteredOutput;
        List<Expression> expressions = new ArrayList<>();
        BitSet readColumns = new BitSet();
        if (stages.isEmpty()) {
            readColumns.set(0, fragment.columns().size());
        } else if (stages.getFirst() instanceof Stage.Filter filter) {
            output = output.rewriteExpressions(
                    expression -> Expressions.remapColumns(expression, filter.outputColumns()::get));
            expressions.add(filter.predicate());
            filter.outputColumns().forEach(readColumns::set);
        } else {
            return null;
        }
        expressions.addAll(output.listExpressions());
        readColumns.or(ColumnMapping.findColumns(expressions));

        List<Digit> digits = new ArrayList<>();
        long codeCount = 1;
        for (int column : readColumns.stream().toArray()) {
            Digit digit = createDigit(
                    scan, column, findStep(fragment, column, expressions), (int) codeCount, segments, maxCodeCount);
            if (digit == null || (digit.valueCount > MAX_KEY_VALUE_COUNT && isKey(output, column))) {
                return null;
            }
            digits.add(digit);
            codeCount *= digit.valueCount;
        }
        return new RowDomain(digits, fragment.columns().size(), (int) codeCount);
    }

    /** Returns the codes of {@code rows} in an array of {@code pool}, or null if one has a NULL or a value outside this domain. */
    int @Nullable [] encodeRows(EncodedBatch rows, ArrayPool pool) {
        int rowCount = rows.rowCount();
        int[] codes = pool.takeInts(rowCount);
        Arrays.fill(codes, 0, rowCount, 0);
        for (Digit digit : digits) {
            boolean isAdded = switch (rows.decodeColumn(digit.column, pool)) {
                case DictionaryVector values
                when values.nulls() == null && values.dictionary() == digit.dictionary -> {
                    addIndexes(values.indexes(), digit.stride, codes, rowCount);
                    yield true;
                }
                case LongVector values
                when values.nulls() == null && digit.dictionary == null ->
                    digit.step == 1
                            ? tryAddValues(values.values(), digit, codes, rowCount)
                            : tryAddGranules(values.values(), digit, codes, rowCount);
                default -> false;
            };
            if (!isAdded) {
                return null;
            }
        }
        return codes;
    }

    /** Returns one row for each of the first {@code rowCount} of {@code codes}. The columns without a digit have arbitrary vectors. */
    Batch decodeRows(int[] codes, int rowCount) {
        List<Vector> columns = new ArrayList<>(Collections.nCopies(columnCount, LongVector.of(new long[rowCount])));
        for (Digit digit : digits) {
            int[] indexes = new int[rowCount];
            Arrays.setAll(indexes, row -> codes[row] / digit.stride % digit.valueCount);
            if (digit.dictionary instanceof BytesVector dictionary) {
                columns.set(digit.column, new DictionaryVector(dictionary, indexes, null, rowCount));
            } else {
                long[] values = new long[rowCount];
                Arrays.setAll(values, row -> digit.min + indexes[row] * digit.step);
                columns.set(digit.column, LongVector.of(values));
            }
        }
        return new Batch(columns, rowCount);
    }

    private static boolean isKey(FragmentOutput.PartialAggregate output, int column) {
        return output.groupKeys().stream()
                .anyMatch(key -> key instanceof Expression.ColumnReference reference && reference.index() == column);
    }

    /** Returns the granule of the time in which {@code expressions} are constant, or 1 for another column or if there is none. */
    private static long findStep(Fragment fragment, int column, List<Expression> expressions) {
        return TimeColumn.hasMicroseconds(fragment.table())
                        && fragment.columns()
                                .get(column)
                                .equals(fragment.table().timeColumn())
                ? Math.max(
                        1,
                        expressions.stream()
                                .filter(expression -> Expressions.getReferencedColumns(expression)
                                        .get(column))
                                .mapToLong(expression -> TimeGranules.findGranuleMicros(expression, fragment.context()))
                                .reduce(TimeGranules::intersectGranules)
                                .orElse(0))
                : 1;
    }

    /** The digit has the largest segment's dictionary, or the range of all segments. Returns null if it exceeds {@code maxCodeCount}. */
    private static @Nullable Digit createDigit(
            PreparedScan scan, int column, long step, int stride, List<Segment> segments, long maxCodeCount) {
        int storeColumn = scan.getColumns().get(column);
        long maxValueCount = maxCodeCount / stride;
        SegmentColumn largest =
                getColumn(Collections.max(segments, Comparator.comparingInt(Segment::rowCount)), storeColumn);
        if (largest.dictionary() instanceof BytesVector dictionary) {
            return dictionary.size() > maxValueCount
                    ? null
                    : new Digit(column, dictionary, 0, 1, dictionary.size(), stride);
        }
        if (!largest.isPacked()) {
            return null;
        }
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (Segment segment : segments) {
            if (getColumn(segment, storeColumn).isPacked()) {
                LongSummary range = getColumn(segment, storeColumn).summary();
                min = Math.min(min, range.min());
                max = Math.max(max, range.max());
            }
        }
        if (step > 1 && TimeGranules.findCodes(LongVector.of(new long[] {min, max}), step, Integer.MAX_VALUE) == null) {
            return null;
        }
        min = min / step * step;
        long lastDigit = Long.divideUnsigned(max - min, step);
        return Long.compareUnsigned(lastDigit, maxValueCount) >= 0
                ? null
                : new Digit(column, null, min, step, (int) lastDigit + 1, stride);
    }

    private static SegmentColumn getColumn(Segment segment, int storeColumn) {
        return segment.columns().get(segment.layout().columns().indexOf(storeColumn));
    }

    private static void addIndexes(int[] indexes, int stride, int[] codes, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            codes[row] += indexes[row] * stride;
        }
    }

    private static boolean tryAddValues(long[] values, Digit digit, int[] codes, int rowCount) {
        long min = digit.min;
        int stride = digit.stride;
        for (int row = 0; row < rowCount; row++) {
            codes[row] += (int) (values[row] - min) * stride;
        }
        return LongSummary.of(new LongVector(values, null, rowCount)).isWithin(min, min + digit.valueCount - 1);
    }

    /** Most batches are within one granule. */
    private static boolean tryAddGranules(long[] times, Digit digit, int[] codes, int rowCount) {
        LongSummary range = LongSummary.of(new LongVector(times, null, rowCount));
        if (!range.isWithin(digit.min, digit.min + digit.valueCount * digit.step - 1)) {
            return false;
        }
        int first = (int) ((range.min() - digit.min) / digit.step);
        if (first == (range.max() - digit.min) / digit.step) {
            for (int row = 0; row < rowCount; row++) {
                codes[row] += first * digit.stride;
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                codes[row] += (int) ((times[row] - digit.min) / digit.step) * digit.stride;
            }
        }
        return true;
    }
}
