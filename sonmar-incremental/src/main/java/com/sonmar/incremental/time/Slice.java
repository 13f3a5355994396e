package com.sonmar.incremental.time;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.TypeKind;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;

/** The times from {@code start} to {@code end}, exclusive, in microseconds. A NULL time counts as {@link #NULL_TIME}. */
public record Slice(long start, long end) {
    public static final long NULL_TIME = Long.MIN_VALUE;
    /** The start of a slice that has no lower bound but excludes NULL. */
    public static final long MIN_TIME = NULL_TIME + 1;

    public static final long MAX_TIME = Long.MAX_VALUE;

    public static final Slice ALL = new Slice(NULL_TIME, MAX_TIME);
    public static final Slice NULLS = new Slice(NULL_TIME, MIN_TIME);

    /** Returns the aligned slice of {@code length} that contains {@code time}. */
    public static Slice enclose(long time, long length) {
        long start = Math.floorDiv(time, length) * length;
        return new Slice(start, start + length);
    }

    /** Returns the table's time column if it has microseconds. Other tables have one slice, {@link #ALL}. */
    public static OptionalInt findTimeColumn(TableDefinition table) {
        Integer column = table.timeColumn();
        return column == null || table.getColumnType(column).kind() == TypeKind.DATE
                ? OptionalInt.empty()
                : OptionalInt.of(column);
    }

    public boolean isBounded() {
        return start > MIN_TIME && end < MAX_TIME;
    }

    /** Returns {@code Long.MAX_VALUE} if the slice is not bounded. */
    public long getLength() {
        return isBounded() ? end - start : Long.MAX_VALUE;
    }

    public Slice shift(long offset) {
        return new Slice(start + offset, end + offset);
    }

    /** Divides an aligned slice into parts of {@code length}. */
    public List<Slice> divide(long length) {
        return LongStream.iterate(start, time -> time < end, time -> time + length)
                .mapToObj(time -> new Slice(time, time + length))
                .toList();
    }
}
