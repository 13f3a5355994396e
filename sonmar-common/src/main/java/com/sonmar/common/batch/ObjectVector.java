package com.sonmar.common.batch;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Boxed values. The slot of a null row may be null. Decimals may be held as {@link UnboxedDecimals};
 * they are boxed only if a consumer that has no loop for that form asks for {@link #values}.
 */
public final class ObjectVector implements Vector {
    private static final long ESTIMATED_VALUE_BYTES = 64;

    private final @Nullable UnboxedDecimals decimals;
    private final boolean @Nullable [] nulls;
    private final int size;
    private volatile Object @Nullable [] values;

    /** The numbers {@code unscaled / 10^scale}, whose display scale is {@code scale}. */
    public record Decimals(LongVector unscaled, int scale) {}

    public ObjectVector(Object[] values, boolean @Nullable [] nulls, int size) {
        this.values = values;
        this.nulls = nulls;
        this.size = size;
        decimals = null;
    }

    ObjectVector(UnboxedDecimals decimals) {
        this.decimals = decimals;
        nulls = decimals.unscaled().nulls();
        size = decimals.unscaled().size();
    }

    /** Returns the unboxed form of {@code vector}, or null if it has none. */
    public static @Nullable UnboxedDecimals getUnboxed(Vector vector) {
        return vector instanceof ObjectVector objects ? objects.decimals : null;
    }

    /** Returns the unboxed form of {@code vector} if all rows have one display scale, and otherwise null. */
    public static @Nullable Decimals getDecimals(Vector vector) {
        return getUnboxed(vector) instanceof UnboxedDecimals unboxed && unboxed.isUniform()
                ? new Decimals(unboxed.unscaled(), unboxed.scale())
                : null;
    }

    /** Returns null unless all {@code parts} are unscaled decimals of one scale. */
    static @Nullable ObjectVector concatenateDecimals(List<Vector> parts, int rowCount) {
        if (parts.isEmpty() || !(getDecimals(parts.getFirst()) instanceof Decimals first)) {
            return null;
        }
        VectorBuilder unscaled = new VectorBuilder(DataType.BIGINT, rowCount);
        for (Vector part : parts) {
            if (!(getDecimals(part) instanceof Decimals decimals) || decimals.scale != first.scale) {
                return null;
            }
            unscaled.appendAll(decimals.unscaled);
        }
        return ((LongVector) unscaled.build()).toWideNumeric(first.scale);
    }

    public Object[] values() {
        Object[] boxed = values;
        if (boxed == null) {
            boxed = boxDecimals(requireNonNull(decimals));
            values = boxed;
        }
        return boxed;
    }

    @Override
    public boolean @Nullable [] nulls() {
        return nulls;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public @Nullable Object getObject(int row) {
        if (isNull(row)) {
            return null;
        }
        return decimals == null ? values()[row] : decimals.getDecimal(row);
    }

    @Override
    public ObjectVector select(int[] rows, int count) {
        return select(rows, count, ArrayPool.UNPOOLED);
    }

    @Override
    public ObjectVector select(int[] rows, int count, ArrayPool pool) {
        if (decimals != null) {
            return decimals.selectRows(rows, count, pool).toVector();
        }
        Object[] boxed = values();
        Object[] selected = new Object[count];
        for (int i = 0; i < count; i++) {
            selected[i] = boxed[rows[i]];
        }
        return new ObjectVector(selected, selectNulls(rows, count), count);
    }

    @Override
    public long getSizeInBytes() {
        return estimateTotalSize(_ -> ESTIMATED_VALUE_BYTES);
    }

    @Override
    public long getFlatSizeInBytes() {
        return estimateTotalSize(LongUnaryOperator.identity());
    }

    private long estimateTotalSize(LongUnaryOperator toRepetitionSize) {
        if (decimals != null) {
            // Most consumers of a retained vector box decimals of several scales.
            return (decimals.isUniform() ? Long.BYTES : ESTIMATED_VALUE_BYTES) * size;
        }
        Object[] boxed = values();
        long sizeInBytes = 0;
        long valueBytes = 0;
        for (int row = 0; row < size; row++) {
            valueBytes = row > 0 && boxed[row] == boxed[row - 1]
                    ? toRepetitionSize.applyAsLong(valueBytes)
                    : estimateSize(boxed[row]);
            sizeInBytes += valueBytes;
        }
        return sizeInBytes;
    }

    /** Returns about the size of {@code value} on the heap or, for an array, as text if that is larger. */
    public static long estimateSize(@Nullable Object value) {
        return switch (value) {
            case List<?> elements ->
                ESTIMATED_VALUE_BYTES
                        + elements.stream()
                                .mapToLong(element -> estimateSize(element) + countLongFraction(element))
                                .sum();
            case BigDecimal number ->
                ESTIMATED_VALUE_BYTES + number.unscaledValue().bitLength() / Long.SIZE * Long.BYTES;
            case ByteString string -> ESTIMATED_VALUE_BYTES / 2 + string.bytes().length;
            case Number _ -> ESTIMATED_VALUE_BYTES / 4;
            case null, default -> ESTIMATED_VALUE_BYTES;
        };
    }

    /** Returns the decimals of a number beyond those that a value's estimated size covers. */
    public static long countLongFraction(@Nullable Object value) {
        return value instanceof BigDecimal number ? Math.max(0, number.scale() - ESTIMATED_VALUE_BYTES) : 0;
    }

    /** A run of equal values, such as a constant or a time bucket, shares one object. */
    private static Object[] boxDecimals(UnboxedDecimals decimals) {
        long[] unscaled = decimals.unscaled().values();
        Object[] boxed = new Object[decimals.unscaled().size()];
        for (int i = 0; i < boxed.length; i++) {
            boxed[i] = i > 0 && unscaled[i] == unscaled[i - 1] && decimals.isUniform()
                    ? boxed[i - 1]
                    : decimals.getDecimal(i);
        }
        return boxed;
    }
}
