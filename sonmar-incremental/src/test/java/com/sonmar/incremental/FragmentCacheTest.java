package com.sonmar.incremental;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.sql.Planner;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.union.Cut;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs dashboard queries with and without the cache, at the same cuts, while rows arrive and time passes. */
class FragmentCacheTest {
    private static final long SECOND = 1_000_000;
    /** Just before a midnight and an hour boundary. */
    private static final long START_TIME = Instant.parse("2027-01-05T23:58:50Z").getEpochSecond() * SECOND;

    private static final String COLUMNS =
            "t timestamptz, store integer, channel text, amount numeric(12,2), ratio double precision";
    private static final List<String> CHANNELS = List.of("web", "app", "store");

    /** {@code @} stands for either table; {@code #} for a store; {@code ?} for a literal near now(). */
    private static final List<String> SUBTRACTABLE_PANELS = List.of(
            "SELECT channel, count(*), sum(amount) FROM @ WHERE t > now() - interval '70 seconds' GROUP BY 1",
            "SELECT count(*), avg(amount) FROM @ WHERE t >= ? - interval '10 minutes' AND t < ? AND store = #",
            "SELECT channel, count(amount) FROM @ WHERE t BETWEEN ? - interval '1 day' AND ? AND store IN (#, #) AND channel <> 'app' GROUP BY 1",
            "SELECT date_trunc('minute', t), sum(amount) FROM @ WHERE t > now() - interval '1 hour' AND channel = 'web' GROUP BY 1",
            "SELECT floor(extract(epoch FROM t) / 30) * 30, count(*) FROM @ WHERE t > ? - interval '5 minutes' AND t <= ? GROUP BY 1",
            "SELECT store, sum(amount) s FROM @ WHERE t <= now() - interval '20 seconds' GROUP BY 1 ORDER BY s DESC LIMIT 3",
            "SELECT channel, count(*) FROM @ GROUP BY 1",
            "SELECT count(*) FILTER (WHERE t > now() - interval '1 minute'), count(*) FILTER (WHERE t IS NULL), count(*) FILTER (WHERE store = # AND amount > 50) FROM @",
            "SELECT sum(CASE WHEN t >= now() - interval '30 seconds' THEN amount ELSE 0 END), count(CASE WHEN store = # THEN 1 END) FROM @ WHERE t > now() - interval '2 minutes'",
            "SELECT s.channel, count(*), sum(e.amount) FROM @ e JOIN stores s ON s.id = e.store WHERE e.t > now() - interval '3 minutes' GROUP BY 1",
            "SELECT s.channel, count(*) FROM @ e LEFT JOIN stores s ON s.id = e.store AND s.channel = e.channel WHERE e.t > ? - interval '45 seconds' GROUP BY 1",
            "SELECT count(*) FROM @ WHERE store IN (SELECT id FROM stores WHERE channel = 'web') AND t > now() - interval '1 minute'",
            "SELECT d, count(*) FROM generate_series(0, 3) d JOIN @ e ON e.t >= now() - d * interval '1 hour' - interval '90 seconds' AND e.t < now() - d * interval '1 hour' GROUP BY 1",
            "SELECT d, sum(amount) FROM generate_series(0, 3) d JOIN @ e ON date_trunc('hour', e.t) = date_trunc('hour', now()) - d * interval '1 hour' WHERE store = # GROUP BY 1",
            "WITH recent AS (SELECT channel FROM events WHERE t > now() - interval '15 seconds' UNION ALL SELECT channel FROM orders WHERE store = #) SELECT channel, count(*) FROM recent GROUP BY 1",
            "SELECT channel, min(amount), max(t), bool_or(store = 3), max(amount) FILTER (WHERE store = #) FROM @ WHERE t > now() - interval '1 hour' GROUP BY 1",
            "SELECT count(*) FROM @ WHERE extract(minute FROM t) = 59 AND store = # AND t > ? - interval '4 minutes'",
            "SELECT count(DISTINCT store) FROM @ WHERE t > now() - interval '3 seconds'");

