package com.sonmar.execution;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;

/** One key of the order of a {@link Pipeline}'s rows. */
record OrderKey(Expression value, boolean descending, boolean nullsFirst) {
    static OrderKey createAscending(Expression value) {
        return new OrderKey(value, false, false);
    }

    /** Returns the key that orders by the bigint column at {@code index}. */
    static OrderKey createRowNumber(int index) {
        return createAscending(new Expression.ColumnReference(index, DataType.BIGINT));
    }

    OrderKey withValue(Expression newValue) {
        return new OrderKey(newValue, descending, nullsFirst);
    }

    OrderKey withNullValue() {
        return withValue(new Expression.Constant(Value.ofNull(value.type())));
    }
}
