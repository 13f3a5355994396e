package com.sonmar.common.type;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One typed value.
 *
 * @param object boxed as {@link Representation} describes; null for SQL NULL
 */
public record Value(DataType type, @Nullable Object object) {
    public static Value ofNull(DataType type) {
        return new Value(type, null);
    }

    public static Value ofBoolean(boolean value) {
        return new Value(DataType.BOOLEAN, value ? 1L : 0L);
    }

    public static Value ofBigint(long value) {
        return new Value(DataType.BIGINT, value);
    }

    public static Value ofText(String value) {
        return new Value(DataType.TEXT, ByteString.ofUtf8(value));
    }

    /** Compares two non-null boxed values of one type in SQL order: NaN is highest, and null array elements last. */
    public static int compare(Object left, Object right) {
        return switch (left) {
            case Long value -> value.compareTo((Long) right);
            case Double value -> Double.compare(value + 0.0, (Double) right + 0.0);
            case ByteString value -> value.compareTo((ByteString) right);
            case BigDecimal value -> LongDecimals.compareValues(value, (BigDecimal) right);
            case Interval value -> value.compareTo((Interval) right);
            case List<?> value ->
                Arrays.compare(value.toArray(), ((List<?>) right).toArray(), Comparator.nullsLast(Value::compare));
            default -> throw new IllegalArgumentException("not a boxed SQL value: " + left.getClass());
        };
    }
}
