package com.sonmar.benchmark.target;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.model.ObservedCut;
import com.sonmar.benchmark.query.Query;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import org.postgresql.core.BaseConnection;

/** A JDBC connection to a gateway. Any failure but a refusal under overload cancels its query and closes it. */
public final class SonmarSession implements Target.Session {
    private static final long UTILITY_TIMEOUT_MICROS = 30 * Micros.SECOND;

    private final BaseConnection connection;
    private final Consumer<SonmarSession> release;
    private boolean isBroken;

    SonmarSession(String jdbcUrl, Properties properties, Consumer<SonmarSession> release) {
        this.release = release;
        try {
            connection = DriverManager.getConnection(jdbcUrl + "?socketTimeout=30", properties)
                    .unwrap(BaseConnection.class);
        } catch (SQLException e) {
            throw toException(e);
        }
        // The driver sends the JVM's time zone, on which date_trunc depends.
        runStatement("SET TIME ZONE 'UTC'");
    }

    @Override
    public Answer runQuery(Query query, long deadlineMicros) {
        return runStatement(query.toSql(), deadlineMicros);
    }

    @Override
    public ObservedCut readLastCut() {
        String token = readLastCutToken();
        String now = (String) runStatement("SELECT /*+ cut('" + token + "') */ now()")
                .rows()
                .getFirst()
                .getFirst();
        Map<Table, long[]> endOffsets = new EnumMap<>(Table.class);
        for (List<Object> row : runStatement("SELECT table_name, bucket, end_offset FROM sonmar.cut_offsets('" + token
                        + "') WHERE table_name IN ('events', 'orders')")
                .rows()) {
            Table table = Table.valueOf(((String) row.get(0)).toUpperCase(Locale.ROOT));
            long[] offsets = endOffsets.computeIfAbsent(table, _ -> new long[Table.BUCKET_COUNT]);
            offsets[((BigDecimal) row.get(1)).intValueExact()] = ((BigDecimal) row.get(2)).longValueExact();
        }
        return new ObservedCut(token, Micros.fromInstant(Instant.parse(now)), endOffsets);
    }

    public String readLastCutToken() {
        return (String) runStatement("SHOW sonmar.last_cut").rows().getFirst().getFirst();
    }

    public Answer runStatement(String sql) {
        return runStatement(sql, Micros.readClock() + UTILITY_TIMEOUT_MICROS);
    }

    /** Returns the statement's rows; there are none unless it is a query. */
    public Answer runStatement(String sql, long deadlineMicros) {
        try (Statement statement = connection.createStatement()) {
            connection.setNetworkTimeout(
                    Runnable::run, (int) Math.max(1, (deadlineMicros - Micros.readClock()) / 1000));
            return new Answer(statement.execute(sql) ? readRows(statement.getResultSet()) : List.of());
        } catch (SQLException e) {
            if (SqlState.INSUFFICIENT_RESOURCES.getCode().equals(e.getSQLState())) {
                throw new SonmarException(SqlState.INSUFFICIENT_RESOURCES, String.valueOf(e.getMessage()), e);
            }
            cancelQuery();
            disconnect();
            throw Micros.readClock() + 1000 < deadlineMicros
                    ? toException(e)
                    : SqlState.QUERY_CANCELED.toException("the query timed out");
        }
    }

    /** Runs a prepared statement once for each of {@code parameterRows}, in one round trip. */
    public void runBatch(String sql, List<List<Object>> parameterRows) {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (List<Object> parameters : parameterRows) {
                for (int index = 0; index < parameters.size(); index++) {
                    statement.setObject(index + 1, parameters.get(index));
                }
                statement.addBatch();
            }
            statement.executeBatch();
        } catch (SQLException e) {
            disconnect();
            throw toException(e);
        }
    }

    void copyCsv(Table table, byte[] csv) {
        try {
            connection
                    .getCopyAPI()
                    .copyIn("COPY " + table.getSqlName() + " FROM STDIN (FORMAT csv)", new ByteArrayInputStream(csv));
        } catch (SQLException | IOException e) {
            disconnect();
            throw toException(e);
        }
    }

    boolean isBroken() {
        return isBroken;
    }

    @Override
    public void close() {
        release.accept(this);
    }

    void disconnect() {
        isBroken = true;
        try {
            connection.close();
        } catch (SQLException e) {
            throw toException(e);
        }
    }

    /** A server notices a closed connection only when it writes, so an abandoned query would go on using its CPU. */
    private void cancelQuery() {
        try {
            connection.getQueryExecutor().sendQueryCancel();
        } catch (SQLException e) {
            throw toException(e);
        }
    }

    private static List<List<Object>> readRows(ResultSet result) throws SQLException {
        int columnCount = result.getMetaData().getColumnCount();
        List<List<Object>> rows = new ArrayList<>();
        while (result.next()) {
            List<Object> row = new ArrayList<>(columnCount);
            for (int column = 1; column <= columnCount; column++) {
                row.add(
                        switch (result.getObject(column)) {
                            case null -> Answer.NULL;
                            case BigDecimal number -> number;
                            case Number number -> new BigDecimal(number.toString());
                            case Timestamp time -> time.toInstant().toString();
                            case Object other -> other.toString();
                        });
            }
            rows.add(row);
        }
        return rows;
    }

    private static SonmarException toException(Exception cause) {
        return new SonmarException(SqlState.SYSTEM_ERROR, String.valueOf(cause.getMessage()), cause);
    }
}
