package com.sonmar.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.testsupport.QueryResult;
import com.sonmar.testsupport.VerdictCounter;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares generated queries over both tiers with PostgreSQL. {@code -Drandom.seed} and {@code -Drandom.count} select others. */
class RandomQueryTest {
    private static final long FIRST_SEED = Long.getLong("random.seed", 0);
    private static final int QUERY_COUNT = Integer.getInteger("random.count", 2000);
    private static final int SESSION_COUNT = 4;
    private static final List<String> TABLES =
            List.of("events", "events", "orders", "orders", "stores", "stores", "stores", "vacant");

    private final Random random = new Random(FIRST_SEED);
    private final VerdictCounter verdicts = new VerdictCounter();
    private final LongAdder nonEmptyCount = new LongAdder();

    @Test
    void generatedQueriesMatchPostgres() throws SQLException {
        AtomicLong nextSeed = new AtomicLong(FIRST_SEED);
        try (DatabasePair databases = new DatabasePair();
                TaskGroup tasks = new TaskGroup(SESSION_COUNT)) {
            loadTables(databases);
            IntStream.range(0, SESSION_COUNT).forEach(_ -> tasks.submit(() -> runSession(databases, nextSeed)));
            tasks.awaitCompletion();
        }
        System.out.println("generated queries: " + verdicts + ", " + nonEmptyCount + " with rows");
        assertThat(verdicts.getFailures()).isEmpty();
        assertThat(verdicts.getEqualFraction()).isGreaterThan(0.9);
        assertThat(nonEmptyCount.sum()).isGreaterThan(QUERY_COUNT / 2);
    }

    private void runSession(DatabasePair databases, AtomicLong nextSeed) {
        try (DatabasePair.Sessions sessions = databases.openSessions()) {
            sessions.execute("SET statement_timeout = '60s'");
            for (long seed = nextSeed.getAndIncrement();
                    seed < FIRST_SEED + QUERY_COUNT;
                    seed = nextSeed.getAndIncrement()) {
                sessions.execute("SET TIME ZONE '" + (seed % 3 == 0 ? "America/New_York" : "UTC") + "'");
                compareQuery(sessions, seed);
            }
        } catch (SQLException error) {
            throw new IllegalStateException(error);
        }
    }

    private void compareQuery(DatabasePair.Sessions sessions, long seed) {
        String sql = new QueryGenerator(seed, TABLES).generateStatement();
        QueryResult expected = QueryResult.run(sessions.postgres(), sql).normalizeNumbers();
        QueryResult actual = QueryResult.run(sessions.sonmar(), sql).normalizeNumbers();
        verdicts.compareResults(sql + " -- seed " + seed, actual, expected);
        nonEmptyCount.add(actual.rows().isEmpty() ? 0 : 1);
    }

    /** Each round but the last is archived. The times span a change to daylight saving time. */
    private void loadTables(DatabasePair databases) throws SQLException {
        try (DatabasePair.Sessions sessions = databases.openSessions()) {
            for (String table : Set.copyOf(TABLES)) {
                String sql = "CREATE TABLE %s (%s%s)"
                        .formatted(
                                table,
                                QueryGenerator.COLUMN_DEFINITIONS,
                                table.equals("events") ? "" : ", PRIMARY KEY (id)");
                sessions.executeOnPostgres(sql);
                sessions.executeOnSonmar(sql
                        + (table.equals("stores") ? " WITH (buckets = 2)" : " WITH (buckets = 3, time_column = 't')"));
            }
            for (int round = 0; round < 3; round++) {
                sessions.executeOnSonmar(
                        "CALL sonmar.tier('events'); CALL sonmar.tier('orders'); CALL sonmar.tier('stores')");
                insertRows(sessions, "events", round, 20);
                insertRows(sessions, "orders", round, 12);
                insertRows(sessions, "stores", round, 3);
                sessions.execute(
                        "UPDATE orders SET a = b, n = n + 1, t = t + interval '20 hours' WHERE id % 4 = " + round);
                sessions.execute("DELETE FROM orders WHERE id % 11 = " + (round + 5));
            }
        }
    }

    private void insertRows(DatabasePair.Sessions sessions, String table, int round, int rowCount) {
        sessions.execute(IntStream.range(round * rowCount, (round + 1) * rowCount)
                .mapToObj(id -> Stream.of(
                                random.nextInt(-2, 8),
                                random.nextInt(4),
                                random.nextInt(-8, 16) / 4.0,
                                random.nextInt(-4, 8) / 2.0,
                                List.of("'a'", "'ab'", "'B'", "''", "'web'", "'ba'", "'3'")
                                        .get(random.nextInt(7)),
                                "date '2024-03-08' + " + random.nextInt(6),
                                "timestamptz '2024-03-09 00:00+00' + interval '150 minutes' * " + random.nextInt(30),
                                random.nextBoolean())
                        .map(value -> random.nextInt(7) == 0 ? "NULL" : value.toString())
                        .collect(Collectors.joining(", ", "(" + id + ", ", ")")))
                .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));
    }
}
