package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A segment store of {@code orders}, whose rows a test compares with scans at every cut so far. */
abstract class StoreFixture {
    static final int STORE_COLUMN = 2;
    static final int CHANNEL_COLUMN = 3;
    static final long OFF_HEAP_BYTES = 4 << 20;
    static final long HOUR = 3600 * SECOND;
    static final String TOTALS = "SELECT count(*), count(t), sum(amount) FROM orders";

    final Random random = new Random(1);
    final List<Positions> cuts = new ArrayList<>();
    TableFixture tables;
    SegmentStore store;
    StoreMaintenance maintenance;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, OFF_HEAP_BYTES);
        createStore();
    }

    @AfterEach
    void closeTables() {
        store.close();
        tables.close();
    }

    void createStore() {
        TableCut cut = tables.getCut("orders");
        store = new SegmentStore(
                new StoreSource(tables.getContext(), cut, cut.listShards()),
                new SegmentBudget(1 << 28, 1 << 28, _ -> 0, _ -> 0));
        maintenance = new StoreMaintenance(store);
        Fragment totals = tables.planView(TOTALS, NOW).getFragment();
        store.recordUse(new DeltaInput.Unprepared(totals), totals.columns(), TimeRanges.NULL_TIME, true);
    }

    void upsertRecentRows(int firstId, int rowCount) {
        upsertRows(firstId, rowCount, id -> id % 50 == 0 ? null : NOW - random.nextLong(HOUR));
    }

    void upsertRows(int firstId, int rowCount, IntFunction<Long> timeGenerator) {
        IntStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> TableFixture.drawRow(random, id, timeGenerator.apply(id)))
                .gather(Gatherers.windowFixed(10_000))
                .forEach(rows -> tables.appendRows("orders", rows, _ -> false));
        cuts.add(tables.getPositions());
    }

    /** A round folds the changes that the previous one read. */
    void foldAllChanges() {
        maintenance.foldChanges(tables.getPositions());
        maintenance.foldChanges(tables.getPositions());
    }

    List<Partition> listPartitions() {
        return store.getPartitions().getPartitions();
    }

    List<Segment> listSegments() {
        return listPartitions().stream()
                .flatMap(partition -> partition.segments().stream())
                .toList();
    }

    /** Returns the reads of the changes from the first cut to the last, unless some are gone. */
    Optional<List<SegmentRead>> planChangeReads(TimeRanges times) {
        List<SegmentRead> reads = new ArrayList<>();
        return store.getChanges().planReads(new ChangeWindow(times, cuts.getFirst()), cuts.getLast(), List.of(), reads)
                ? Optional.of(reads)
                : Optional.empty();
    }

    void checkAllCuts(String sql) {
        cuts.reversed().forEach(positions -> checkQuery(sql, positions));
    }

    void checkQuery(String sql, Positions positions) {
        checkQuery(sql, positions, this::computeDelta);
    }

    void checkQuery(String sql, Positions positions, Function<CacheRequest.Delta, CacheResult> evaluator) {
        tables.checkQuery(sql, NOW, positions, (cut, fragment) -> {
            if (fragment.table().name().equals("stores")) {
                return tables.scanTable(cut, fragment);
            }
            ViewPlan plan = ViewPlan.create(fragment).orElseThrow();
            CacheResult delta = evaluator.apply(createDelta(cut, plan));
            assertThat(delta.getOutcome()).isEqualTo(CacheOutcome.REFRESHED);
            RetractableTable state = plan.createAggregation().createTable();
            assertThat(state.applyDelta(delta.getAdded(), delta.getRemoved())).isTrue();
            return List.of(state.computeOriginalStates(null).orElseThrow());
        });
    }

    CacheResult computeDelta(CacheRequest.Delta delta) {
        return new DeltaEvaluator(store, new PreparedScans(0), delta, new MemoryBudget(1 << 26)).computeDelta();
    }

    static CacheRequest.Delta createNonWaitingDelta(CacheRequest.Delta delta) {
        return new CacheRequest.Delta(
                delta.cut(),
                delta.shards(),
                delta.input(),
                List.of(),
                delta.addedTimes(),
                null,
                TimeRanges.NONE,
                LoadPolicy.NON_WAITING,
                Medium.MEMORY);
    }

    static CacheRequest.Delta createDelta(TableCut cut, ViewPlan plan) {
        return new CacheRequest.Delta(
                cut,
                cut.listShards(),
                new DeltaInput.Unprepared(plan.createStateFragment()),
                List.of(),
                plan.conditions().times(),
                null,
                TimeRanges.NONE,
                LoadPolicy.WAITING,
                Medium.MEMORY);
    }
}
