package com.sonmar.testing.sql;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A generated table of TPC-H or TPC-DS. {@code columnTypes} is in column order. */
record TpcTable(String name, Map<String, String> columnTypes, List<String> primaryKey, Iterable<String> lines) {
    private static final int COPY_ROW_COUNT = 50_000;
    private static final int TAIL_ROW_INTERVAL = 4;

    static List<TpcTable> generateTpch(double scale) {
        return TpchTable.getTables().stream()
                .map(table -> createTpchTable(table, scale))
                .toList();
    }

    static List<TpcTable> generateTpcds(double scale) {
        return Table.getBaseTables().stream()
                .filter(table -> table != Table.DBGEN_VERSION)
                .map(table -> createTpcdsTable(table, scale))
                .toList();
    }

    /** Leaves a quarter of the rows in the tail, and updates and deletes rows both before and after the last snapshot. */
    void load(DatabasePair.Sessions sessions) throws SQLException, IOException {
        sessions.execute("CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                .formatted(
                        name,
                        Joiner.on(", ").withKeyValueSeparator(' ').join(columnTypes),
                        String.join(", ", primaryKey)));
        List<String> tailLines = new ArrayList<>();
        for (List<String> batch : Iterables.partition(lines, COPY_ROW_COUNT)) {
            List<String> archivedLines = new ArrayList<>();
            for (int row = 0; row < batch.size(); row++) {
                (row % TAIL_ROW_INTERVAL == 1 ? tailLines : archivedLines).add(batch.get(row));
            }
            sessions.copyRows(name, archivedLines);
        }
        String tier = "CALL sonmar.tier('" + name + "')";
        sessions.executeOnSonmar(tier);
        changeRows(sessions, 0);
        sessions.executeOnSonmar(tier);
        for (List<String> batch : Iterables.partition(tailLines, COPY_ROW_COUNT)) {
            sessions.copyRows(name, batch);
        }
        changeRows(sessions, 1);
        sessions.executeOnPostgres("ANALYZE " + name);
    }

    private void changeRows(DatabasePair.Sessions sessions, int round) {
        String key = String.join(" + ", primaryKey);
        columnTypes.keySet().stream()
                .filter(column -> columnTypes.get(column).startsWith("numeric"))
                .findFirst()
                .ifPresent(column -> sessions.execute(
                        "UPDATE %s SET %s = %s + 1 WHERE (%s) %% 23 = %d".formatted(name, column, column, key, round)));
        sessions.execute("DELETE FROM %s WHERE (%s) %% 97 = %d".formatted(name, key, 90 + round));
    }

    private static TpcTable createTpchTable(TpchTable<?> table, double scale) {
        Map<String, String> types = new LinkedHashMap<>();
        table.getColumns()
                .forEach(column -> types.put(
                        column.getColumnName(),
                        switch (column.getType().getBase()) {
                            case IDENTIFIER -> "bigint";
                            case DOUBLE -> "numeric(15,2)";
                            case INTEGER, DATE, VARCHAR ->
                                column.getType().getBase().name();
                        }));
        List<String> key = switch (table.getTableName()) {
            case "lineitem" -> List.of("l_orderkey", "l_linenumber");
            case "partsupp" -> List.of("ps_partkey", "ps_suppkey");
            default -> List.of(table.getColumns().getFirst().getColumnName());
        };
        return new TpcTable(
                table.getTableName(),
                types,
                key,
                Iterables.transform(
                        table.createGenerator(scale, 1, 1),
                        row -> CharMatcher.is('|').trimTrailingFrom(row.toLine())));
    }

    private static TpcTable createTpcdsTable(Table table, double scale) {
        Map<String, String> types = new LinkedHashMap<>();
        for (Column column : table.getColumns()) {
            ColumnType type = column.getType();
            types.put(
                    column.getName(),
                    switch (type.getBase()) {
                        case IDENTIFIER -> "bigint";
                        case DECIMAL ->
                            "numeric(%d,%d)"
                                    .formatted(
                                            type.getPrecision().orElseThrow(),
                                            type.getScale().orElseThrow());
                        case CHAR, VARCHAR -> "varchar";
                        case INTEGER, DATE, TIME -> type.getBase().name();
                    });
        }
        List<String> key = table.hasChild() || table.isChild()
                ? types.keySet().stream()
                        .filter(column -> column.matches(".._(item_sk|ticket_number|order_number)"))
                        .toList()
                : types.keySet().stream()
                        .limit(table == Table.INVENTORY ? 3 : 1)
                        .toList();
        Iterable<List<List<String>>> rows = Results.constructResults(
                table, Session.getDefaultSession().withScale(scale).withTable(table));
        // This table has 1.9 million rows at every scale.
        int maxRowCount = table == Table.CUSTOMER_DEMOGRAPHICS && scale < 1 ? 400_000 : Integer.MAX_VALUE;
        return new TpcTable(
                table.getName(),
                types,
                key,
                Iterables.transform(
                        Iterables.limit(rows, maxRowCount),
                        row -> Joiner.on('|').useForNull("").join(row.getFirst())));
    }
}
