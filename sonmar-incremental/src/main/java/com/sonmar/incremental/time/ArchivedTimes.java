package com.sonmar.incremental.time;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.IntegerRange;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import java.util.stream.Stream;

/** Estimates how a snapshot's rows within {@code times} are distributed, as if each file's were spread evenly. */
public record ArchivedTimes(TableDefinition table, List<ArchiveFile> files, TimeRanges times) {
    public static ArchivedTimes planFiles(ArchiveSnapshot snapshot, TimeRanges times) {
        TableDefinition table = snapshot.getTable();
        return new ArchivedTimes(
                table, times.isEmpty() ? List.of() : snapshot.planFiles(TimeColumn.toBounds(table, times)), times);
    }

    public long estimateRowCount() {
        return estimateRowCount(TimeRanges.ALL);
    }

    public long estimateRowCount(TimeRanges part) {
        TimeRanges selected = times.intersect(part);
        double rowCount = 0;
        for (ArchiveFile file : files) {
            TimeRanges fileTimes = getTimes(file);
            rowCount += (double) file.rowCount() * selected.intersect(fileTimes).getLength() / fileTimes.getLength();
        }
        return (long) rowCount;
    }

    /** Returns the earliest time of any file that has one, or {@link TimeRanges#MAX_TIME}. */
    public long getMinTime() {
        return files.stream()
                .mapToLong(file -> getTimes(file).getStart(0))
                .filter(time -> time != TimeRanges.NULL_TIME)
                .min()
                .orElse(TimeRanges.MAX_TIME);
    }

    /** Divides the times, in order, into parts that have at most {@code maxRowCount} rows or a single time. Similar times get the same inner boundaries. */
    public List<TimeRanges> divideTimes(long maxRowCount) {
        long maxTime =
                files.stream().mapToLong(file -> getTimes(file).getEnd(0)).max().orElse(TimeRanges.MIN_TIME);
        long[] occupied = times.intersect(TimeRanges.of(getMinTime(), maxTime)).boundaries();
        long middle = occupied.length == 0 ? 0 : findRoundestTime(occupied[0], occupied[occupied.length - 1] - 1);
        if (occupied.length == 0 || middle == occupied[0] || estimateRowCount() <= maxRowCount) {
            return times.isEmpty() ? List.of() : List.of(times);
        }
        return Stream.of(TimeRanges.of(TimeRanges.NULL_TIME, middle), TimeRanges.of(middle, TimeRanges.MAX_TIME))
                .flatMap(half -> restrictTo(half).divideTimes(maxRowCount).stream())
                .toList();
    }

    /** Returns the time after {@code first} and up to {@code last} with the most trailing zero bits, or {@code first} if they are equal. */
    private static long findRoundestTime(long first, long last) {
        return first == last ? first : first < 0 && last >= 0 ? 0 : last & -Long.highestOneBit(first ^ last);
    }

    public ArchivedTimes restrictTo(TimeRanges part) {
        TimeRanges selected = times.intersect(part);
        return new ArchivedTimes(
                table,
                files.stream()
                        .filter(file -> !selected.intersect(getTimes(file)).isEmpty())
                        .toList(),
                selected);
    }

    private TimeRanges getTimes(ArchiveFile file) {
        IntegerRange range = file.sortRange();
        return table.timeColumn() == null || range.min() > range.max()
                ? TimeRanges.NULLS
                : TimeRanges.of(range.min(), range.max() + 1);
    }
}
