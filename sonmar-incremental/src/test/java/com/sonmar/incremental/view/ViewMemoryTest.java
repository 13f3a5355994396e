package com.sonmar.incremental.view;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.LocalWorker;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The deltas, copies and outputs of views are reserved in a pool, and their states count as they grow. */
class ViewMemoryTest implements CachePeers {
    private static final long POOL_BYTES = 32 << 20;
    private static final long MAX_STATE_BYTES = 16 << 20;
    private static final int GROUP_COUNT = 30_000;
    private static final String LARGE_PANEL =
            "SELECT id, count(*), sum(amount) FROM events WHERE id <> -%d GROUP BY 1 ORDER BY 1";
    private static final String SMALL_PANEL = "SELECT channel, count(*), sum(amount) FROM events GROUP BY 1 ORDER BY 1";

    private final MemoryPool pool = new MemoryPool(POOL_BYTES, POOL_BYTES, null);
    private final List<MemoryBudget> otherBudgets = new ArrayList<>();
    private final List<Runnable> backgroundTasks = new ArrayList<>();
    private final List<CacheRequest.Checkpoint> checkpoints = new ArrayList<>();
    private long standbyIncarnation;
    private TableFixture tables;
    private LocalWorker worker;
    private Views views;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 28);
        worker = new LocalWorker(tables);
        views = createViews();
        Random random = new Random(1);
        tables.appendRows(
                "events",
                LongStream.range(0, GROUP_COUNT)
                        .mapToObj(id -> TableFixture.drawRow(random, id, NOW - SECOND))
                        .toList(),
                _ -> false);
    }

    @AfterEach
    void closeTables() {
        worker.close();
        tables.close();
    }

    @Test
    void fullPoolPostponesOnlyLargeStarts() {
        fillPool();

        assertThat(startView(LARGE_PANEL.formatted(1))).isEqualTo(CacheOutcome.MEMORY_IN_USE);
        assertThat(startView(SMALL_PANEL)).isEqualTo(CacheOutcome.FROM_SEGMENTS);

        emptyPool();
        assertThat(checkRefresh(LARGE_PANEL.formatted(1))).isEqualTo(CacheOutcome.FROM_SEGMENTS);
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void refreshWithoutMemoryForItsOutputKeepsTheState() {
        startView(LARGE_PANEL.formatted(1));
        fillPool();

        assertThat(checkRefresh(LARGE_PANEL.formatted(1))).isEqualTo(CacheOutcome.MEMORY_IN_USE);

        emptyPool();
        assertThat(checkRefresh(LARGE_PANEL.formatted(1))).isEqualTo(CacheOutcome.REFRESHED);
    }

    @Test
    void checkpointIsSentOnlyIfItsCopyFits() {
        startView(LARGE_PANEL.formatted(1));
        fillPool();
        runBackgroundTasks();
        assertThat(checkpoints).isEmpty();

        emptyPool();
        standbyIncarnation++;
        checkRefresh(LARGE_PANEL.formatted(1));
        runBackgroundTasks();

        assertThat(checkpoints).hasSize(1);
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void standbyDecodesItsStateOnlyIfThatFits() {
        String topPanel = "SELECT id, count(*), sum(id) FROM events GROUP BY 1 ORDER BY 3 DESC LIMIT 3";
        startView(topPanel);
        runBackgroundTasks();
        views = createViews();
        views.storeCheckpoint(checkpoints.getFirst());
        fillPool();

        assertThat(checkRefresh(topPanel)).isEqualTo(CacheOutcome.MEMORY_IN_USE);

        emptyPool();
        assertThat(checkRefresh(topPanel)).isEqualTo(CacheOutcome.REFRESHED);
    }

    @Test
    void newStatesAreEvictedWithoutWaitingForTheNextPeriod() {
        views.evictViews(MAX_STATE_BYTES);
        startView(LARGE_PANEL.formatted(1));
        long viewBytes = views.evictViews(MAX_STATE_BYTES);

        for (int literal = 2; literal <= 4 * MAX_STATE_BYTES / viewBytes; literal++) {
            startView(LARGE_PANEL.formatted(literal));
        }

        assertThat(views.evictViews(Long.MAX_VALUE)).isLessThanOrEqualTo(2 * MAX_STATE_BYTES + viewBytes);
    }

    @Override
    public CacheResult computeDelta(CacheRequest.Delta request, MemoryBudget memory) {
        return worker.computeDelta(request, memory);
    }

    @Override
    public CacheResult readCube(CacheRequest.CubeRead request, MemoryBudget memory) {
        return worker.readCube(request, memory);
    }

    @Override
    public CacheResult runScan(SplitScan scan, MemoryBudget memory) {
        return worker.runScan(scan, memory);
    }

    @Override
    public List<Member> listStandbys(int placementKey) {
        NodeAddress address = new NodeAddress("127.0.0.1", 1);
        return List.of(new Member("standby", Role.WORKER, standbyIncarnation, "zone", address, address));
    }

    @Override
    public void reportDamagedSummary(long tableId, SummaryDefinition definition) {
        throw new AssertionError("a summary of table %d was reported as damaged".formatted(tableId));
    }

    @Override
    public void sendCheckpoint(Member standby, CacheRequest.Checkpoint checkpoint) {
        checkpoints.add(checkpoint);
    }

    private Views createViews() {
        return new Views(
                this,
                tables.getContext().snapshots(),
                tables::getPositions,
                pool,
                MAX_STATE_BYTES,
                backgroundTasks::add);
    }

    private void fillPool() {
        for (int index = 0; index < 2; index++) {
            otherBudgets.add(pool.createBudget());
            otherBudgets.getLast().createReservation().resize(POOL_BYTES / 2);
        }
    }

    private void emptyPool() {
        otherBudgets.forEach(MemoryBudget::close);
    }

    private void runBackgroundTasks() {
        assertThat(backgroundTasks).isNotEmpty().allSatisfy(Runnable::run);
        backgroundTasks.clear();
    }

    /** Returns the outcome of the second execution. */
    private CacheOutcome startView(String panel) {
        checkRefresh(panel);
        return checkRefresh(panel);
    }

    private CacheOutcome checkRefresh(String panel) {
        List<CacheOutcome> outcomes = new ArrayList<>();
        tables.checkQuery(panel, NOW, tables.getPositions(), (cut, fragment) -> {
            try (MemoryBudget memory = pool.createBudget()) {
                CacheResult result = views.refreshView(
                        new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.LOAD_ROWS, null), memory);
                outcomes.add(result.getOutcome());
                return result.hasOutput() ? result.batches() : tables.scanTable(cut, fragment);
            }
        });
        return outcomes.getLast();
    }
}
