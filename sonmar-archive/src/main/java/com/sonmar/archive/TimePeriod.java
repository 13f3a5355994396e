package com.sonmar.archive;

import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An aligned range of 1, 8, 64 or 512 UTC days, or all time. A row goes to a file of the shortest period in which its
 * write has enough rows, and compaction merges files of one period. So scattered rows move to ever shorter periods, no
 * write gives tiny files, and a bounded number of multi-day files overlaps any one time.
 */
public record TimePeriod(int level, int index) {
    private static final int MIN_FILE_ROW_COUNT = 1 << 14;
    private static final int BITS_PER_LEVEL = 3;
    private static final TimePeriod ALL_TIME = new TimePeriod(4, 0);

    /** The rows of one write that share a day, or that have no time if {@code day} is null. */
    public record DayRows(@Nullable Integer day, int firstRow, int rowCount) {}

    /** Returns the shortest period that has every time of {@code file}. */
    public static TimePeriod ofFile(TableDefinition table, ArchiveFile file) {
        if (table.timeColumn() == null || file.sortRange().equals(IntegerRange.EMPTY)) {
            return ALL_TIME;
        }
        int firstDay = toDay(table, file.sortRange().min());
        int lastDay = toDay(table, file.sortRange().max());
        int level = file.day() == null ? 1 : 0;
        while (!ofDay(level, firstDay).equals(ofDay(level, lastDay))) {
            level++;
        }
        return ofDay(level, firstDay);
    }

    /** Divides the days of one write among files, and keeps their order within each. */
    public static List<List<DayRows>> planFiles(List<DayRows> days) {
        List<List<DayRows>> files = new ArrayList<>();
        List<DayRows> remainingDays = days;
        for (int level = 0; !remainingDays.isEmpty(); level++) {
            Map<TimePeriod, List<DayRows>> daysByPeriod = new LinkedHashMap<>();
            for (DayRows rows : remainingDays) {
                daysByPeriod
                        .computeIfAbsent(ofDay(level, rows.day()), _ -> new ArrayList<>())
                        .add(rows);
            }
            remainingDays = new ArrayList<>();
            for (List<DayRows> period : daysByPeriod.values()) {
                if (level == ALL_TIME.level || countRows(period) >= MIN_FILE_ROW_COUNT) {
                    files.add(period);
                } else {
                    remainingDays.addAll(period);
                }
            }
        }
        return files;
    }

    public static int countRows(List<DayRows> days) {
        return days.stream().mapToInt(DayRows::rowCount).sum();
    }

    static int toDay(TableDefinition table, long time) {
        return Math.toIntExact(Math.floorDiv(time, StoredColumns.getTimeUnitsPerDay(table)));
    }

    private static TimePeriod ofDay(int level, @Nullable Integer day) {
        return day == null || level == ALL_TIME.level
                ? ALL_TIME
                : new TimePeriod(level, day >> (BITS_PER_LEVEL * level));
    }
}
