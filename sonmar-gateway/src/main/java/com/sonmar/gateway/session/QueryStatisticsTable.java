package com.sonmar.gateway.session;

import com.sonmar.common.type.DataType;
import com.sonmar.coordinator.QueryStatistics;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.system.SystemTable;

/** {@code sonmar.query_statistics}: this gateway's totals for each statement shape. Only a superuser sees those of other users. */
public final class QueryStatisticsTable {
    private static final double NANOS_PER_MILLI = 1e6;

    private QueryStatisticsTable() {}

    public static SystemTable<QueryStatistics.Totals> createTable(
            QueryStatistics statistics, SessionServices services) {
        return new SystemTable<>("sonmar.query_statistics", context -> {
                    Permissions reader = context.getPermissions();
                    return statistics.listTotals().stream()
                            .filter(totals -> reader.canAccessStatementsOf(totals.userId()))
                            .toList();
                })
                .addColumn("user_name", DataType.TEXT, QueryStatistics.Totals::userName)
                .addColumn("query", DataType.TEXT, totals -> StatementRedactor.redactSecrets(totals.sql()))
                .addColumn("calls", DataType.BIGINT, QueryStatistics.Totals::callCount)
                .addColumn("failed_calls", DataType.BIGINT, QueryStatistics.Totals::failureCount)
                .addColumn("scanning_calls", DataType.BIGINT, QueryStatistics.Totals::scanCount)
                .addColumn(
                        "mean_ms",
                        DataType.DOUBLE,
                        totals -> totals.totalNanos() / NANOS_PER_MILLI / totals.callCount())
                .addColumn("max_ms", DataType.DOUBLE, totals -> totals.maxNanos() / NANOS_PER_MILLI)
                .addColumn("rows_read", DataType.BIGINT, QueryStatistics.Totals::readRowCount)
                .addColumn("last_scan_reason", DataType.TEXT, QueryStatistics.Totals::lastScanReason)
                .addColumn("new_view_calls", DataType.BIGINT, QueryStatistics.Totals::newViewCount)
                .addColumn("groups_received", DataType.BIGINT, QueryStatistics.Totals::viewGroupCount);
    }
}
