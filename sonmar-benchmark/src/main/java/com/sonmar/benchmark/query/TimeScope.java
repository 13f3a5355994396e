package com.sonmar.benchmark.query;

/** The times that a query covers, and how it groups them. */
public sealed interface TimeScope {
    /** No predicate on time. */
    record AllTime() implements TimeScope {}

    /** A fixed range with an exclusive end. */
    record Range(long startMicros, long endMicros) implements TimeScope {}

    /** The most recent minutes. */
    record Window(int minutes) implements TimeScope {}

    /** The most recent minutes, grouped into steps that are aligned to the epoch. */
    record Series(int minutes, int stepSeconds) implements TimeScope {}

    /** The last ten minutes as one period, and the current local hour of each holiday as a period each. */
    record HolidayHours(CalendarJoin join) implements TimeScope {
        public static final String LIVE_PERIOD = "last 10 minutes";
        public static final int LIVE_MINUTES = 10;
    }

    /** The two usual ways to write a join with a calendar. */
    enum CalendarJoin {
        TIME_RANGE,
        LOCAL_DATE
    }
}
