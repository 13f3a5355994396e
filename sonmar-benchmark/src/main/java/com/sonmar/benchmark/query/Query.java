package com.sonmar.benchmark.query;

/**
 * One execution of a panel.
 *
 * @param clientTimeMicros the current time that timestamp literals state
 * @param hourShiftSeconds what is added to the current time before a holiday comparison takes its hour
 */
public record Query(Panel panel, long clientTimeMicros, long hourShiftSeconds, RowSource rowSource) {
    public Query(Panel panel, long clientTimeMicros, long hourShiftSeconds) {
        this(panel, clientTimeMicros, hourShiftSeconds, RowSource.TABLE);
    }

    /** Returns the statement in PostgreSQL's dialect. */
    public String toSql() {
        return new SqlWriter(this).writeStatement();
    }

    public boolean usesLiterals() {
        return panel.timeStyle() == Panel.TimeStyle.LITERAL;
    }

    /** Returns the local hour that a holiday comparison covers at the time {@code nowMicros}. */
    public int getHolidayHour(long nowMicros) {
        return HolidayJoin.computeHour(nowMicros, hourShiftSeconds);
    }
}
