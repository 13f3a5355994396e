package com.sonmar.common.type;

/** PostgreSQL's interval. SQL comparison counts a month as 30 days and a day as 24 hours; {@code equals} does not. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
    public static final long MICROS_PER_DAY = 86_400_000_000L;

    /** Returns the whole days of the normalized length. */
    public long getTotalDays() {
        return months * 30L + days + Math.floorDiv(micros, MICROS_PER_DAY);
    }

    /** Returns the normalized length beyond {@link #getTotalDays}. */
    public long getMicrosOfDay() {
        return Math.floorMod(micros, MICROS_PER_DAY);
    }

    @Override
    public int compareTo(Interval other) {
        int order = Long.compare(getTotalDays(), other.getTotalDays());
        return order != 0 ? order : Long.compare(getMicrosOfDay(), other.getMicrosOfDay());
    }
}
