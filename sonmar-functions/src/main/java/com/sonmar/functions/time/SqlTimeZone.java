package com.sonmar.functions.time;

import com.sonmar.common.error.SqlState;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A time zone whose conversions take constant time and allocate nothing. It is immutable. */
public final class SqlTimeZone {
    public static final SqlTimeZone UTC = ofFixedOffset("UTC", 0);

    /** By 1973, every region had abandoned offsets with a fraction of a minute. */
    public static final long ALIGNMENT_START = Dates.toDay(1973, 1, 1) * Dates.MICROS_PER_DAY;

    /** An element of {@link #firstPeriods} covers 2^43 microseconds, about 102 days. */
    private static final int BUCKET_SHIFT = 43;

    private static final long CYCLE_MICROS = Dates.DAYS_PER_CYCLE * Dates.MICROS_PER_DAY;
    /** The table covers one calendar cycle from here, where only recurring rules apply; later cycles repeat it. */
    private static final long CYCLE_START = Dates.toDay(2100, 1, 1) * Dates.MICROS_PER_DAY;

    private static final long TABLE_START = Dates.toDay(1800, 1, 1) * Dates.MICROS_PER_DAY;
    private static final long TABLE_END = CYCLE_START + CYCLE_MICROS;

    private final String name;
    /** The exclusive end, in UTC, of each period of constant offset. */
    private final long[] periodEnds;

    private final long[] offsetMicros;
    /** The period in effect at the start of each bucket. */
    private final int[] firstPeriods;

    SqlTimeZone(String name, ZoneRules rules) {
        this.name = name;
        LongStream.Builder ends = LongStream.builder();
        LongStream.Builder offsets = LongStream.builder();
        Instant start = Instant.ofEpochSecond(TABLE_START / Dates.MICROS_PER_SECOND);
        offsets.add(rules.getOffset(start).getTotalSeconds() * Dates.MICROS_PER_SECOND);
        for (ZoneOffsetTransition transition = rules.nextTransition(start);
                transition != null && transition.toEpochSecond() * Dates.MICROS_PER_SECOND < TABLE_END;
                transition = rules.nextTransition(transition.getInstant())) {
            ends.add(transition.toEpochSecond() * Dates.MICROS_PER_SECOND);
            offsets.add(transition.getOffsetAfter().getTotalSeconds() * Dates.MICROS_PER_SECOND);
        }
        periodEnds = ends.add(Long.MAX_VALUE).build().toArray();
        offsetMicros = offsets.build().toArray();
        firstPeriods = new int[periodEnds.length == 1 ? 0 : (int) ((TABLE_END - TABLE_START) >> BUCKET_SHIFT) + 1];
        int period = 0;
        for (int bucket = 0; bucket < firstPeriods.length; bucket++) {
            while (periodEnds[period] <= TABLE_START + ((long) bucket << BUCKET_SHIFT)) {
                period++;
            }
            firstPeriods[bucket] = period;
        }
    }

    /** Returns the zone that {@code SET TimeZone} selects for {@code name}. */
    public static SqlTimeZone of(String name) {
        return TimeZoneNames.parseSetting(name);
    }

    /** Returns the zone that {@code name} stands for in AT TIME ZONE or in a timestamp, where abbreviations apply. */
    public static SqlTimeZone ofExpression(String name) {
        SqlTimeZone zone = findInExpression(name);
        if (zone == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("time zone \"%s\" not recognized", name);
        }
        return zone;
    }

    /** Like {@link #ofExpression}, but returns null for an unknown name. */
    public static @Nullable SqlTimeZone findInExpression(String name) {
        return TimeZoneNames.findInExpression(name);
    }

    /** Returns the zone that is always {@code offsetSeconds} east of UTC. */
    public static SqlTimeZone ofFixedOffset(String name, int offsetSeconds) {
        if (Math.abs(offsetSeconds) > ZoneOffset.MAX.getTotalSeconds()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("time zone \"%s\" is more than 18 hours from UTC", name);
        }
        return new SqlTimeZone(name, ZoneOffset.ofTotalSeconds(offsetSeconds).getRules());
    }

    /** Returns a name for which {@link #ofExpression} returns the rules that {@link #of} has returned. */
    public String getExpressionName() {
        return TimeZoneNames.toExpressionName(name);
    }

    /** Returns the canonical name, which {@link #of} accepts for a zone that it returned. */
    public String getName() {
        return name;
    }

    /** Returns whether every offset and transition since {@link #ALIGNMENT_START} is a whole number of minutes. */
    public boolean isAlignedToMinutes() {
        for (int period = periodEnds.length - 1; period >= 0 && periodEnds[period] >= ALIGNMENT_START; period--) {
            if (offsetMicros[period] % Dates.MICROS_PER_MINUTE != 0
                    || (period < periodEnds.length - 1 && periodEnds[period] % Dates.MICROS_PER_MINUTE != 0)) {
                return false;
            }
        }
        return true;
    }

    public int getOffsetSeconds(long utcMicros) {
        return (int) (getOffsetMicros(utcMicros) / Dates.MICROS_PER_SECOND);
    }

    public long toLocal(long utcMicros) {
        return utcMicros + getOffsetMicros(utcMicros);
    }

    /** As in PostgreSQL, a skipped local time takes the offset before the transition, and a repeated one the offset after it. */
    public long toUtc(long localMicros) {
        long before = getOffsetMicros(localMicros - Dates.MICROS_PER_DAY);
        long after = getOffsetMicros(localMicros + Dates.MICROS_PER_DAY);
        return localMicros - (before == after || getOffsetMicros(localMicros - after) == after ? after : before);
    }

    /** Returns whether no transition is near {@code utcMicros}, so that both conversions keep every value's order relative to it. */
    public boolean preservesOrderAt(long utcMicros) {
        long change = Math.abs(
                getOffsetMicros(utcMicros + Dates.MICROS_PER_DAY) - getOffsetMicros(utcMicros - Dates.MICROS_PER_DAY));
        return getOffsetMicros(utcMicros - change - 1) == getOffsetMicros(utcMicros + change);
    }

    private long getOffsetMicros(long utcMicros) {
        if (firstPeriods.length == 0 || utcMicros < TABLE_START) {
            return offsetMicros[0];
        }
        long micros = utcMicros < TABLE_END ? utcMicros : CYCLE_START + (utcMicros - CYCLE_START) % CYCLE_MICROS;
        int period = firstPeriods[(int) ((micros - TABLE_START) >> BUCKET_SHIFT)];
        while (periodEnds[period] <= micros) {
            period++;
        }
        return offsetMicros[period];
    }
}
