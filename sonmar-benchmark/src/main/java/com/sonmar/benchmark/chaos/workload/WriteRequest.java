package com.sonmar.benchmark.chaos.workload;

import com.google.common.collect.Lists;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import com.sonmar.benchmark.data.Micros;
import java.io.StringReader;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * A write as it is sent. Every attempt sends the same bytes.
 *
 * @param hasInvalidRow whether the last row's amount is NULL, so that the whole write must be refused
 * @param isRolledBack whether its transaction ends with {@code ROLLBACK}
 */
record WriteRequest(
        Table table,
        Write.Effect effect,
        Method method,
        List<Row> rows,
        @Nullable String idempotencyKey,
        boolean hasInvalidRow,
        boolean isRolledBack) {
    /** The interface that carries a write. */
    enum Method {
        STATEMENT,
        ON_CONFLICT,
        MERGE,
        RETURNING,
        TRANSACTION,
        COPY,
        HTTP
    }

    /** Returns a request with the same idempotency key and another body. */
    WriteRequest withOtherAmounts() {
        List<Row> otherRows = rows.stream()
                .map(row -> new Row(row.id(), row.writeId(), row.timeMicros(), row.channel(), row.amount() + 1))
                .toList();
        return new WriteRequest(table, effect, method, otherRows, idempotencyKey, hasInvalidRow, isRolledBack);
    }

    /** Returns the reported row count. */
    long send(Gateway gateway, Consumer<String> returnedRows) throws SQLException {
        if (method == Method.HTTP) {
            String format = effect == Write.Effect.DELETE
                    ? "{\"_op\":\"delete\",\"id\":%d}"
                    : "{\"id\":%d,\"write_id\":%d,\"event_time\":\"%s\",\"channel\":%d,\"amount\":%s}";
            return gateway.postEvents(table, formatRows(rows, format, "\n"), idempotencyKey);
        }
        return gateway.runInSession(statement -> {
            if (idempotencyKey != null) {
                statement.execute("SET sonmar.idempotency_key = '" + idempotencyKey + "'");
            }
            return switch (method) {
                case COPY ->
                    statement
                            .getConnection()
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn(
                                    "COPY " + table.getSqlName() + " FROM STDIN (FORMAT csv, NULL 'null')",
                                    new StringReader(formatRows(rows, "%d,%d,%s,%d,%s", "\n")));
                case TRANSACTION -> sendTransaction(statement);
                case RETURNING -> {
                    List<String> lines = Gateway.queryLines(statement, createStatement(rows) + " RETURNING id, n");
                    lines.forEach(returnedRows);
                    yield (long) lines.size();
                }
                default -> statement.executeLargeUpdate(createStatement(rows));
            };
        });
    }

    private long sendTransaction(Statement statement) throws SQLException {
        statement.execute("BEGIN");
        long rowCount = 0;
        for (List<Row> part : Lists.partition(rows, Math.ceilDiv(rows.size(), 2))) {
            rowCount += statement.executeLargeUpdate(createStatement(part));
        }
        statement.execute(isRolledBack ? "ROLLBACK" : "COMMIT");
        return rowCount;
    }

    private String createStatement(List<Row> part) {
        String name = table.getSqlName();
        return switch (effect) {
            case INSERT ->
                "INSERT INTO " + name + " VALUES " + formatRows(part, "(%d, %d, '%s', %d, %s)", ", ")
                        + (method == Method.ON_CONFLICT
                                ? " ON CONFLICT (id) DO UPDATE SET write_id = excluded.write_id, event_time = excluded.event_time,"
                                        + " channel = excluded.channel, amount = excluded.amount"
                                : "");
            case UPDATE ->
                "UPDATE " + name
                        + formatRows(
                                part,
                                " SET write_id = %2$d, event_time = '%3$s', channel = %4$d, amount = %5$s WHERE id = %1$d",
                                "");
            case DELETE -> "DELETE FROM " + name + " WHERE id IN (" + formatRows(part, "%d", ", ") + ")";
            case INCREMENT ->
                switch (method) {
                    case MERGE ->
                        "MERGE INTO " + name + " t USING (VALUES " + formatRows(part, "(%d)", ", ")
                                + ") s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (id, 1)";
                    case ON_CONFLICT ->
                        "INSERT INTO " + name + " VALUES " + formatRows(part, "(%d, 1)", ", ")
                                + " ON CONFLICT (id) DO UPDATE SET n = " + name + ".n + 1";
                    default -> "UPDATE " + name + " SET n = n + 1 WHERE id IN (" + formatRows(part, "%d", ", ") + ")";
                };
        };
    }

    /** Formats each row with its columns, in table order, as the arguments. */
    private String formatRows(List<Row> part, String format, String separator) {
        return part.stream()
                .map(row -> String.format(
                        Locale.ROOT,
                        format,
                        row.id(),
                        row.writeId(),
                        Micros.toInstant(row.timeMicros()),
                        row.channel(),
                        hasInvalidRow && row.equals(rows.getLast()) ? "null" : Long.toString(row.amount())))
                .collect(Collectors.joining(separator));
    }
}