    private static final List<String> APPEND_ONLY_PANELS = List.of(
            "SELECT channel, min(amount), max(t), sum(ratio), stddev(amount) FROM events WHERE t > now() - interval '2 minutes' GROUP BY 1",
            "SELECT approx_count_distinct(id), approx_percentile(amount, 0.9) FROM events WHERE t > ? - interval '40 seconds' AND store = #");

    private final InMemoryLogClient log = new InMemoryLogClient(3);
    private final Planner planner = new Planner();
    private final Map<String, LoggedTable> tables = new ConcurrentHashMap<>();
    private final AtomicLong missCount = new AtomicLong();
    private final AtomicLong restartCount = new AtomicLong();
    private FragmentCache cache;
    private long nextEventId;

    @BeforeEach
    void createTables(@TempDir Path directory) {
        SpillableMemory memory = new SpillableMemory(1 << 28, directory);
        cache = new FragmentCache(log, memory, Settings.DEFAULTS);
        for (String definition : List.of(
                "events (id bigint, %s) WITH (bucket_key = 'id', time_column = 't')",
                "orders (id bigint PRIMARY KEY, %s) WITH (time_column = 't')", "stores (id bigint PRIMARY KEY, %s)")) {
            TableDefinition table = ((BoundStatement.CreateTable)
                            planStatement("CREATE TABLE " + definition.formatted(COLUMNS)))
                    .table();
            tables.put(
                    table.name(),
                    new LoggedTable(
                            new TableDefinition(
                                    tables.size() + 1,
                                    table.name(),
                                    table.columns(),
                                    table.primaryKey(),
                                    12,
                                    table.bucketKey(),
                                    table.timeColumn()),
                            log,
                            memory));
        }
    }

    @AfterEach
    void closeCache() {
        cache.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void cachedAnswersEqualScansAtFreshAndOldCuts(long seed) {
        Random random = new Random(seed);
        List<String> panels = new ArrayList<>(APPEND_ONLY_PANELS);
        SUBTRACTABLE_PANELS.forEach(
                panel -> panels.addAll(List.of(panel.replace("@", "events"), panel.replace("@", "orders"))));
        List<Cut> cuts = new ArrayList<>();
        long now = START_TIME;
        for (int step = 0; step < 120; step++) {
            now += random.nextInt(10) == 0 ? random.nextLong(20 * SECOND) : random.nextLong(SECOND);
            writeRandomRows(random, now, step == 0 ? 3000 : 150);
            cuts.add(new Cut(
                    1, log.runCutRound().join().positions(), random.nextInt(8) == 0 ? now / SECOND * SECOND : now));
            List<Runnable> checks = new ArrayList<>();
            for (String panel : panels) {
                Cut cut = cuts.get(Math.max(0, step - (random.nextInt(4) == 0 ? random.nextInt(12) : 0)));
                String sql = fillLiterals(panel, random, cut);
                checks.add(() -> assertThat(runQuery(sql, cut, true))
                        .as("seed %d, %s at %s", seed, sql, cut)
                        .isEqualTo(runQuery(sql, cut, false)));
            }
            checks.parallelStream().forEach(Runnable::run);
        }

        // The first repetitions may change the cube of a shape, and a read-ahead may still restart a query.
        // After that, one refresh of all panels must be served from the cache.
        Cut cut = cuts.getLast();
        List<String> queries =
                panels.stream().map(panel -> fillLiterals(panel, random, cut)).toList();
        IntStream.range(0, 2).forEach(_ -> queries.forEach(sql -> runQuery(sql, cut, true)));
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(queries).allSatisfy(sql -> {
                    missCount.set(0);
                    runQuery(sql, cut, true);
                    assertThat(missCount).as(sql).hasValue(0);
                }));
    }

