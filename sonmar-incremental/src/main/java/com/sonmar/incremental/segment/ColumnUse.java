package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.sonmar.common.batch.LongVector;
import com.sonmar.functions.evaluate.TimeGranules;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The intervals into which a {@link CellPlan} divides one column's packed values. Only the plan's analysis changes it. */
final class ColumnUse {
    private static final int MAX_INTERVAL_COUNT = 64;

    /** The values that start an interval. */
    private final NavigableSet<Long> bounds = new TreeSet<>();

    private boolean hasSingleValues;

    /** Unless it is 0, each of its multiples starts an interval. */
    private long granuleMicros;

    private int degree;

    /** Makes each value an interval. */
    void requireSingleValues() {
        hasSingleValues = true;
    }

    /** Separates the values from {@code first} to {@code last}, which may wrap around, from the others. */
    void addBounds(long first, long last) {
        bounds.add(first);
        bounds.add(last + 1);
    }

    /** Separates each run of consecutive {@code keys} from other values. Returns false instead if a key repeats, or the runs are too many. */
    boolean tryAddRuns(LongVector keys) {
        long[] sorted = IntStream.range(0, keys.size())
                .filter(row -> !keys.isNull(row))
                .mapToLong(row -> keys.values()[row])
                .sorted()
                .toArray();
        List<Long> runBounds = new ArrayList<>();
        for (int index = 0; index < sorted.length; index++) {
            if (runBounds.size() > MAX_INTERVAL_COUNT || (index > 0 && sorted[index] == sorted[index - 1])) {
                return false;
            }
            if (index == 0 || sorted[index - 1] + 1 != sorted[index]) {
                runBounds.add(sorted[index]);
            } else {
                runBounds.removeLast();
            }
            runBounds.add(sorted[index] + 1);
        }
        bounds.addAll(runBounds);
        return true;
    }

    void requireGranules(long micros) {
        granuleMicros = LongMath.gcd(granuleMicros, micros);
    }

    void requireDegree(int minDegree) {
        degree = Math.max(degree, minDegree);
    }

    /** Returns the highest power of the column whose sum the aggregates need, for each cell. */
    int getDegree() {
        return hasSingleValues ? 0 : degree;
    }

    /** Returns the first value of each interval from {@code min} to {@code max}, or null if there are too many. */
    long @Nullable [] findIntervalStarts(long min, long max) {
        if (hasSingleValues) {
            return Long.compareUnsigned(max - min, MAX_INTERVAL_COUNT) < 0
                    ? LongStream.rangeClosed(min, max).toArray()
                    : null;
        }
        if (bounds.isEmpty() && granuleMicros == 0) {
            return new long[] {min};
        }
        NavigableSet<Long> starts = new TreeSet<>(bounds.subSet(min, true, max, true));
        starts.add(min);
        if (granuleMicros != 0) {
            if (TimeGranules.findCodes(LongVector.of(new long[] {min, max}), granuleMicros, MAX_INTERVAL_COUNT)
                    == null) {
                return null;
            }
            for (long start = max / granuleMicros * granuleMicros; start > min; start -= granuleMicros) {
                starts.add(start);
            }
        }
        return starts.size() > MAX_INTERVAL_COUNT ? null : Longs.toArray(starts);
    }
}
