package com.sonmar.simulation.system;

import com.sonmar.simulation.system.SimulatedGateway.QueryResult;
import org.jspecify.annotations.Nullable;

/**
 * A query of {@link ErasureWorkload} that succeeded.
 *
 * @param isRestricted whether the row policies apply to its user
 * @param original the unrestricted read whose cut it names, or null if it took a fresh one
 */
record GroupRead(
        Selection selection,
        boolean isRestricted,
        long startNanos,
        long endNanos,
        QueryResult result,
        @Nullable GroupRead original) {

    /**
     * The source, count and amount of each row, or of each group.
     *
     * @param oldestGroup the group with the earliest selected time, or null for all times
     */
    record Selection(
            String table, boolean isAggregate, @Nullable RowGroup oldestGroup) {
        String toSql() {
            String from = " FROM " + table
                    + (oldestGroup == null ? "" : " WHERE created_at >= '" + oldestGroup.computeTime(0) + "'");
            return isAggregate
                    ? "SELECT source, count(*), sum(amount)::bigint" + from + " GROUP BY source"
                    : "SELECT source, 1::bigint, amount" + from;
        }

        boolean includesGroup(RowGroup group) {
            return group.table.equals(table) && (oldestGroup == null || group.number <= oldestGroup.number);
        }
    }

    long countRows(RowGroup group) {
        return sumColumn(group, 1);
    }

    long sumAmounts(RowGroup group) {
        return sumColumn(group, 2);
    }

    private long sumColumn(RowGroup group, int column) {
        return result.rows().stream()
                .filter(row -> row.getFirst() == group.number)
                .mapToLong(row -> row.get(column))
                .sum();
    }

    @Override
    public String toString() {
        return "%s%s%s from %d to %d ms at %s with the rows %s"
                .formatted(
                        isRestricted ? "a restricted " : "",
                        original == null ? "" : "rerun of ",
                        selection.toSql(),
                        startNanos / 1_000_000,
                        endNanos / 1_000_000,
                        result.cut(),
                        result.rows());
    }
}
