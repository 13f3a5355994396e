package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.sql.syntax.SqlException;
import java.math.BigDecimal;

/** Gives a number the first of integer, bigint and numeric that holds it, as PostgreSQL does. */
final class NumberLiterals {
    private static final int MAX_INTEGER_DIGITS = 131_072;
    private static final int MAX_FRACTION_DIGITS = 16_383;

    private NumberLiterals() {}

    /** Parses the text of a NUMBER token, with an optional minus sign. */
    static Value parse(String text, int offset) {
        boolean isInteger = text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
        if (isInteger && text.length() <= DataType.MAX_LONG_PRECISION) {
            return toIntegerValue(Long.parseLong(text));
        }
        if (text.length() > MAX_INTEGER_DIGITS + MAX_FRACTION_DIGITS) {
            throw createOverflowError(offset);
        }
        BigDecimal value;
        try {
            value = new BigDecimal(text);
        } catch (NumberFormatException exponentOverflow) {
            throw createOverflowError(offset);
        }
        if (value.scale() > MAX_FRACTION_DIGITS || (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS) {
            throw createOverflowError(offset);
        }
        if (isInteger && value.unscaledValue().bitLength() < Long.SIZE) {
            return toIntegerValue(value.longValue());
        }
        return new Value(DataType.NUMERIC, value.scale() < 0 ? value.setScale(0) : value);
    }

    private static Value toIntegerValue(long value) {
        return new Value(value == (int) value ? DataType.INTEGER : DataType.BIGINT, value);
    }

    private static SqlException createOverflowError(int offset) {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, offset, "value overflows numeric format");
    }
}
