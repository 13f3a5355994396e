package com.sonmar.benchmark.chaos.history;

import com.google.common.base.Splitter;

/** A row as a query returned it, with its hidden columns. */
public record StoredRow(Row row, int bucket, long offset) {
    public static final String SELECT_LIST =
            "id, write_id, (extract(epoch FROM event_time) * 1000000)::bigint, channel, amount, _bucket, _offset";

    /** Parses a result line of {@link #SELECT_LIST}. */
    public static StoredRow parseLine(String line) {
        long[] values =
                Splitter.on(',').splitToStream(line).mapToLong(Long::parseLong).toArray();
        return new StoredRow(
                new Row(values[0], values[1], values[2], (int) values[3], values[4]), (int) values[5], values[6]);
    }

    public String toLine() {
        return row.id() + "," + row.writeId() + "," + row.timeMicros() + "," + row.channel() + "," + row.amount() + ","
                + bucket + "," + offset;
    }
}