    @Test
    void panelsOfAllStoresShareOneCube() {
        writeRandomRows(new Random(1), START_TIME, 3000);
        Cut cut = new Cut(1, log.runCutRound().join().positions(), START_TIME);
        IntStream.range(0, 3)
                .forEach(store -> runQuery("SELECT count(*) FROM events WHERE store = " + store, cut, true));
        long scanCount = tables.get("events").getScanCount();
        missCount.set(0);

        IntStream.range(3, 9)
                .forEach(store -> runQuery("SELECT count(*) FROM events WHERE store = " + store, cut, true));

        assertThat(missCount).hasValue(0);
        assertThat(tables.get("events").getScanCount()).isEqualTo(scanCount);
    }

    @Test
    void liftingAFilterRaisesNoErrorOfExcludedRows() {
        writeRandomRows(new Random(1), START_TIME, 3000);
        Cut cut = new Cut(1, log.runCutRound().join().positions(), START_TIME);
        for (int store : new int[] {1, 2, 3, 4, 1, 2}) {
            String sql = "SELECT sum(100 / store) FROM events WHERE store = " + store;
            assertThat(runQuery(sql, cut, true)).isEqualTo(runQuery(sql, cut, false));
        }
        assertThatThrownBy(() -> runQuery("SELECT sum(100 / store) FROM events WHERE store = 0", cut, true))
                .hasMessageContaining("division by zero");
    }

    @Test
    void sliceWithTooManyGroupsIsCachedInParts() {
        Random random = new Random(1);
        tables.get("events")
                .appendRows(
                        LongStream.range(0, 400_000)
                                .mapToObj(id -> List.<Object>of(
                                        id,
                                        START_TIME - 300 * SECOND - random.nextLong(60 * SECOND),
                                        id % 9,
                                        ByteString.ofUtf8("web"),
                                        random.nextLong(10_000),
                                        0.0))
                                .toList(),
                        _ -> false);
        Cut cut = new Cut(1, log.runCutRound().join().positions(), START_TIME);
        for (int store = 0; store < 9; store++) {
            String sql =
                    "SELECT id, sum(amount) FROM events WHERE t > now() - interval '20 minutes' AND store = %d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 7"
                            .formatted(store);
            missCount.set(0);
            assertThat(runQuery(sql, cut, true)).isEqualTo(runQuery(sql, cut, false));
        }
        assertThat(restartCount).hasPositiveValue();
        assertThat(missCount).hasValue(0);
    }

    @Test
    void cubeWithAGroupForEachRowIsRejected() {
        for (long first = 0; first < 1_200_000; first += 100_000) {
            tables.get("events")
                    .appendRows(
                            LongStream.range(first, first + 100_000)
                                    .mapToObj(id -> List.<Object>of(
                                            id * 1009, START_TIME, id % 9, ByteString.ofUtf8("web"), id, 0.0))
                                    .toList(),
                            _ -> false);
        }
        Cut cut = new Cut(1, log.runCutRound().join().positions(), START_TIME);
        String sql = "SELECT id, store, sum(amount) FROM events GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 3";
        List<List<Object>> expected = runQuery(sql, cut, false);

        IntStream.range(0, 4).forEach(_ -> assertThat(runQuery(sql, cut, true)).isEqualTo(expected));

        assertThat(missCount).hasValue(4);
        assertThat(tables.get("events").getScanCount()).isOne();
    }

    @Test
    void maximumIsExactAfterEveryKeptValueIsDeleted() {
        List<List<Object>> rows = LongStream.range(0, 200)
                .mapToObj(id -> List.<Object>of(id, START_TIME, 1L, ByteString.ofUtf8("web"), 1000 - id, 0.0))
                .toList();
        tables.get("orders").appendRows(rows, _ -> false);
        for (int deletedCount = 0; deletedCount < rows.size(); deletedCount += 10) {
            Cut cut = new Cut(1, log.runCutRound().join().positions(), START_TIME);
            assertThat(runQuery("SELECT max(amount) FROM orders", cut, true))
                    .isEqualTo(runQuery("SELECT max(amount) FROM orders", cut, false));
            tables.get("orders").appendRows(rows.subList(deletedCount, deletedCount + 10), _ -> true);
        }
        assertThat(missCount)
                .as("some answers are cached, and some follow an exhausted cube")
                .hasValueBetween(2, 18);
    }

