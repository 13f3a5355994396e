package com.sonmar.simulation.system;

import com.sonmar.simulation.environment.ThreadedProcess;
import com.sonmar.simulation.system.SystemHistory.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rows that every statement of {@link ErasureWorkload} changes together, and those statements. Their source is {@code number}.
 * Each addition adds its own power of {@link #AMOUNT_RADIX}, so the digits of the rows' sum tell how often each was applied.
 */
final class RowGroup {
    static final int ROW_COUNT = 2;
    static final int AMOUNT_RADIX = 8;

    /** A sum of the rows' amounts must fit a bigint. */
    private static final int MAX_ADDITION_COUNT = 20;

    /** Several groups share a day's file. */
    private static final Duration TIME_STEP = Duration.ofMinutes(400);

    /** @param tags the command tags of the acknowledged attempts */
    record Change(String sql, Write write, List<String> tags) {
        /** It is true of any count if no attempt was acknowledged. */
        boolean reportsCount(int rowCount) {
            return tags.stream().allMatch(tag -> tag.endsWith(" " + rowCount));
        }
    }

    /** @param amount what the statement adds to each row, or inserts */
    record Addition(long amount, Change change) {}

    final String table;
    final long number;
    final List<Addition> additions = new ArrayList<>();
    final List<Change> deletes = new ArrayList<>();

    /** The statements that hide the rows from {@link ErasureWorkload#RESTRICTED_USER}. */
    final List<Write> restrictions = new ArrayList<>();

    private int additionCount;

    RowGroup(String table, long number) {
        this.table = table;
        this.number = number;
    }

    boolean hasUnusedAmount() {
        return additionCount < MAX_ADDITION_COUNT;
    }

    long allocateAmount() {
        return Math.powExact((long) AMOUNT_RADIX, additionCount++);
    }

    /** Returns a VALUES list with the columns of {@link Tables}. */
    String formatValues(long amount) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> "(%d, %d, %d, timestamptz '%s')"
                        .formatted(number * ROW_COUNT + row, number, amount, computeTime(row)))
                .collect(Collectors.joining(", ", "VALUES ", ""));
    }

    /** Returns a condition on the time column that selects exactly these rows. */
    String formatTimeRange() {
        return "created_at >= '%s' AND created_at < '%s'".formatted(computeTime(0), computeTime(ROW_COUNT));
    }

    Instant computeTime(int row) {
        return ThreadedProcess.START_TIME
                .minus(TIME_STEP.multipliedBy(number + 1))
                .plus(Duration.ofHours(row));
    }

    @Override
    public String toString() {
        return "group %d of %s".formatted(number, table);
    }
}
