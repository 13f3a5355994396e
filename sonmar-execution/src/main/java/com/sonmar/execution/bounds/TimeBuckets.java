package com.sonmar.execution.bounds;

import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.Dates;
import org.jspecify.annotations.Nullable;

/** A division of the timestamps into consecutive buckets. */
@FunctionalInterface
interface TimeBuckets {
    /** Returns the start of the bucket after the one that contains {@code micros}. */
    long getNextStart(long micros);

    /** Returns the timestamps whose buckets start in {@code starts}. */
    default LongRange invertRange(LongRange starts) {
        return starts.mapMicros(low -> getNextStart(low - 1), high -> getNextStart(high) - 1);
    }

    static TimeBuckets ofStride(long strideMicros, long origin) {
        return micros ->
                micros - Math.floorMod(micros - Math.floorMod(origin, strideMicros), strideMicros) + strideMicros;
    }

    static TimeBuckets ofMonths(int monthCount, long origin) {
        long originMonth = Dates.getMonthIndex(Dates.getDay(origin));
        return micros -> {
            long monthIndex = Dates.getMonthIndex(Dates.getDay(micros));
            long firstMonthIndex = monthIndex - Math.floorMod(monthIndex - originMonth, monthCount);
            return Dates.getFirstDayOfMonth(firstMonthIndex + monthCount) * Dates.MICROS_PER_DAY;
        };
    }

    /** Returns the buckets of {@code date_trunc}, in local time, or null for an unusual {@code unit}. */
    static @Nullable TimeBuckets findForUnit(String unit) {
        return switch (DateField.find(unit)) {
            case MILLISECOND -> ofStride(Dates.MICROS_PER_SECOND / 1000, 0);
            case SECOND -> ofStride(Dates.MICROS_PER_SECOND, 0);
            case MINUTE -> ofStride(Dates.MICROS_PER_MINUTE, 0);
            case HOUR -> ofStride(Dates.MICROS_PER_HOUR, 0);
            case DAY -> ofStride(Dates.MICROS_PER_DAY, 0);
            case WEEK -> ofStride(7 * Dates.MICROS_PER_DAY, Dates.BUCKET_ORIGIN);
            case MONTH -> ofMonths(1, Dates.BUCKET_ORIGIN);
            case QUARTER -> ofMonths(3, Dates.BUCKET_ORIGIN);
            case YEAR -> ofMonths(12, Dates.BUCKET_ORIGIN);
            case null, default -> null;
        };
    }
}
