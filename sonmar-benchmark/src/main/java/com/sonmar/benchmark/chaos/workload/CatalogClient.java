package com.sonmar.benchmark.chaos.workload;

import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Creates, uses and drops tables, with each statement on any gateway. Every statement must see the changes that were
 * acknowledged before it. The changes also put barriers between the other tables' entries.
 */
final class CatalogClient {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
    private static final String UNDEFINED_TABLE = "42P01";
    private static final String TIERING_PAUSED = "55000";
    private static final String NO_ROWS = "";

    private final Gateways gateways;
    private final Consumer<Assertion> assertions;

    CatalogClient(Gateways gateways, Consumer<Assertion> assertions) {
        this.gateways = gateways;
        this.assertions = assertions;
    }

    void runTableLifecycle(Random random) throws SQLException {
        String table = "chaos_scratch_" + UUID.randomUUID().toString().replace("-", "");
        String select = "SELECT count(*), sum(id) FROM " + table;
        int createAttemptCount = assertReply(
                random, "CREATE TABLE IF NOT EXISTS " + table + " (id bigint PRIMARY KEY) WITH (buckets = 4)", NO_ROWS);
        assertReply(random, "INSERT INTO " + table + " VALUES (1), (2), (4), (8)", NO_ROWS);
        assertReply(random, select, "4,15");
        assertReply(random, "CALL sonmar.tier('" + table + "')", NO_ROWS);
        assertReply(random, "CALL sonmar.pause_tiering('" + table + "')", NO_ROWS);
        assertReply(random, select, "4,15");
        assertReply(random, "CALL sonmar.tier('" + table + "')", TIERING_PAUSED);
        assertReply(random, "DROP TABLE IF EXISTS " + table, NO_ROWS);
        // An attempt of unknown outcome may create the table again at any later time.
        if (createAttemptCount == 1) {
            assertReply(random, select, UNDEFINED_TABLE);
        }
    }

    /** Retries {@code sql} until it has a definite reply, records that, and returns the number of attempts. */
    private int assertReply(Random random, String sql, String expected) throws SQLException {
        long startMicros = Interval.getNowMicros();
        List<Gateway> attempts = new ArrayList<>();
        String actual = gateways.sendWithRetries(random, RETRY_TIMEOUT, gateway -> {
            attempts.add(gateway);
            return executeStatement(gateway, sql);
        });
        assertions.accept(new Assertion(
                Assertion.Subject.CATALOG, Interval.endNow(startMicros), sql + " on " + attempts, expected, actual));
        return attempts.size();
    }

    /** Returns the rows, or the SQLSTATE of an error that describes the catalog. Other errors are thrown. */
    private static String executeStatement(Gateway gateway, String sql) throws SQLException {
        try {
            return gateway.runInSession(statement -> {
                if (sql.startsWith("SELECT")) {
                    return String.join("\n", Gateway.queryLines(statement, sql));
                }
                statement.execute(sql);
                return NO_ROWS;
            });
        } catch (SQLException e) {
            if (UNDEFINED_TABLE.equals(e.getSQLState()) || TIERING_PAUSED.equals(e.getSQLState())) {
                return e.getSQLState();
            }
            throw e;
        }
    }
}