    @Test
    void queriesThatWaitForSlowScansAreExactOrRestart() {
        Random random = new Random(1);
        CompletableFuture<Boolean> scanGate = new CompletableFuture<>();
        tables.get("events").blockScansUntil(scanGate);
        try (TaskGroup queries = new TaskGroup(1000)) {
            for (int step = 0; step < 100; step++) {
                long now = START_TIME + step * SECOND / 3;
                writeRandomRows(random, now, 100);
                Cut cut = new Cut(1, log.runCutRound().join().positions(), now);
                for (String panel : SUBTRACTABLE_PANELS.subList(0, Math.min(9, 1 + step / 5))) {
                    String sql = fillLiterals(panel.replace("@", "events"), random, cut);
                    queries.submit(
                            () -> assertThat(runQuery(sql, cut, true)).as(sql).isEqualTo(runQuery(sql, cut, false)));
                }
                Futures.sleep(Duration.ofMillis(100));
                if (step == 80) {
                    scanGate.complete(true);
                }
            }
            queries.awaitCompletion();
        }
        assertThat(restartCount).hasPositiveValue();
    }

    @Test
    void topGroupsAreExactWhenAnotherKeyOvertakesTheLeaders() {
        Random random = new Random(1);
        appendSales(
                LongStream.range(0, 60_000).map(row -> row % 2 == 0 ? row : (long) Math.pow(1000, random.nextDouble())),
                START_TIME - 100 * SECOND,
                100L);
        List<String> queries = List.of("sum(amount)", "count(*)").stream()
                .map(
                        "SELECT id, %s FROM events WHERE t > now() - interval '3 minutes' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"
                                ::formatted)
                .toList();
        // Each step adds a new key in many slices, of which none shows that it leads. A NULL sum sorts first.
        for (int step = 0; step < 4; step++) {
            Cut cut = new Cut(1, log.runCutRound().join().positions(), START_TIME);
            IntStream.range(0, 4)
                    .forEach(_ -> queries.forEach(
                            sql -> assertThat(runQuery(sql, cut, true)).isEqualTo(runQuery(sql, cut, false))));
            long key = step == 2 ? 1 : 100_001 + step;
            for (int slice = 0; slice < 30; slice++) {
                appendSales(
                        LongStream.generate(() -> key).limit(100),
                        START_TIME - slice * 5 * SECOND,
                        Arrays.asList(100L, null, -500L, 0L).get(step));
            }
        }
        assertThat(missCount).hasValue(queries.size());
    }

