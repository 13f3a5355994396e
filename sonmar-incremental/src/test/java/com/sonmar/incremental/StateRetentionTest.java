package com.sonmar.incremental;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheRequest.Effort;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the table, of the shards or of the workload discards only the views and rows that it touches. */
class StateRetentionTest {
    private static final String PANEL =
            "SELECT store, count(*), sum(amount) FROM %s WHERE t > now() - interval '10 minutes' GROUP BY 1";
    private static final long DAY = 86_400 * SECOND;

    private final Random random = new Random(1);
    private TableFixture tables;
    private LocalWorker worker;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 28);
        worker = new LocalWorker(tables);
    }

    @AfterEach
    void closeTables() {
        worker.close();
        tables.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "orders"})
    void viewsAndRowsOutliveChangesOfOtherColumns(String table) {
        appendRows(table, 0, 3000, 600 * SECOND);
        tables.appendRows("stores", drawRows(0, 9, SECOND), _ -> false);
        List<String> panels = List.of(
                PANEL.formatted(table),
                "SELECT s.channel, sum(e.amount) FROM %s e JOIN stores s ON s.id = e.store WHERE e.t > now() - interval '5 minutes' GROUP BY 1"
                        .formatted(table));
        panels.forEach(this::startView);

        tables.alterColumns(table, columns -> columns.add(new Column(6, "coupon", DataType.BIGINT, true)));
        assertThat(panels)
                .allMatch(panel -> checkQuery(panel, NOW + SECOND, Effort.EXISTING_VIEW) == CacheOutcome.REFRESHED);
        tables.alterColumns(
                table, columns -> columns.removeIf(column -> column.name().equals("channel")));
        tables.appendRows(
                table,
                LongStream.range(2900, 3100)
                        .mapToObj(id -> List.<Object>of(id, NOW, id % 9, id, id % 7))
                        .toList(),
                _ -> false);
        assertThat(panels)
                .allMatch(panel -> checkQuery(panel, NOW + 2 * SECOND, Effort.EXISTING_VIEW) == CacheOutcome.REFRESHED);

        // The new column makes the store adopt the new definition, in which amount has another index.
        startView("SELECT sum(coupon), sum(amount) FROM %s WHERE t > now() - interval '5 seconds'".formatted(table));
        assertThat(panels)
                .allMatch(panel -> checkQuery(panel, NOW + 3 * SECOND, Effort.EXISTING_VIEW) == CacheOutcome.REFRESHED);
        assertThat(checkQuery(
                        PANEL.formatted(table).replace("GROUP", "AND amount > 3 GROUP"), NOW, Effort.RESIDENT_ROWS))
                .isEqualTo(CacheOutcome.FROM_SEGMENTS);
    }

    @Test
    void widenedColumnIsReadAgain() {
        appendRows("events", 0, 3000, 600 * SECOND);
        String panel = PANEL.formatted("events");
        startView(panel);
        tables.alterColumns(
                "events", columns -> columns.set(4, new Column(5, "amount", DataType.ofNumeric(30, 2), true)));
        assertThat(checkQuery(panel, NOW, Effort.EXISTING_VIEW)).isEqualTo(CacheOutcome.COLD);
        startView(panel);
    }

    @Test
    void queryThatIsNotRepeatedAddsNoColumn() {
        appendRows("events", 0, 3000, 600 * SECOND);
        checkQuery(PANEL.formatted("events"), NOW - SECOND, Effort.LOAD_ROWS);
        checkQuery(PANEL.formatted("events"), NOW, Effort.LOAD_ROWS);
        long segmentBytes = worker.getCache().getSegmentBytes();
        String query = "SELECT sum(id), max(channel) FROM events WHERE t > now() - interval '10 seconds'";

        assertThat(checkQuery(query, NOW, Effort.LOAD_ROWS)).isEqualTo(CacheOutcome.FIRST_EXECUTION);
        assertThat(worker.getCache().getSegmentBytes()).isEqualTo(segmentBytes);
        assertThat(checkQuery(query, NOW, Effort.LOAD_ROWS)).isEqualTo(CacheOutcome.FROM_SEGMENTS);
    }

    @Test
    void everyWindowLengthOfAPanelKeepsItsView() {
        appendRows("events", 0, 1000, 7200 * SECOND);
        List<String> panels = IntStream.rangeClosed(1, 80)
                .mapToObj("SELECT count(*) FROM events WHERE t > now() - interval '%d minutes'"::formatted)
                .toList();
        panels.forEach(this::startView);
        assertThat(panels)
                .allMatch(panel -> checkQuery(panel, NOW + SECOND, Effort.EXISTING_VIEW) == CacheOutcome.REFRESHED);
    }

    @Test
    void workerLoadsTheRowsThatAnotherHolds() {
        appendRows("orders", 0, 3000, 600 * SECOND);
        startView(PANEL.formatted("orders"));
        worker.getCache().setOwnedShards(Set.of(0, 1, 2));
        try (LocalWorker warmWorker = worker) {
            worker = new LocalWorker(tables);
            warmWorker
                    .getCache()
                    .describeRows()
                    .forEach(rows -> worker.getCache().loadRows(rows, Set.of(0, 1, 2), true));
            assertThat(checkQuery(PANEL.formatted("orders"), NOW, Effort.RESIDENT_ROWS))
                    .isEqualTo(CacheOutcome.FROM_SEGMENTS);
        }
    }

    @Test
    void refreshDoesNotWaitForLookupsInFilesOutsideItsWindow() {
        appendRows("orders", 0, 2000, 10 * DAY);
        String recentPanel = PANEL.formatted("orders");
        String totalPanel = "SELECT store, count(*), sum(amount) FROM orders GROUP BY 1";
        Fragment fragment = tables.planView(recentPanel, NOW).getFragment();
        ViewPlan totalPlan = tables.planView(totalPanel, NOW);
        List<Batch> totalStates = tables.scanTable(tables.getCut("orders"), totalPlan.createStateFragment());
        List<String> oldPaths = tables.archiveOrders().stream()
                .filter(file -> file.sortRange().max() < NOW - DAY)
                .map(file -> file.path().substring(file.path().lastIndexOf('/')))
                .toList();
        // This view needs the removals from the old files. Its seed leaves them uncached.
        worker.handleRequest(new CacheRequest.Refresh(
                tables.getCut("orders"), totalPlan.getFragment(), Effort.LOAD_ROWS, totalStates));
        for (int execution = 0; execution < 2; execution++) {
            worker.handleRequest(new CacheRequest.Refresh(tables.getCut("orders"), fragment, Effort.LOAD_ROWS, null));
        }
        CountDownLatch release = new CountDownLatch(1);
        Set<String> blockedPaths = ConcurrentHashMap.newKeySet();
        tables.setRequestListener(path -> {
            if (oldPaths.stream().anyMatch(path::endsWith)) {
                blockedPaths.add(path);
                Uninterruptibles.awaitUninterruptibly(release);
            }
        });
        try {
            appendRows("orders", 0, 500, 60 * SECOND);
            CacheRequest.Refresh refresh =
                    new CacheRequest.Refresh(tables.getCut("orders"), fragment, Effort.EXISTING_VIEW, null);
            assertThat(assertTimeoutPreemptively(Duration.ofSeconds(20), () -> worker.handleRequest(refresh))
                            .getOutcome())
                    .isEqualTo(CacheOutcome.REFRESHED);
            Thread.startVirtualThread(() -> worker.handleRequest(
                    new CacheRequest.Refresh(refresh.cut(), totalPlan.getFragment(), Effort.EXISTING_VIEW, null)));
            await().until(() -> !blockedPaths.isEmpty());
        } finally {
            release.countDown();
        }
        assertThat(List.of(recentPanel, totalPanel))
                .allMatch(panel -> checkQuery(panel, NOW, Effort.EXISTING_VIEW) == CacheOutcome.REFRESHED);
    }

    @Test
    void skippedLookupsAreMadeForALaterViewOfOldTimes() {
        appendRows("orders", 0, 2000, 10 * DAY);
        tables.archiveOrders();
        Positions archived = tables.getPositions();
        startView(PANEL.formatted("orders"));
        appendRows("orders", 0, 500, 60 * SECOND);
        assertThat(checkQuery(PANEL.formatted("orders"), NOW, Effort.EXISTING_VIEW))
                .isEqualTo(CacheOutcome.REFRESHED);

        String totalPanel = "SELECT store, count(*), sum(amount) FROM orders GROUP BY 1";
        startView(totalPanel);
        assertThat(checkQuery(totalPanel, NOW, archived, Effort.EXISTING_VIEW)).isEqualTo(CacheOutcome.REFRESHED);
    }

    private void startView(String panel) {
        checkQuery(panel, NOW, Effort.LOAD_ROWS);
        assertThat(checkQuery(panel, NOW, Effort.LOAD_ROWS).hasOutput())
                .as(panel)
                .isTrue();
    }

    private CacheOutcome checkQuery(String sql, long nowMicros, Effort effort) {
        return checkQuery(sql, nowMicros, tables.getPositions(), effort);
    }

    /** Compares the answer with a scan's, and returns the outcome of the query's last fragment. */
    private CacheOutcome checkQuery(String sql, long nowMicros, Positions positions, Effort effort) {
        List<CacheOutcome> outcomes = new ArrayList<>();
        tables.checkQuery(sql, nowMicros, positions, (cut, fragment) -> {
            CacheResult result = worker.handleRequest(new CacheRequest.Refresh(cut, fragment, effort, null));
            outcomes.add(result.getOutcome());
            return result.hasOutput() ? result.batches() : tables.scanTable(cut, fragment);
        });
        return outcomes.getLast();
    }

    private void appendRows(String table, int firstId, int rowCount, long maxAgeMicros) {
        tables.appendRows(table, drawRows(firstId, rowCount, maxAgeMicros), _ -> false);
    }

    private List<List<Object>> drawRows(int firstId, int rowCount, long maxAgeMicros) {
        return IntStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> TableFixture.drawRow(random, id, NOW - random.nextLong(maxAgeMicros)))
                .toList();
    }
}
