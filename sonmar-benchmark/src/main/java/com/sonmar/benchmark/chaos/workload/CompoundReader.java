package com.sonmar.benchmark.chaos.workload;

import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.common.concurrent.Futures;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Runs statements with several scans, joins, windows or a cursor. Each is checked against another way to compute the
 * same value at the same cut, so a scan that reads another cut, or a retry that repeats rows, makes a difference.
 */
record CompoundReader(Gateways gateways, Consumer<Assertion> assertions) {
    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(1);
    private static final String IS_RECENT = "event_time >= now() - interval '30 seconds'";

    /** Each returns 0 at every cut. */
    private static final List<String> IDENTITIES = List.of(
            "SELECT (SELECT count(*) FROM chaos_events) - sum(end_offset) FROM sonmar.cut_offsets(sonmar.current_cut()) WHERE table_name = 'chaos_events'",
            "SELECT (SELECT count(*) FROM chaos_orders) - (SELECT count(DISTINCT id) FROM chaos_orders)",
            "SELECT count(*) FROM chaos_orders a FULL JOIN chaos_orders b USING (id) WHERE a.write_id IS DISTINCT FROM b.write_id",
            "SELECT count(*) - (SELECT count(*) FROM chaos_events WHERE %1$s) FROM chaos_events a JOIN chaos_events b USING (id) WHERE a.%1$s"
                    .formatted(IS_RECENT),
            "SELECT sum(n) FROM (SELECT count(*) FROM chaos_events UNION ALL SELECT -count(*) FROM chaos_events WHERE %1$s GROUP BY channel UNION ALL SELECT -count(*) FROM chaos_events WHERE NOT %1$s) AS parts(n)"
                    .formatted(IS_RECENT),
            "SELECT count(*) FROM (SELECT _offset + 1 - row_number() OVER (PARTITION BY _bucket ORDER BY _offset) FROM chaos_events WHERE _bucket < 2) AS gaps(gap) WHERE gap <> 0",
            "SELECT count(*) - (SELECT count(*) FROM chaos_events) FROM (SELECT id FROM chaos_events GROUP BY id HAVING count(*) = 1) AS ids");

    /** The joined tables change all the time, which a cached aggregate must notice. */
    private static final List<String> JOINED_AGGREGATES = List.of(
            "SELECT c.n % 3, count(*), sum(e.amount) FROM chaos_events e JOIN chaos_counters c ON e.channel = c.id WHERE "
                    + IS_RECENT + " GROUP BY 1",
            "SELECT c.id, count(*), max(o.amount) FROM chaos_orders o JOIN chaos_counters c ON o.channel = c.id WHERE c.n % 2 = 0 GROUP BY 1",
            "SELECT channel, count(*) FROM chaos_events WHERE channel IN (SELECT id FROM chaos_counters WHERE n % 2 = 0) GROUP BY 1");

    void runStatement(Random random) throws SQLException {
        long startMicros = Micros.readClock();
        int choice = random.nextInt(IDENTITIES.size() + JOINED_AGGREGATES.size() + 1);
        assertions.accept(gateways.sendOnce(
                random,
                gateway -> gateway.runInSession(statement -> {
                    if (choice < IDENTITIES.size()) {
                        String sql = IDENTITIES.get(choice);
                        return createAssertion(startMicros, sql, List.of("0"), Gateway.queryLines(statement, sql));
                    }
                    boolean usesCursor = choice == IDENTITIES.size();
                    String sql = usesCursor
                            ? "SELECT id FROM chaos_events WHERE " + IS_RECENT
                            : JOINED_AGGREGATES.get(choice - IDENTITIES.size() - 1);
                    List<String> lines = usesCursor ? fetchSlowly(statement, sql) : Gateway.queryLines(statement, sql);
                    return createAssertion(startMicros, sql, rerunWithoutCache(statement, sql), lines);
                })));
    }

    private static List<String> fetchSlowly(Statement statement, String sql) throws SQLException {
        statement.execute("BEGIN; DECLARE slow CURSOR FOR " + sql);
        List<String> lines = new ArrayList<>(Gateway.queryLines(statement, "FETCH 10 FROM slow"));
        Futures.sleep(FETCH_INTERVAL);
        lines.addAll(Gateway.queryLines(statement, "FETCH ALL FROM slow"));
        statement.execute("COMMIT");
        return lines;
    }

    private static List<String> rerunWithoutCache(Statement statement, String sql) throws SQLException {
        String token = Gateway.queryLines(statement, "SHOW sonmar.last_cut").getFirst();
        statement.execute("SET sonmar.cut = '" + token + "'; SET sonmar.cache = off");
        List<String> lines = Gateway.queryLines(statement, sql);
        statement.execute("RESET sonmar.cut; RESET sonmar.cache");
        return lines;
    }

    private static Assertion createAssertion(long startMicros, String sql, List<String> expected, List<String> actual) {
        return new Assertion(
                Assertion.Subject.SINGLE_CUT,
                Interval.endNow(startMicros),
                sql,
                summarizeLines(expected),
                summarizeLines(actual));
    }

    private static String summarizeLines(List<String> lines) {
        return "%d rows with hash %d, from %s"
                .formatted(
                        lines.size(),
                        lines.hashCode(),
                        lines.stream().limit(Row.CHANNEL_COUNT).toList());
    }
}