    @Test
    void coldReplicaMissesInsteadOfWaitingAndBecomesWarm() {
        writeRandomRows(new Random(1), START_TIME, 3000);
        Cut cut = new Cut(1, log.runCutRound().join().positions(), START_TIME);
        String sql =
                "SELECT count(*) FROM events WHERE t BETWEEN now() - interval '3 hours' AND now() - interval '1 minute'";
        CompletableFuture<Boolean> scanGate = new CompletableFuture<>();
        tables.get("events").blockScansUntil(scanGate);
        tables.get("events").forbidWaiting();
        List<List<Object>> expected = runQuery(sql, cut, false);
        while (tables.get("events").getScanCount() == 0) {
            assertThat(runQuery(sql, cut, true)).isEqualTo(expected);
        }

        scanGate.complete(true);

        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            missCount.set(0);
            assertThat(runQuery(sql, cut, true)).isEqualTo(expected);
            assertThat(missCount).hasValue(0);
        });
    }

    private void appendSales(LongStream ids, long time, Long amount) {
        tables.get("events")
                .appendRows(
                        ids.mapToObj(id -> Arrays.<Object>asList(id, time, 1L, ByteString.ofUtf8("web"), amount, 0.0))
                                .toList(),
                        _ -> false);
    }

    private void writeRandomRows(Random random, long now, int rowCount) {
        tables.get("events")
                .appendRows(
                        IntStream.range(0, rowCount)
                                .mapToObj(_ -> createRow(random, nextEventId++, now))
                                .toList(),
                        _ -> false);
        tables.get("orders")
                .appendRows(
                        IntStream.range(0, rowCount)
                                .mapToObj(_ -> createRow(random, random.nextInt(2000), now))
                                .toList(),
                        _ -> random.nextInt(6) == 0);
        if (rowCount > 1000 || random.nextInt(25) == 0) {
            tables.get("stores")
                    .appendRows(
                            IntStream.range(0, 6)
                                    .mapToObj(_ -> createRow(random, random.nextInt(9), now))
                                    .toList(),
                            _ -> false);
        }
    }

    /** Most rows are on time; others are late, in the future, on a whole second or without a time. */
    private static List<Object> createRow(Random random, long id, long now) {
        Long time = switch (random.nextInt(20)) {
            case 0 -> null;
            case 1, 2 -> now - random.nextLong(4 * 3600 * SECOND);
            case 3, 4, 5 -> now - random.nextLong(200 * SECOND);
            case 6 -> now + random.nextLong(30 * SECOND);
            case 7 -> now - random.nextLong(3 * 86_400 * SECOND);
            case 8, 9 -> (now / SECOND - random.nextInt(100)) * SECOND;
            default -> now - random.nextLong(SECOND);
        };
        return Arrays.asList(
                id,
                time,
                random.nextInt(30) == 0 ? null : (long) random.nextInt(9),
                ByteString.ofUtf8(CHANNELS.get(random.nextInt(3))),
                random.nextInt(10) == 0 ? null : random.nextLong(10_000),
                random.nextGaussian());
    }

    private static String fillLiterals(String panel, Random random, Cut cut) {
        String literal = "timestamptz '" + Instant.ofEpochMilli(cut.timestampMicros() / 1000) + "'";
        return Pattern.compile("#")
                .matcher(panel.replace("?", literal))
                .replaceAll(_ -> Integer.toString(random.nextInt(9)));
    }

    private BoundStatement planStatement(String sql) {
        return planner.plan(
                SqlParser.parse(sql).getFirst(),
                name -> Optional.ofNullable(tables.get(name)).map(LoggedTable::getDefinition),
                List.of());
    }

    private List<List<Object>> runQuery(String sql, Cut cut, boolean usesCache) {
        FragmentRunner runner = new FragmentRunner() {
            @Override
            public BatchStream run(Fragment fragment) {
                LoggedTable table = tables.get(fragment.table().name());
                List<Batch> batches = usesCache ? runOnCache(fragment, table, cut) : null;
                return BatchStream.of(batches != null ? batches : table.scanTable(fragment, cut.positions()));
            }

            @Override
            public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
                return table.name().equals("stores") ? 10 : 1_000_000;
            }
        };
        PlanExecutor executor = new PlanExecutor(
                runner,
                (_, _) -> List.of(),
                new EvaluationContext(cut.timestampMicros(), "UTC", cut.toToken()),
                1L << 30);
        return executor.execute(((BoundStatement.Query) planStatement(sql)).plan()).readAll().stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount())
                        .mapToObj(row -> batch.columns().stream()
                                .map(column -> column.getObject(row))
                                .toList()))
                .toList();
    }

    private List<Batch> runOnCache(Fragment fragment, LoggedTable table, Cut cut) {
        List<Batch> batches = null;
        try {
            batches = fragment.output() instanceof FragmentOutput.PartialAggregate
                    ? cache.runAggregate(fragment, table, cut.positions())
                    : cache.runOnSmallTable(fragment, table, cut.positions());
        } catch (SonmarException e) {
            assertThat(e.getState()).as(e.getMessage()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
            restartCount.incrementAndGet();
        }
        if (batches == null) {
            missCount.incrementAndGet();
        }
        return batches;
    }
}
