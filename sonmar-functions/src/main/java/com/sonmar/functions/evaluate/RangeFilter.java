package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the longs of a column from {@code first} to {@code last}, inclusive. The range may wrap around. */
public record RangeFilter(int column, long first, long last) implements RowFilter {
    /** Returns the filter of a satisfiable comparison of a column of longs with a constant, and otherwise null. */
    public static @Nullable RangeFilter match(Expression predicate) {
        ComparisonOperator operator = ComparisonOperator.find(predicate);
        List<Expression> operands = Expressions.getChildren(predicate);
        if (operator == null
                || !(operands.get(0) instanceof Expression.ColumnReference(int index, DataType columnType))
                || !(operands.get(1) instanceof Expression.Constant(Value(DataType type, Long bound)))
                || type.scale() != columnType.scale()
                || columnType.getRepresentation() != Representation.LONG) {
            return null;
        }
        return switch (operator) {
            case EQUAL -> new RangeFilter(index, bound, bound);
            case NOT_EQUAL -> new RangeFilter(index, bound + 1, bound - 1);
            case LESS_OR_EQUAL -> new RangeFilter(index, Long.MIN_VALUE, bound);
            case GREATER_OR_EQUAL -> new RangeFilter(index, bound, Long.MAX_VALUE);
            case LESS -> bound == Long.MIN_VALUE ? null : new RangeFilter(index, Long.MIN_VALUE, bound - 1);
            case GREATER -> bound == Long.MAX_VALUE ? null : new RangeFilter(index, bound + 1, Long.MAX_VALUE);
        };
    }

    @Override
    public int selectRows(Batch batch, int @Nullable [] rows, int count, int[] selected) {
        LongVector vector = (LongVector) batch.getColumn(column);
        long[] values = vector.values();
        int selectedCount = rows == null ? SimdKernels.selectRange(values, count, first, last, selected) : 0;
        for (int i = 0; rows != null && i < count; i++) {
            int row = rows[i];
            selected[selectedCount] = row;
            selectedCount += SimdKernels.testRange(values[row], first, last);
        }
        return RowFilters.removeNullRows(vector.nulls(), selected, selectedCount);
    }
}
