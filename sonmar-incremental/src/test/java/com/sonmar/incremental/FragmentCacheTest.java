package com.sonmar.incremental;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs dashboard queries with and without the cache, at the same cuts, while rows arrive and time passes. */
class FragmentCacheTest {
    /** {@code @} stands for either table, {@code #} for a store, and {@code ?} for a literal near {@code now()}. */
    private static final List<String> PANELS = List.of(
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
            "SELECT count(DISTINCT store) FROM @ WHERE t > now() - interval '3 seconds'",
            "SELECT count(*) FROM @ WHERE extract(epoch FROM t) > extract(epoch FROM now()) - 30 AND t AT TIME ZONE 'Asia/Kolkata' <= ? AT TIME ZONE 'Asia/Kolkata'",
            "SELECT count(*) FROM @ WHERE t::date = now()::date AND t <> date_trunc('second', now())",
            "SELECT t > now() - interval '5 seconds', count(*) FROM @ WHERE now() - t < interval '1 minute' OR store = # GROUP BY 1",
            "SELECT approx_count_distinct(id), approx_percentile(amount, 0.9), stddev(amount) FROM @ WHERE t > ? - interval '40 seconds' AND store = #");

    private final Random random = new Random(1);
    private final List<CacheOutcome> outcomes = new CopyOnWriteArrayList<>();
    private TableFixture tables;
    private LocalWorker worker;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 28);
        worker = new LocalWorker(tables);
        writeRandomRows(NOW, 3000);
    }

    @AfterEach
    void closeTables() {
        worker.close();
        tables.close();
    }

    @Test
    void cachedAnswersEqualScansAtFreshAndOldCuts() {
        record Moment(long nowMicros, Positions positions) {}
        List<Moment> moments = new ArrayList<>();
        long nowMicros = NOW;
        for (int step = 0; step < 25; step++) {
            nowMicros += random.nextLong(random.nextInt(5) == 0 ? 20 * SECOND : SECOND);
            writeRandomRows(nowMicros, 150);
            moments.add(new Moment(nowMicros, tables.getPositions()));
            for (String panel : PANELS) {
                for (String table : List.of("events", "orders")) {
                    Moment moment =
                            random.nextInt(5) == 0 ? moments.get(random.nextInt(moments.size())) : moments.getLast();
                    checkRefresh(
                            fillLiterals(panel.replace("@", table), moment.nowMicros),
                            moment.nowMicros,
                            moment.positions);
                }
            }
        }

        assertThat(Collections.frequency(outcomes, CacheOutcome.REFRESHED)).isGreaterThan(outcomes.size() / 2);
        assertThat(outcomes).doesNotContain(CacheOutcome.FAILED, CacheOutcome.EVALUATION_ERROR);
    }

    @Test
    void concurrentAndCanceledRefreshesLeaveExactViews() {
        AtomicLong clockMicros = new AtomicLong(NOW);
        IntConsumer refresher = index -> checkRefresh(
                PANELS.get(index % 2 == 0 ? 0 : 6).replace("@", "orders"),
                clockMicros.addAndGet(SECOND / 10),
                tables.getPositions());
        TaskGroup.mapConcurrently(List.of(0, 1, 2, 3), 4, thread -> {
            for (int step = 0; step < 40; step++) {
                writeRandomRows(clockMicros.get(), 50);
                Thread canceled = Thread.startVirtualThread(new FutureTask<>(() -> refresher.accept(thread), true));
                LockSupport.parkNanos(random.nextLong(3_000_000));
                canceled.interrupt();
                refresher.accept(thread);
                Uninterruptibles.joinUninterruptibly(canceled);
            }
            return thread;
        });

        assertThat(outcomes).contains(CacheOutcome.REFRESHED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FILTER (WHERE t >= %s) FROM events",
                "SELECT t >= %s, count(*) FROM events GROUP BY 1",
                "SELECT count(*) FROM events WHERE store = 1 OR t < %s"
            })
    void timeBoundMayChangeToAndFromNull(String panel) {
        for (String bound : List.of("NULL", "NULL", "now()", "now()", "NULL", "now()")) {
            checkRefresh(
                    panel.formatted("(SELECT max(%s::timestamptz) FROM stores)".formatted(bound)),
                    NOW,
                    tables.getPositions());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t >= now()",
                "now() - t < interval '1 minute'",
                "t + interval '1 minute' > now()",
                "extract(epoch FROM t) > extract(epoch FROM now()) - 60",
                "extract(epoch FROM t) BETWEEN 1799409251 AND 1799409311",
                "t AT TIME ZONE 'America/Chicago' >= (now() AT TIME ZONE 'America/Chicago') - interval '1 hour'",
                "t::date = CURRENT_DATE",
                "t + interval '7 days' > now()",
                "now() - t < interval '7 days'",
                "date_trunc('month', t AT TIME ZONE 'Europe/London') = date_trunc('month', now() AT TIME ZONE 'Europe/London')"
            })
    void templateAndDeltaHaveNoTimeComparison(String window) {
        assertThat(tables.planView("SELECT count(*) FROM events WHERE " + window, NOW)
                        .createDeltaInput(false)
                        .fragment()
                        .stages())
                .singleElement()
                .extracting("predicate")
                .isEqualTo(Expressions.TRUE);
        assertThat(tables.planView("SELECT count(*) FROM events WHERE " + window, NOW + 40 * 86_400 * SECOND)
                        .panel()
                        .getTemplate())
                .isEqualTo(tables.planView("SELECT count(*) FROM events WHERE " + window, NOW)
                        .panel()
                        .getTemplate());
    }

    @Test
    void contentChangeRestartsOnlyTheViewsOfItsTimes() {
        long oldTime = NOW - 30 * 86_400 * SECOND;
        String recent = "SELECT count(*), sum(amount) FROM events WHERE t > now() - interval '1 hour'";
        String old = "SELECT count(*), sum(amount) FROM events WHERE t > '2026-01-01'";
        for (String panel : List.of(recent, old, recent, old)) {
            checkRefresh(panel, NOW, tables.getPositions());
        }

        for (TimeRanges removedTimes : List.of(TimeRanges.NONE, TimeRanges.ALL)) {
            writeRandomRows(NOW, 50);
            tables.replaceEvents(
                    removedTimes,
                    Stream.generate(() -> TableFixture.drawRow(random, 1, oldTime))
                            .limit(20)
                            .toList());
            writeRandomRows(NOW, 50);
            outcomes.clear();

            checkRefresh(recent, NOW + SECOND, tables.getPositions());
            checkRefresh(old, NOW, tables.getPositions());

            assertThat(outcomes).containsExactly(CacheOutcome.REFRESHED, CacheOutcome.FROM_SEGMENTS);
        }
    }

    @Test
    void delayedRefreshLeavesTheViewAtItsNewestWindow() {
        String panel =
                "SELECT channel, count(*), max(amount) FROM events WHERE t > now() - interval '3 minutes' GROUP BY 1";
        for (long nowMicros : List.of(NOW, NOW, NOW - 20 * SECOND)) {
            checkRefresh(panel, nowMicros, tables.getPositions());
        }

        CacheResult result = worker.handleRequest(new CacheRequest.Refresh(
                tables.getCut("events"),
                tables.planView(panel, NOW).getFragment(),
                CacheRequest.Effort.EXISTING_VIEW,
                null));

        assertThat(outcomes.getLast()).isEqualTo(CacheOutcome.REFRESHED);
        assertThat(result.getOutcome()).isEqualTo(CacheOutcome.REFRESHED);
        assertThat(result.summary().readRowCount()).isZero();
    }

    @Test
    void delayedRefreshStepsFromThePreviousDelayedOne() {
        String panel = "SELECT channel, count(*) FROM events WHERE t > now() - interval '3 minutes' GROUP BY 1";
        for (int delaySeconds : List.of(0, 0, 20, 3, 24, 21)) {
            checkRefresh(panel, NOW - delaySeconds * SECOND, tables.getPositions());
        }

        CacheResult result = worker.handleRequest(new CacheRequest.Refresh(
                tables.getCut("events"),
                tables.planView(panel, NOW - 21 * SECOND).getFragment(),
                CacheRequest.Effort.EXISTING_VIEW,
                null));

        assertThat(result.getOutcome()).isEqualTo(CacheOutcome.REFRESHED);
        assertThat(result.summary().readRowCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"t >= now() - interval '1 minute'", "t > ? - interval '1 minute' AND t <= ?", "? > t"})
    void preparedPanelIsRefreshedByItsIdAndItsTimes(String window) {
        String panel =
                "SELECT channel, sum(amount) FROM orders WHERE %s AND store = 1 GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 LIMIT 3"
                        .formatted(window);
        Set<PanelTemplate> templates = new HashSet<>();
        for (int step = 0; step < 5; step++) {
            long nowMicros = NOW + step * SECOND;
            writeRandomRows(nowMicros, 50);
            tables.checkQuery(fillLiterals(panel, nowMicros), nowMicros, tables.getPositions(), (cut, fragment) -> {
                PanelTemplate.Split split = PanelTemplate.splitFragment(fragment);
                CacheRequest.PanelRefresh request = new CacheRequest.PanelRefresh(
                        cut,
                        ByteString.ofUtf8("id"),
                        split.template(),
                        split.times(),
                        nowMicros,
                        null,
                        CacheRequest.Effort.LOAD_ROWS);
                CacheResult result = worker.handleRequest(request.withoutTemplate());
                if (templates.add(split.template())) {
                    assertThat(result.getOutcome()).isEqualTo(CacheOutcome.UNKNOWN_PANEL);
                    worker.handleRequest(request);
                    result = worker.handleRequest(request);
                }
                assertThat(result.hasOutput()).isTrue();
                return result.batches();
            });
        }
        assertThat(templates).hasSize(1);
    }

    @Test
    void standbyRefreshesAViewFromItsCheckpoint() {
        String panel = "SELECT channel, count(store), sum(amount) FROM orders GROUP BY 1";
        ViewPlan plan = tables.planView(panel, NOW);
        TableCut checkpointCut = tables.getCut("orders");
        RetractableTable state = plan.createAggregation().createTable();
        state.applyDelta(tables.scanTable(checkpointCut, plan.createStateFragment()), List.of());
        worker.handleRequest(
                new CacheRequest.Checkpoint(checkpointCut, plan, BatchCodec.encodeTransient(state.getStates())));
        writeRandomRows(NOW, 20);

        tables.checkQuery(panel, NOW, tables.getPositions(), (cut, fragment) -> {
            CacheResult result = worker.handleRequest(
                    new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.EXISTING_VIEW, null));
            assertThat(result.getOutcome()).isEqualTo(CacheOutcome.REFRESHED);
            return result.batches();
        });
    }

    /** The second checkpoint has no groups, so the refresh is right only if a step has replaced it. */
    @Test
    void newStandbyStepsFromOneCheckpointToTheNext() {
        String panel = "SELECT channel, count(store), sum(amount) FROM orders GROUP BY 1";
        ViewPlan plan = tables.planView(panel, NOW);
        RetractableTable state = plan.createAggregation().createTable();
        byte[] emptyStates = BatchCodec.encodeTransient(state.getStates());
        state.applyDelta(tables.scanTable(tables.getCut("orders"), plan.createStateFragment()), List.of());
        worker.handleRequest(new CacheRequest.Checkpoint(
                tables.getCut("orders"), plan, BatchCodec.encodeTransient(state.getStates())));
        writeRandomRows(NOW, 20);

        worker.getCache()
                .runWithStandbySteps(() ->
                        worker.handleRequest(new CacheRequest.Checkpoint(tables.getCut("orders"), plan, emptyStates)));

        checkRefresh(panel, NOW, tables.getPositions());
        assertThat(outcomes).containsExactly(CacheOutcome.REFRESHED);
    }

    @Test
    void standbyAnswersFromACopyAndKeepsItsCheckpoint() {
        String panel = "SELECT channel, count(store), sum(amount) FROM orders GROUP BY 1";
        ViewPlan plan = tables.planView(panel, NOW);
        TableCut checkpointCut = tables.getCut("orders");
        Function<TableCut, CacheResult> readCopy = cut -> worker.handleRequest(
                new CacheRequest.Refresh(cut, plan.getFragment(), CacheRequest.Effort.SMALL_COPY, null));
        assertThat(readCopy.apply(checkpointCut).getOutcome()).isEqualTo(CacheOutcome.COLD);
        RetractableTable state = plan.createAggregation().createTable();
        state.applyDelta(tables.scanTable(checkpointCut, plan.createStateFragment()), List.of());
        worker.handleRequest(
                new CacheRequest.Checkpoint(checkpointCut, plan, BatchCodec.encodeTransient(state.getStates())));

        for (int round = 0; round < 3; round++) {
            writeRandomRows(NOW, 20);
            tables.checkQuery(panel, NOW, tables.getPositions(), (cut, _) -> {
                CacheResult result = readCopy.apply(cut);
                assertThat(result.summary().readRowCount()).isPositive();
                return result.batches();
            });
        }

        CacheResult unchanged = readCopy.apply(checkpointCut);
        assertThat(unchanged.getOutcome()).isEqualTo(CacheOutcome.REFRESHED);
        assertThat(unchanged.summary().readRowCount()).isZero();
    }

    /** Otherwise each refresh would scan for another seed, and send it. */
    @Test
    void seedBeyondTheStateLimitRejectsTheView() {
        ViewPlan plan = tables.planView("SELECT id, t, count(*), sum(amount) FROM events GROUP BY 1, 2", NOW);
        TableCut cut = tables.getCut("events");
        CachePeers peers = Reflection.newProxy(
                CachePeers.class,
                (_, method, _) ->
                        method.getReturnType() == List.class ? List.of() : CacheResult.of(CacheOutcome.TOO_MANY_ROWS));
        CacheRequest.Refresh refresh =
                new CacheRequest.Refresh(cut, plan.getFragment(), CacheRequest.Effort.LOAD_ROWS, null);
        try (FragmentCache cache = tables.createCache(peers, new Settings(Map.of("cache.heap-fraction", "0.0001")))) {
            MemoryBudget memory = new MemoryBudget(Long.MAX_VALUE);
            List<Batch> seed = tables.scanTable(cut, plan.createStateFragment());

            assertThat(cache.handleRequest(
                                    new CacheRequest.Refresh(cut, plan.getFragment(), refresh.effort(), seed), memory)
                            .hasOutput())
                    .isTrue();
            assertThat(cache.handleRequest(refresh, memory).getOutcome()).isEqualTo(CacheOutcome.STATE_TOO_LARGE);
        }
    }

    private void checkRefresh(String sql, long nowMicros, Positions positions) {
        tables.checkQuery(sql, nowMicros, positions, (cut, fragment) -> {
            CacheResult result =
                    worker.handleRequest(new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.LOAD_ROWS, null));
            outcomes.add(result.getOutcome());
            return result.hasOutput() ? result.batches() : tables.scanTable(cut, fragment);
        });
    }

    private String fillLiterals(String panel, long nowMicros) {
        return Pattern.compile("#")
                .matcher(panel.replace("?", "timestamptz '" + Instant.ofEpochMilli(nowMicros / 1000) + "'"))
                .replaceAll(_ -> Integer.toString(random.nextInt(2)));
    }

    private void writeRandomRows(long nowMicros, int rowCount) {
        tables.appendRows("events", drawRows(nowMicros, rowCount, 1_000_000), _ -> false);
        tables.appendRows("orders", drawRows(nowMicros, rowCount, 2000), _ -> random.nextInt(6) == 0);
        if (rowCount > 1000 || random.nextInt(25) == 0) {
            tables.appendRows("stores", drawRows(nowMicros, 6, 9), _ -> false);
        }
    }

    private List<List<Object>> drawRows(long nowMicros, int rowCount, int idCount) {
        return Stream.generate(() -> TableFixture.drawRow(random, random.nextInt(idCount), drawTime(nowMicros)))
                .limit(rowCount)
                .toList();
    }

    /** Most rows are on time; others are late, in the future, on a whole second or without a time. */
    private Long drawTime(long nowMicros) {
        return switch (random.nextInt(20)) {
            case 0 -> null;
            case 1, 2 -> nowMicros - random.nextLong(4 * 3600 * SECOND);
            case 3, 4, 5 -> nowMicros - random.nextLong(200 * SECOND);
            case 6 -> nowMicros + random.nextLong(30 * SECOND);
            case 7 -> nowMicros - random.nextLong(3 * 86_400 * SECOND);
            case 8, 9 -> (nowMicros / SECOND - random.nextInt(100)) * SECOND;
            default -> nowMicros - random.nextLong(SECOND);
        };
    }
}
