package com.sonmar.testsupport;

import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.postgresql.jdbc.PgResultSet;

/** What a client observes of a statement. Each of {@code columns} is a label and a type OID. */
public record QueryResult(String state, String message, List<String> columns, List<List<String>> rows) {
    public static final String SUCCESS = "00000";

    private static final Pattern FRACTION = Pattern.compile("-0|-?\\d+\\.\\d+");

    /** The result of a write is one row with its row count. */
    public static QueryResult run(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (!statement.execute(sql)) {
                return new QueryResult(
                        SUCCESS, "", List.of(), List.of(List.of(String.valueOf(statement.getUpdateCount()))));
            }
            PgResultSet result = statement.getResultSet().unwrap(PgResultSet.class);
            List<String> columns = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                columns.add(result.getMetaData().getColumnLabel(column) + ":" + result.getColumnOID(column));
            }
            return new QueryResult(SUCCESS, "", columns, readRows(result));
        } catch (SQLException error) {
            return new QueryResult(error.getSQLState(), String.valueOf(error.getMessage()), List.of(), List.of());
        }
    }

    public static List<List<String>> readRows(ResultSet result) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(result.getString(column));
            }
            rows.add(row);
        }
        return rows;
    }

    public boolean isSuccess() {
        return state.equals(SUCCESS);
    }

    /** Returns whether a value caused an error. Another order of evaluation might not have reached that value. */
    public boolean isDataError() {
        return state.startsWith("22") || state.equals("21000");
    }

    public QueryResult sortRows() {
        return new QueryResult(
                state,
                message,
                columns,
                rows.stream().sorted(Comparator.comparing(List::toString)).toList());
    }

    /** Rounds fractions to 12 digits and drops trailing zeros: a group can have any of its equal keys, and sums any order. */
    public QueryResult normalizeNumbers() {
        return new QueryResult(
                state,
                message,
                columns,
                rows.stream()
                        .map(row -> row.stream()
                                .map(value ->
                                        value != null && FRACTION.matcher(value).matches()
                                                ? new BigDecimal(value)
                                                        .round(new MathContext(12))
                                                        .stripTrailingZeros()
                                                        .toPlainString()
                                                : value)
                                .toList())
                        .toList());
    }

    /** Describes the first difference from {@code expected}, other than in the message. */
    public Optional<String> findDifference(QueryResult expected) {
        if (!state.equals(expected.state)) {
            return Optional.of(
                    "SQLSTATE %s (%s), expected %s (%s)".formatted(state, message, expected.state, expected.message));
        }
        if (!columns.equals(expected.columns)) {
            return Optional.of("columns %s, expected %s".formatted(columns, expected.columns));
        }
        if (rows.size() != expected.rows.size()) {
            return Optional.of("%d rows, expected %d".formatted(rows.size(), expected.rows.size()));
        }
        return IntStream.range(0, rows.size())
                .filter(row -> !rows.get(row).equals(expected.rows.get(row)))
                .mapToObj(row -> "row %d is %s, expected %s".formatted(row, rows.get(row), expected.rows.get(row)))
                .findFirst();
    }
}
