package com.sonmar.benchmark.chaos.workload;

import static java.util.Map.entry;

import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.data.Micros;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    private static final String KEY_REUSED = "22023";
    private static final String DUPLICATE_OBJECT = "42710";
    private static final String UNDEFINED_OBJECT = "42704";
    private static final List<String> DEFINITE_STATES =
            List.of(UNDEFINED_TABLE, TIERING_PAUSED, KEY_REUSED, DUPLICATE_OBJECT, UNDEFINED_OBJECT);
    private static final String NO_ROWS = "";

    private final Gateways gateways;
    private final Assertion.Subject subject;
    private final Consumer<Assertion> assertions;

    CatalogClient(Gateways gateways, Assertion.Subject subject, Consumer<Assertion> assertions) {
        this.subject = subject;
        this.gateways = gateways;
        this.assertions = assertions;
    }

    void runTableLifecycle(Random random) throws SQLException {
        String table = createTableName();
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

    /** Each change is idempotent and is never undone, because an attempt of unknown outcome may take effect later. */
    void runSchemaChanges(Random random) throws SQLException {
        String table = createTableName();
        String update = "SET sonmar.idempotency_key = 'update'; UPDATE @ SET amount = amount + 1";
        String totals = "SELECT count(*), sum(amount), sum(note) FROM @";
        String savedRows = "SELECT /*+ cut('@') */ * FROM @ ORDER BY id";
        assertReplies(
                random,
                table,
                List.of(
                        entry(
                                "CREATE TABLE IF NOT EXISTS @ (id bigint PRIMARY KEY, filler text, amount bigint) WITH (buckets = 4)",
                                NO_ROWS),
                        entry(
                                "SET sonmar.idempotency_key = 'first'; INSERT INTO @ VALUES (1, 'a', 10), (2, 'b', 20)",
                                NO_ROWS),
                        entry(update, NO_ROWS),
                        entry("BEGIN; DELETE FROM @; ROLLBACK", NO_ROWS)));
        gateways.sendWithRetries(random, RETRY_TIMEOUT, gateway -> saveCurrentCut(gateway, table));
        try {
            assertReplies(
                    random,
                    table,
                    List.of(
                            entry("ALTER TABLE @ ADD COLUMN IF NOT EXISTS note bigint", NO_ROWS),
                            entry(
                                    "SET sonmar.idempotency_key = 'second'; INSERT INTO @ VALUES (3, 'c', 30, 7)",
                                    NO_ROWS),
                            entry(totals, "3,62,7"),
                            entry("ALTER TABLE @ DROP COLUMN IF EXISTS filler", NO_ROWS),
                            entry("CALL sonmar.tier('@')", NO_ROWS),
                            entry(update, NO_ROWS),
                            entry(update + "00", KEY_REUSED),
                            entry(totals, "3,62,7"),
                            entry(totals, "3,62,7"),
                            entry("TRUNCATE @", NO_ROWS),
                            entry(totals, "0,null,null"),
                            entry("DROP TABLE IF EXISTS @", NO_ROWS),
                            entry(savedRows, "1,a,11\n2,b,21")));
        } finally {
            gateways.sendWithRetries(
                    random,
                    RETRY_TIMEOUT,
                    gateway -> executeStatement(gateway, "CALL sonmar.drop_cut('" + table + "')"));
        }
    }

    private static String createTableName() {
        return "chaos_scratch_" + UUID.randomUUID().toString().replace("-", "");
    }

    private static String saveCurrentCut(Gateway gateway, String name) throws SQLException {
        return executeStatement(
                gateway,
                "CALL sonmar.save_cut('%s', '%s')"
                        .formatted(name, executeStatement(gateway, "SELECT sonmar.current_cut()")));
    }

    /** Runs statements, in which an at sign stands for {@code table}, with their expected replies. */
    private void assertReplies(Random random, String table, List<Map.Entry<String, String>> steps) throws SQLException {
        for (Map.Entry<String, String> step : steps) {
            assertReply(random, step.getKey().replace("@", table), step.getValue());
        }
    }

    /** Retries {@code sql} until it has a definite reply, records that, and returns the number of attempts. */
    private int assertReply(Random random, String sql, String expected) throws SQLException {
        long startMicros = Micros.readClock();
        List<Gateway> attempts = new ArrayList<>();
        String actual = gateways.sendWithRetries(random, RETRY_TIMEOUT, gateway -> {
            attempts.add(gateway);
            return executeStatement(gateway, sql);
        });
        assertions.accept(
                new Assertion(subject, Interval.endNow(startMicros), sql + " on " + attempts, expected, actual));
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
            if (DEFINITE_STATES.contains(String.valueOf(e.getSQLState()))) {
                return e.getSQLState();
            }
            throw e;
        }
    }
}
