package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.time.Intervals;
import org.jspecify.annotations.Nullable;

/** Evaluates {@code percentile_cont} and {@code percentile_disc} exactly, from the count of each distinct value. */
public final class Percentiles {
    private Percentiles() {}

    /**
     * Returns the result of each group, in the order of the keys.
     *
     * @param valueCounts the group keys, the value and its row count, sorted by the keys and the value, with NULL last
     */
    public static Vector computeResults(AggregateCall call, Batch valueCounts) {
        Double fraction = getFraction(call);
        int keyCount = valueCounts.columns().size() - 2;
        int rowCount = valueCounts.rowCount();
        RowComparator keyComparator =
                RowComparator.create(valueCounts, valueCounts, RowSorter.createAscendingKeys(keyCount));
        Vector values = valueCounts.getColumn(keyCount);
        long[] counts = ((LongVector) valueCounts.getColumn(keyCount + 1)).values();
        VectorBuilder results = new VectorBuilder(call.type(), 0);
        int start = 0;
        while (start < rowCount || (keyCount == 0 && results.size() == 0)) {
            int end = start;
            long valueCount = 0;
            for (; end < rowCount && keyComparator.compareRows(start, end) == 0; end++) {
                valueCount += values.isNull(end) ? 0 : counts[end];
            }
            Distribution distribution = new Distribution(values, counts, start, valueCount, isDescending(call));
            if (valueCount == 0 || fraction == null) {
                results.appendNull();
            } else if (AggregateFunction.forCall(call) == AggregateFunction.PERCENTILE_DISC) {
                results.appendObject(distribution.getValue(Math.max(0, (long) Math.ceil(fraction * valueCount) - 1)));
            } else {
                results.appendObject(distribution.interpolateValue(fraction * (valueCount - 1)));
            }
            start = end;
        }
        return results.build();
    }

    /** Returns the validated second argument of {@code call}, which is null for SQL NULL. */
    static @Nullable Double getFraction(AggregateCall call) {
        if (!(call.arguments().get(1) instanceof Expression.Constant(Value value))) {
            throw new SonmarException(
                    SqlState.FEATURE_NOT_SUPPORTED, "the fraction of " + call.function() + " must be a constant");
        }
        Double fraction = (Double) value.object();
        if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
            throw new SonmarException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "percentile value " + fraction + " is not between 0 and 1");
        }
        return fraction;
    }

    private static boolean isDescending(AggregateCall call) {
        return call.arguments().getLast().equals(new Expression.Constant(Value.ofBoolean(true)));
    }

    /** The {@code valueCount} non-null values of one group, whose rows begin at {@code startRow}. */
    private record Distribution(Vector values, long[] counts, int startRow, long valueCount, boolean descending) {
        Object getValue(long rank) {
            long remainingCount = descending ? valueCount - 1 - rank : rank;
            int row = startRow;
            while (remainingCount >= counts[row]) {
                remainingCount -= counts[row++];
            }
            return requireNonNull(values.getObject(row));
        }

        Object interpolateValue(double rank) {
            long lowerRank = (long) rank;
            if (getValue(lowerRank) instanceof Interval interval) {
                Interval distance = Intervals.add((Interval) getValue((long) Math.ceil(rank)), interval, -1);
                return Intervals.add(Intervals.scale(distance, part -> part * (rank - lowerRank)), interval, 1);
            }
            double lower = (Double) getValue(lowerRank);
            return lowerRank == rank ? lower : lower + (rank - lowerRank) * ((Double) getValue(lowerRank + 1) - lower);
        }
    }
}
