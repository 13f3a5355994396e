package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * {@code min} and {@code max} of variable-length and boxed values. The state is the result. Values that SQL considers
 * equal, such as 1.0 and 1.00, are ordered by representation, so the result is repeatable.
 */
final class BoxedExtremumAccumulator implements Accumulator {
    private static final long ESTIMATED_OBJECT_BYTES = 64;
    private static final Comparator<Interval> INTERVAL_FIELD_ORDER =
            Comparator.comparingInt(Interval::months).thenComparingInt(Interval::days);

    private final DataType type;
    private final int sign;
    private @Nullable Object[] extrema = {};
    private int groupCount;
    private long variableBytes;

    /** Decimals are shared with the input, so no {@link GrowthLimit} applies to them. */
    private long digitBytes;

    BoxedExtremumAccumulator(DataType type, AggregateFunction function) {
        this.type = type;
        sign = function == AggregateFunction.MAX ? -1 : 1;
    }

    @Override
    public void setGroupCount(int groupCount) {
        this.groupCount = groupCount;
        if (groupCount > extrema.length) {
            extrema = Arrays.copyOf(extrema, Accumulator.growLength(extrema.length, groupCount));
        }
    }

    @Override
    public void addValues(RowGroups groups, Vector values) {
        if (values instanceof DictionaryVector encoded
                && groups.countPairs(
                        RowCodes.ofDictionary(encoded),
                        (group, entry, _) -> addValues(
                                new int[] {group}, encoded.dictionary().selectShared(new int[] {entry}, 1)))) {
            return;
        }
        if (ObjectVector.getUnboxed(values) == null || !groups.partitionValues(values, this::addDecimals)) {
            addValues(groups.getGroups(), values);
        }
    }

    /** Boxes only the rows that have the best unscaled value. */
    private void addDecimals(int group, Vector values, int start, int end) {
        UnboxedDecimals decimals = requireNonNull(ObjectVector.getUnboxed(values));
        long[] unscaled = decimals.unscaled().values();
        long orderMask = sign >> 1;
        long minimum = Long.MAX_VALUE;
        for (int row = start; row < end; row++) {
            minimum = Math.min(minimum, unscaled[row] ^ orderMask);
        }
        int addedRow = -1;
        for (int row = start; row < end; row++) {
            if ((unscaled[row] ^ orderMask) == minimum && (addedRow < 0 || !decimals.areIdentical(row, addedRow))) {
                addValues(new int[] {group}, values.select(new int[] {row}, 1));
                addedRow = row;
            }
        }
    }

    private void addValues(int[] groups, Vector values) {
        GrowthLimit limit = new GrowthLimit(values.size(), List.of(values));
        long initialBytes = variableBytes;
        for (int row = 0; row < values.size(); row++) {
            Object current = extrema[groups[row]];
            if (!values.isNull(row) && (current == null || sign * compareRow(values, row, current) < 0)) {
                Object value = values.getObject(row);
                variableBytes += getVariableSize(value) - getVariableSize(current);
                limit.checkSize(variableBytes - initialBytes);
                if (value instanceof BigDecimal) {
                    digitBytes += ObjectVector.estimateSize(value) - ObjectVector.estimateSize(current);
                }
                extrema[groups[row]] = value;
            }
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        addValues(groups, states.getColumn(firstColumn));
    }

    @Override
    public List<DataType> getStateTypes() {
        return List.of(type);
    }

    @Override
    public List<Vector> getStates() {
        return List.of(getResults());
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        return List.of(buildResults(groups.length, row -> groups[row]));
    }

    @Override
    public Vector getResults() {
        return buildResults(groupCount, IntUnaryOperator.identity());
    }

    private Vector buildResults(int rowCount, IntUnaryOperator toGroup) {
        VectorBuilder results = new VectorBuilder(type, rowCount);
        for (int row = 0; row < rowCount; row++) {
            results.appendObject(extrema[toGroup.applyAsInt(row)]);
        }
        return results.build();
    }

    @Override
    public long getSizeInBytes() {
        return ESTIMATED_OBJECT_BYTES * groupCount + variableBytes + digitBytes;
    }

    private static long getVariableSize(@Nullable Object value) {
        return value instanceof ByteString string
                ? string.bytes().length
                : value instanceof List<?> ? ObjectVector.estimateSize(value) : 0;
    }

    static int compareRow(Vector values, int row, Object current) {
        if (values instanceof BinaryVector strings) {
            byte[] bytes = ((ByteString) current).bytes();
            return Arrays.compareUnsigned(
                    strings.data(), strings.getStart(row), strings.getEnd(row), bytes, 0, bytes.length);
        }
        return compareValues(requireNonNull(values.getObject(row)), current);
    }

    static int compareValues(Object left, Object right) {
        int order = Value.compare(left, right);
        return order != 0 ? order : compareRepresentations(left, right);
    }

    /** Orders two values that SQL considers equal. */
    private static int compareRepresentations(Object left, Object right) {
        return switch (left) {
            case BigDecimal value -> Integer.compare(value.scale(), ((BigDecimal) right).scale());
            case Double value -> value.compareTo((Double) right);
            case Interval value -> INTERVAL_FIELD_ORDER.compare(value, (Interval) right);
            case List<?> value ->
                Arrays.compare(
                        value.toArray(),
                        ((List<?>) right).toArray(),
                        Comparator.nullsLast(BoxedExtremumAccumulator::compareRepresentations));
            default -> 0;
        };
    }
}
