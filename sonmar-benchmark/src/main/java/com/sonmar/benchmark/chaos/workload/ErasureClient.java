package com.sonmar.benchmark.chaos.workload;

import com.google.common.collect.Sets;
import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Table;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Loads, updates and deletes the rows of one owner at a time in an append-only table. The rows come in pairs with opposite amounts and
 * one time, and each transaction keeps them so.
 */
final class ErasureClient {
    private static final String TABLE = "chaos_erasures";
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);
    private static final String CUT_EXPIRED = "72000";
    private static final String PANEL =
            "SELECT coalesce(sum(amount), 0), count(*) %% 2, count(*), coalesce(sum(abs(amount)), 0) FROM %s WHERE at > now() - interval '30 days'"
                    .formatted(TABLE);

    private final Gateways gateways;
    private final Consumer<Assertion> assertions;

    /** The owners whose pair 0 is acknowledged as deleted. */
    private final Set<String> erasedOwners = ConcurrentHashMap.newKeySet();

    ErasureClient(Gateways gateways, Consumer<Assertion> assertions) {
        this.gateways = gateways;
        this.assertions = assertions;
    }

    /** Returns the statements that replace the table. Each may be retried. */
    static List<String> listSetupStatements() {
        return List.of(
                "DROP TABLE IF EXISTS " + TABLE,
                "CREATE TABLE IF NOT EXISTS %s (owner text, pair integer, at timestamptz, amount bigint) WITH (time_column = 'at', bucket_key = 'amount', buckets = %d)"
                        .formatted(TABLE, Table.BUCKET_COUNT));
    }

    void runOwnerLifecycle(Random random) throws SQLException {
        String owner = UUID.randomUUID().toString();
        String query = "SELECT pair, amount FROM %s WHERE owner = '%s' ORDER BY 1, 2".formatted(TABLE, owner);
        sendWrite(
                random,
                4,
                "INSERT INTO %s SELECT '%s', pair, now() - pair * interval '3 days', sign * (pair + 1) FROM generate_series(0, 1) pair, (VALUES (1), (-1)) signs(sign)"
                        .formatted(TABLE, owner));
        String token = gateways.sendWithRetries(
                random,
                RETRY_TIMEOUT,
                gateway ->
                        gateway.runInSession(statement -> Gateway.queryLines(statement, "SELECT sonmar.current_cut()")
                                .getFirst()));
        String update = Writers.pickOne(
                random,
                "UPDATE %s SET amount = 3 * amount WHERE owner = '%s' AND pair = 1",
                "MERGE INTO %s USING (VALUES ('%s')) s (name) ON owner = name AND pair = 1 WHEN MATCHED THEN UPDATE SET amount = 3 * amount");
        sendWrite(random, 2, update.formatted(TABLE, owner));
        sendWrite(random, 2, "DELETE FROM %s WHERE owner = '%s' AND pair = 0".formatted(TABLE, owner));
        erasedOwners.add(owner);
        gateways.sendWithRetries(random, RETRY_TIMEOUT, gateway -> checkQuery(gateway, query, "1,-6 1,6"));
        gateways.sendWithRetries(random, RETRY_TIMEOUT, gateway -> {
            try {
                return checkQuery(gateway, addCutHint(query, token), "0,-1 0,1 1,-2 1,2");
            } catch (SQLException e) {
                if (!CUT_EXPIRED.equals(e.getSQLState())) {
                    throw e;
                }
                return false;
            }
        });
    }

    /** Records whether a panel has whole pairs and equals a scan at its cut. */
    boolean readPanel(Gateway gateway) throws SQLException {
        long startMicros = Micros.readClock();
        return gateway.runInSession(statement -> {
            String answer = Gateway.queryLines(statement, PANEL).getFirst();
            String token = Gateway.queryLines(statement, "SHOW sonmar.last_cut").getFirst();
            addAssertion(startMicros, "the sum and the unpaired rows at " + token, "0,0,", answer.substring(0, 4));
            statement.execute("SET sonmar.cache = off");
            String scanned =
                    Gateway.queryLines(statement, addCutHint(PANEL, token)).getFirst();
            statement.execute("RESET sonmar.cache");
            return addAssertion(startMicros, PANEL + " at " + token, scanned, answer);
        });
    }

    /** Records the owners whose deleted rows have returned, or whose updated rows are missing or repeated. */
    boolean readErasedOwners(Gateway gateway) throws SQLException {
        Set<String> expectedOwners = Set.copyOf(erasedOwners);
        long startMicros = Micros.readClock();
        Set<String> storedOwners = Set.copyOf(gateway.runInSession(statement -> Gateway.queryLines(
                statement,
                "SELECT owner FROM %s GROUP BY 1 HAVING count(*) = 2 AND min(amount) = -6 AND max(amount) = 6"
                        .formatted(TABLE))));
        return addAssertion(
                startMicros,
                "the erased owners with other rows on " + gateway,
                "",
                String.join(",", Sets.difference(expectedOwners, storedOwners)));
    }

    /** Retries {@code sql} with an idempotency key until it is acknowledged. */
    private void sendWrite(Random random, int expectedRowCount, String sql) throws SQLException {
        long startMicros = Micros.readClock();
        String key = UUID.randomUUID().toString();
        int rowCount = gateways.sendWithRetries(
                random,
                RETRY_TIMEOUT,
                gateway -> gateway.runInSession(statement -> {
                    statement.execute("SET sonmar.idempotency_key = '%s'".formatted(key));
                    return statement.executeUpdate(sql);
                }));
        addAssertion(startMicros, sql, Integer.toString(expectedRowCount), Integer.toString(rowCount));
    }

    private boolean checkQuery(Gateway gateway, String sql, String expectedRows) throws SQLException {
        long startMicros = Micros.readClock();
        List<String> lines = gateway.runInSession(statement -> Gateway.queryLines(statement, sql));
        return addAssertion(startMicros, sql, expectedRows, String.join(" ", lines));
    }

    private boolean addAssertion(long startMicros, String request, String expected, String actual) {
        assertions.accept(
                new Assertion(Assertion.Subject.ERASURE, Interval.endNow(startMicros), request, expected, actual));
        return expected.equals(actual);
    }

    private static String addCutHint(String query, String token) {
        return "SELECT /*+ cut('" + token + "') */" + query.substring("SELECT".length());
    }
}
