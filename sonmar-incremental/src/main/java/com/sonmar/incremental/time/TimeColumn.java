package com.sonmar.incremental.time;

import com.google.common.math.LongMath;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.bounds.ScanBoundsBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Converts between a table's scan bounds, its {@link TimeRanges} and the clock. */
public final class TimeColumn {
    /** Rows this recent are kept as segments whatever their number. Older ones are history. */
    public static final Duration RECENT_PERIOD = Duration.ofMinutes(11);

    private TimeColumn() {}

    /** Returns the times that {@code bounds} admit. */
    public static TimeRanges toRanges(TableDefinition table, ScanBounds bounds) {
        if (ScanBoundsBuilder.isEmpty(bounds)) {
            return TimeRanges.NONE;
        }
        List<ValueRange> ranges =
                table.timeColumn() == null ? null : bounds.ranges().get(table.timeColumn());
        if (ranges == null) {
            return TimeRanges.ALL;
        }
        TimeRanges.Builder times = new TimeRanges.Builder();
        for (ValueRange range : ranges) {
            times.addRange(
                    range.low().object() instanceof Long low ? Math.max(low, TimeRanges.MIN_TIME) : TimeRanges.MIN_TIME,
                    range.high().object() instanceof Long high ? LongMath.saturatedAdd(high, 1) : TimeRanges.MAX_TIME);
        }
        return times.build();
    }

    /** Returns bounds that admit at least {@code times}. */
    public static ScanBounds toBounds(TableDefinition table, TimeRanges times) {
        Integer column = table.timeColumn();
        if (column == null || times.contains(TimeRanges.NULL_TIME)) {
            return ScanBounds.ALL;
        }
        DataType type = table.getColumnType(column);
        return new ScanBounds(Map.of(
                column,
                IntStream.range(0, times.getRangeCount())
                        .mapToObj(range -> new ValueRange(
                                new Value(type, times.getStart(range)), new Value(type, times.getEnd(range) - 1)))
                        .toList()));
    }

    /** Returns the times that a row of {@code table} can have. */
    public static TimeRanges getDomain(TableDefinition table) {
        Integer column = table.timeColumn();
        if (column == null) {
            return TimeRanges.NULLS;
        }
        return table.columns().get(column).nullable()
                ? TimeRanges.ALL
                : TimeRanges.of(TimeRanges.MIN_TIME, TimeRanges.MAX_TIME);
    }

    public static boolean hasMicroseconds(TableDefinition table) {
        return table.timeColumn() != null
                && table.getColumnType(table.timeColumn()).kind() != TypeKind.DATE;
    }

    /** Converts a time or a duration to the unit of the table's time column, rounding down. */
    public static long fromMicros(TableDefinition table, long micros) {
        return hasMicroseconds(table) ? micros : Math.floorDiv(micros, Interval.MICROS_PER_DAY);
    }

    /** The inverse of {@link #fromMicros}. */
    public static long toMicros(TableDefinition table, long time) {
        return hasMicroseconds(table) ? time : LongMath.saturatedMultiply(time, Interval.MICROS_PER_DAY);
    }

    public static long fromDuration(TableDefinition table, Duration duration) {
        return fromMicros(table, TimeUnit.MICROSECONDS.convert(duration));
    }

    /** Returns the times that are not recent at {@code nowMicros}. */
    public static TimeRanges getHistory(TableDefinition table, long nowMicros) {
        return TimeRanges.of(
                TimeRanges.NULL_TIME, fromMicros(table, nowMicros - TimeUnit.MICROSECONDS.convert(RECENT_PERIOD)));
    }
}
