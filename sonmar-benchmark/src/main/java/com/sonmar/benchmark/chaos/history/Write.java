package com.sonmar.benchmark.chaos.history;

import java.util.List;

/**
 * One write with all its retries.
 *
 * @param rows in ascending order of ID; only the IDs matter for a delete or an increment
 * @param reportedRowCount the row count of the acknowledgement
 * @param attempts the method, and each attempt's gateway and reply
 */
public record Write(
        long id,
        Table table,
        Effect effect,
        List<Row> rows,
        Interval interval,
        Outcome outcome,
        long reportedRowCount,
        String attempts) {
    /** What a write does to each of its rows. */
    public enum Effect {
        INSERT,
        /** Replaces one row if it exists. */
        UPDATE,
        DELETE,
        INCREMENT
    }

    public boolean isAcknowledged() {
        return outcome == Outcome.ACKNOWLEDGED;
    }

    /** Returns whether the reply allows the write to have taken effect. */
    public boolean isPossiblyApplied() {
        return outcome == Outcome.UNKNOWN || (isAcknowledged() && (effect != Effect.UPDATE || reportedRowCount > 0));
    }

    @Override
    public String toString() {
        return "write %d (%s of %d rows of %s, %s, %s: %s)"
                .formatted(id, effect, rows.size(), table, interval, outcome, attempts);
    }
}
