package com.sonmar.execution.sort;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.ObjectVector.Decimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.SortKey;
import java.util.Arrays;
import java.util.List;

/** Compares a row of one batch with a row of another, or of the same one, in SQL order and without boxing. */
@FunctionalInterface
public interface RowComparator {
    int compareRows(int leftRow, int rightRow);

    static RowComparator create(Batch left, Batch right, List<SortKey> keys) {
        RowComparator[] comparators = new RowComparator[keys.size()];
        for (int i = 0; i < comparators.length; i++) {
            SortKey key = keys.get(i);
            comparators[i] = createForKey(left.getColumn(key.column()), right.getColumn(key.column()), key);
        }
        if (comparators.length == 1) {
            return comparators[0];
        }
        return (leftRow, rightRow) -> {
            for (RowComparator comparator : comparators) {
                int order = comparator.compareRows(leftRow, rightRow);
                if (order != 0) {
                    return order;
                }
            }
            return 0;
        };
    }

    private static RowComparator createForKey(Vector left, Vector right, SortKey key) {
        RowComparator values = createForValues(left, right, key.descending() ? -1 : 1);
        if (left.nulls() == null && right.nulls() == null) {
            return values;
        }
        int nullSign = key.nullsFirst() ? -1 : 1;
        return (leftRow, rightRow) -> {
            boolean isLeftNull = left.isNull(leftRow);
            boolean isRightNull = right.isNull(rightRow);
            return isLeftNull || isRightNull
                    ? nullSign * Boolean.compare(isLeftNull, isRightNull)
                    : values.compareRows(leftRow, rightRow);
        };
    }

    private static RowComparator createForValues(Vector left, Vector right, int sign) {
        return switch (left) {
            case LongVector vector -> {
                long[] leftValues = vector.values();
                long[] rightValues = ((LongVector) right).values();
                yield (leftRow, rightRow) -> sign * Long.compare(leftValues[leftRow], rightValues[rightRow]);
            }
            case DoubleVector vector -> {
                double[] leftValues = vector.values();
                double[] rightValues = ((DoubleVector) right).values();
                yield (leftRow, rightRow) ->
                        sign * Double.compare(leftValues[leftRow] + 0.0, rightValues[rightRow] + 0.0);
            }
            case BinaryVector vector -> {
                BinaryVector other = (BinaryVector) right;
                yield (leftRow, rightRow) -> sign
                        * Arrays.compareUnsigned(
                                vector.data(),
                                vector.getStart(leftRow),
                                vector.getEnd(leftRow),
                                other.data(),
                                other.getStart(rightRow),
                                other.getEnd(rightRow));
            }
            case ObjectVector _
            when ObjectVector.getDecimals(left) instanceof Decimals first
                    && ObjectVector.getDecimals(right) instanceof Decimals second
                    && first.scale() == second.scale() -> createForValues(first.unscaled(), second.unscaled(), sign);
            case ObjectVector _ ->
                (leftRow, rightRow) -> sign
                        * Value.compare(
                                requireNonNull(left.getObject(leftRow)), requireNonNull(right.getObject(rightRow)));
        };
    }
}
