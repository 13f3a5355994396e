package com.sonmar.incremental;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.RowRun;
import com.sonmar.union.SplitPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tails, scans and the cache with more large values than fit on this module's test heap of 512 MiB. */
class LargeValuesTest {
    private static final int VALUE_BYTES = 20_000;
    private static final int BATCH_ROW_COUNT = 500;
    private static final int CHANNEL_COLUMN = 3;
    private static final long MAX_BATCH_BYTES = 8 << 20;
    private static final String PANEL =
            "SELECT count(*), sum(amount) FROM %s WHERE t > now() - interval '1 hour' AND channel LIKE '7%%'";

    private TableFixture tables;
    private LocalWorker worker;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 27);
        worker = new LocalWorker(tables);
    }

    @AfterEach
    void closeTables() {
        worker.close();
        tables.close();
    }

    @Test
    void tailIsReadInChunksOfBoundedSize() {
        appendRows("events", 0, 26_000, false);

        assertThat(listRuns("events").stream()
                        .mapToLong(run -> readChannels(run, Duration.ZERO))
                        .sum())
                .isEqualTo(26_000);
    }

    @Test
    void concurrentScansOfLargePagesWaitForMemory() {
        tables.replaceEvents(TimeRanges.NONE, createRows(0, 700));
        List<RowRun> runs = listRuns("events");

        List<Long> rowCounts = TaskGroup.mapConcurrently(
                Collections.nCopies(64, runs),
                64,
                each -> each.stream()
                        .mapToLong(run -> readChannels(run, Duration.ofMillis(10)))
                        .sum());

        assertThat(rowCounts).containsOnly(700L);
    }

    @Test
    void smallTableIsCopiedOnlyIfItsColumnsFit() {
        appendRows("stores", 0, 1500, false);

        assertThat(checkRefresh("SELECT id, length(channel) FROM stores WHERE id = 5"))
                .isEqualTo(CacheOutcome.TOO_MANY_ROWS);
        assertThat(checkRefresh("SELECT id, amount FROM stores WHERE id = 5")).isEqualTo(CacheOutcome.SMALL_TABLE);
    }

    @Test
    void viewOverMoreBytesThanTheSegmentBudgetIsRefused() {
        for (int firstId = 0; firstId < 20_000; firstId += BATCH_ROW_COUNT) {
            tables.replaceEvents(TimeRanges.NONE, createRows(firstId, BATCH_ROW_COUNT));
        }
        checkRefresh(PANEL.formatted("events"));

        assertThat(checkRefresh(PANEL.formatted("events"))).isEqualTo(CacheOutcome.TOO_MANY_ROWS);
    }

    @Test
    void viewFollowsLargeChangesOrStartsOver() {
        String panel = PANEL.formatted("orders");
        appendRows("orders", 0, 500, false);
        checkRefresh(panel);
        assertThat(checkRefresh(panel).hasOutput()).isTrue();
        appendRows("orders", 250, 500, false);
        assertThat(checkRefresh(panel)).isEqualTo(CacheOutcome.REFRESHED);

        appendRows("orders", 0, 20_000, false);
        checkRefresh(panel);
        // The deletes are small, but the versions that they remove are not.
        appendRows("orders", 500, 19_500, true);
        checkRefresh(panel);
        checkRefresh(panel);
    }

    @Test
    void viewWithoutStateCountsItsJoinSide() {
        appendRows("stores", 0, 100, false);
        String query =
                "SELECT max(s.channel) FROM events e JOIN stores s ON s.id = e.store WHERE e.t < now() - interval '9 days'";
        try (FragmentCache cache = tables.createCache(worker, Settings.DEFAULTS)) {
            CacheResult result = cache.handleRequest(
                    new CacheRequest.Refresh(
                            tables.getCut("events"),
                            tables.planView(query, NOW).getFragment(),
                            CacheRequest.Effort.LOAD_ROWS,
                            null),
                    new MemoryBudget(Long.MAX_VALUE));
            assertThat(result.getOutcome()).isEqualTo(CacheOutcome.FIRST_EXECUTION);
            for (int attempt = 0; attempt < 1200 && cache.getStateBytes() == 0; attempt++) {
                Futures.sleep(Duration.ofMillis(100));
            }

            assertThat(cache.getStateBytes()).isGreaterThan(100L * VALUE_BYTES);
        }
    }

    /** Returns the outcome of the query's last fragment. */
    private CacheOutcome checkRefresh(String sql) {
        List<CacheOutcome> outcomes = new ArrayList<>();
        tables.checkQuery(sql, NOW, tables.getPositions(), (cut, fragment) -> {
            CacheResult result =
                    worker.handleRequest(new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.LOAD_ROWS, null));
            outcomes.add(result.getOutcome());
            return result.hasOutput() ? result.batches() : tables.scanTable(cut, fragment);
        });
        return outcomes.getLast();
    }

    private List<RowRun> listRuns(String table) {
        TableCut cut = tables.getCut(table);
        return SplitPlanner.planSplits(
                        tables.getContext().snapshots().archive(),
                        cut.entry(),
                        cut.positions().toList(),
                        ScanBounds.ALL)
                .stream()
                .<RowRun>flatMap(
                        split -> tables.getContext().splits().open(cut.entry(), split, ScanBounds.ALL).runs().stream())
                .toList();
    }

    /** Checks the values and the size of each batch, which it holds for {@code delay}, and returns the number of rows. */
    private static long readChannels(RowRun run, Duration delay) {
        AtomicLong rowCount = new AtomicLong();
        run.readRows(List.of(0, CHANNEL_COLUMN), (Batch batch) -> {
            Futures.sleep(delay);
            assertThat(batch.getSizeInBytes()).isLessThan(MAX_BATCH_BYTES);
            for (int row = 0; row < batch.rowCount(); row++) {
                assertThat(batch.getColumn(1).getObject(row))
                        .isEqualTo(createValue((Long) batch.getColumn(0).getObject(row)));
            }
            rowCount.addAndGet(batch.rowCount());
        });
        return rowCount.get();
    }

    private void appendRows(String table, int firstId, int rowCount, boolean isDelete) {
        for (int start = 0; start < rowCount; start += BATCH_ROW_COUNT) {
            tables.appendRows(
                    table, createRows(firstId + start, Math.min(BATCH_ROW_COUNT, rowCount - start)), _ -> isDelete);
        }
    }

    private static List<List<Object>> createRows(long firstId, int rowCount) {
        return LongStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> List.<Object>of(id, NOW - id * SECOND / 1000, id % 9, createValue(id), id))
                .toList();
    }

    private static ByteString createValue(long id) {
        return ByteString.ofUtf8(id + "x".repeat(VALUE_BYTES));
    }
}
