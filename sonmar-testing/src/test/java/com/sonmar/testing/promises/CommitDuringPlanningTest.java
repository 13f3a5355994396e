package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.Coordinator;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.PinRegistry;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcClient;
import com.sonmar.union.Cut;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import com.sonmar.union.SplitReader;
import com.sonmar.union.tail.ShardTail;
import com.sonmar.union.tail.TailStore;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** F3: writes, tiering, compaction and expiry land at each step of a query, which still reads one cut. */
class CommitDuringPlanningTest {
    private static final List<String> TABLES = List.of("events", "orders");
    private static final List<Integer> COLUMNS = List.of(0, 1);
    private static final int KEY_COUNT = 30;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static InProcessDatabase database;
    private static MaintenanceClient maintenance;

    private final CallInterceptor interceptor = new CallInterceptor();
    /** The log's end positions after each call of {@link #writeRevision}. */
    private final List<List<Long>> revisionEnds = new CopyOnWriteArrayList<>();

    enum Commit {
        /** As periodic tiering commits: a gateway learns of it only from its watch. */
        WITHOUT_BARRIER,
        /** As {@code CALL sonmar.tier} commits. */
        WITH_BARRIER
    }

    @BeforeAll
    static void startDatabase(@TempDir Path directory) throws SQLException {
        database = new InProcessDatabase(
                directory,
                Map.of(
                        "log.shards",
                        "2",
                        "tiering.interval",
                        "1h",
                        "cut.retention",
                        "1ms",
                        "worker.tail-retention",
                        "1ms"));
        maintenance = new MaintenanceClient(database.node.rpcClient(), database.node.metadata());
    }

    @AfterAll
    static void stopDatabase() throws SQLException {
        database.close();
    }

    @BeforeEach
    void createTables() {
        database.execute("CREATE TABLE events (id bigint, revision bigint) WITH (buckets = 8, bucket_key = 'id')");
        database.execute("CREATE TABLE orders (id bigint PRIMARY KEY, revision bigint) WITH (buckets = 8)");
        writeAndCommit(Commit.WITH_BARRIER);
    }

    @AfterEach
    void dropTables() {
        database.execute("DROP TABLE events, orders");
    }

    @ParameterizedTest
    @EnumSource
    void gatewayReadsOneCut(Commit commit) {
        Set<String> remainingSteps = new TreeSet<>(List.of(
                "before acquire",
                "after acquire",
                "before runCutRound",
                "after runCutRound",
                "after resolveFreshCut",
                "before call",
                "after call"));
        try (Coordinator coordinator = startCoordinator(database.node.metadata().getCatalogStore())) {
            for (int stepIndex = 0; ; stepIndex++) {
                AtomicInteger remainingStepCount = new AtomicInteger(stepIndex);
                Optional<String> step =
                        commitDuringQuery(coordinator, commit, _ -> remainingStepCount.getAndDecrement() == 0);
                if (step.isEmpty()) {
                    break;
                }
                remainingSteps.remove(step.get());
            }
            // A query's calls are concurrent, so the order of their steps varies, and every index may miss a step.
            remainingSteps.forEach(step -> assertThat(commitDuringQuery(coordinator, commit, step::equals))
                    .contains(step));
        }
    }

    @Test
    void workerReadsOneCutWhileItsTailGrowsAndIsTrimmed(@TempDir Path spillDirectory) {
        SpillableMemory memory = new SpillableMemory(1 << 26, spillDirectory);
        TailStore tails = new TailStore(database.log, database.archive, memory);
        ArchiveReader archiveReader = new ArchiveReader(database.archive.getStore(), 0);
        ColumnCache cache = new ColumnCache(archiveReader, Settings.DEFAULTS, spillDirectory);
        SplitReader reader =
                new SplitReader(tails, archiveReader, cache, new KeyLocator(archiveReader, memory, Settings.DEFAULTS));
        Set<String> steps = new HashSet<>();
        try (cache;
                Coordinator coordinator =
                        startCoordinator(database.node.metadata().getCatalogStore())) {
            for (int stepIndex = 0; ; stepIndex++) {
                writeRevision();
                try (PinnedCut cut = coordinator.getCutResolver().resolveFreshCut()) {
                    TableEntry table = cut.getCatalog().getTable("orders");
                    AtomicInteger remainingStepCount = new AtomicInteger(stepIndex);
                    interceptor.setAction(
                            _ -> remainingStepCount.getAndDecrement() == 0, () -> commitAndTrimTails(tails, table));
                    assertThat(readSplits(reader, table, cut.getCut()))
                            .containsExactlyInAnyOrderElementsOf(computeRows("orders", countRevisions(cut.getCut())));
                }
                Optional<String> step = interceptor.removeAction();
                if (step.isEmpty()) {
                    break;
                }
                steps.add(step.get());
            }
        }
        assertThat(steps)
                .containsExactlyInAnyOrder(
                        "before planSplits",
                        "before open Tail",
                        "after open Tail",
                        "before open File",
                        "after open File");
    }

    @Test
    void staleGatewayDiscardsItsRoundWhenItFetchesTheCatalog() {
        try (Coordinator stale = startCoordinator(createStoreWithoutWatch())) {
            waitForAdoption(stale.getCutResolver());
            writeAndCommit(Commit.WITH_BARRIER);
            // The round shows the newer barrier, and the catalog that the gateway then fetches is past the round.
            interceptor.setAction("before readLatest"::equals, () -> writeAndCommit(Commit.WITHOUT_BARRIER));
            try (PinnedCut cut = stale.getCutResolver().resolveFreshCut()) {
                assertThat(interceptor.removeAction()).isPresent();
                assertThat(countRevisions(cut.getCut())).isEqualTo(revisionEnds.size());
                checkQuery(stale, cut);
            }
        }
    }

    @Test
    void contentThatOneGatewayHasReadIsVisibleOnEveryGateway() {
        CatalogStore store = database.node.metadata().getCatalogStore();
        try (Coordinator current = startCoordinator(store);
                Coordinator stale = startCoordinator(createStoreWithoutWatch())) {
            waitForAdoption(stale.getCutResolver());
            // An import that crashes after its commit leaves a content version without a barrier.
            long contentVersion = store.addContentVersion().getContentVersion();
            waitForAdoption(current.getCutResolver());
            assertThat(database.log.runCutRound().join().barrierVersion()).isLessThan(contentVersion);
            assertThat(stale.getCutResolver().getCatalog().getContentVersion()).isLessThan(contentVersion);

            for (Coordinator coordinator : List.of(current, stale)) {
                try (PinnedCut cut = coordinator.getCutResolver().resolveFreshCut()) {
                    assertThat(cut.getCatalog().getContentVersion()).isEqualTo(contentVersion);
                }
            }
        }
    }

    /** Checks a query during which a commit lands at the first step that {@code isChosen} accepts, and returns that step. */
    private Optional<String> commitDuringQuery(Coordinator coordinator, Commit commit, Predicate<String> isChosen) {
        CutResolver cuts = coordinator.getCutResolver();
        writeRevision();
        waitForAdoption(cuts);
        int firstRevisionCount = revisionEnds.size();
        interceptor.setAction(isChosen, () -> {
            writeAndCommit(commit);
            if (!Thread.holdsLock(cuts)) {
                waitForAdoption(cuts);
            }
        });
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            interceptor.passStep("after resolveFreshCut");
            assertThat(countRevisions(cut.getCut())).isGreaterThanOrEqualTo(firstRevisionCount);
            checkQuery(coordinator, cut);
        }
        return interceptor.removeAction();
    }

    /** Each revision skips a third of the keys, so that the newest versions are in both tiers. */
    private void writeRevision() {
        int revision = revisionEnds.size();
        for (String table : TABLES) {
            database.execute("INSERT INTO %s SELECT id, %d FROM generate_series(1, %d) AS id WHERE id %% 3 <> %d"
                    .formatted(table, revision, KEY_COUNT, revision % 3));
        }
        revisionEnds.add(database.readEndPositions());
    }

    private static List<List<Long>> computeRows(String table, int revisionCount) {
        List<List<Long>> rows = new ArrayList<>();
        Set<Long> newerKeys = new HashSet<>();
        for (long revision = revisionCount - 1; revision >= 0; revision--) {
            for (long id = 1; id <= KEY_COUNT; id++) {
                if (id % 3 != revision % 3 && (newerKeys.add(id) || table.equals("events"))) {
                    rows.add(List.of(id, revision));
                }
            }
        }
        return rows;
    }

    private int countRevisions(Cut cut) {
        return (int) revisionEnds.stream()
                .filter(ends -> ends.getFirst() <= cut.positions().getFirst())
                .count();
    }

    private void writeAndCommit(Commit commit) {
        writeRevision();
        for (String table : TABLES) {
            TableEntry before = database.readHead(table);
            maintenance.tier(before.definition().id(), revisionEnds.getLast());
            maintenance.compact(before.definition().id());
            maintenance.expire(before.definition().id());
            assertThat(database.readHead(table).archive()).isNotEqualTo(before.archive());
        }
        if (commit == Commit.WITH_BARRIER) {
            database.execute("CALL sonmar.tier('orders')");
        }
    }

    /** Does what a worker's tail follower does after a commit. */
    private void commitAndTrimTails(TailStore tails, TableEntry oldEntry) {
        writeAndCommit(Commit.WITH_BARRIER);
        List<Long> oldPositions = database.archive.loadCoverage(oldEntry).positions();
        List<Long> newPositions =
                database.archive.loadCoverage(database.readHead("orders")).positions();
        for (int shard = 0; shard < newPositions.size(); shard++) {
            ShardTail tail = tails.getTail(oldEntry, shard, oldPositions.get(shard));
            tail.readUpTo(newPositions.get(shard));
            tail.trim(newPositions.get(shard));
            assertThat(tail.getView().getStartPosition()).isGreaterThan(oldPositions.get(shard));
        }
    }

    private List<List<Long>> readSplits(SplitReader reader, TableEntry table, Cut cut) {
        interceptor.passStep("before planSplits");
        List<Split> splits = SplitPlanner.planSplits(
                table.definition(),
                database.archive.loadSnapshot(table),
                database.archive.loadCoverage(table),
                cut.positions(),
                ScanBounds.ALL);
        List<Batch> batches = new ArrayList<>();
        for (Split split : splits) {
            interceptor.passStep("before open " + split.getClass().getSimpleName());
            SplitReader.OpenSplit opened = reader.open(table, split, ScanBounds.ALL);
            interceptor.passStep("after open " + split.getClass().getSimpleName());
            assertThat(opened.receipt()).isEqualTo(split.getExpectedReceipt());
            opened.runs().forEach(run -> run.readRows(COLUMNS, batches::add));
        }
        return toRows(batches);
    }

    /** Scans both tables in one plan, so that a commit between the scans would show as two different revisions. */
    private void checkQuery(Coordinator coordinator, PinnedCut cut) {
        PlanNode plan = new PlanNode.UnionAll(TABLES.stream()
                .<PlanNode>map(table ->
                        new PlanNode.Scan(cut.getCatalog().getTable(table).definition(), COLUMNS))
                .toList());
        List<List<Long>> rows = toRows(coordinator
                .getQueryRunner()
                .run(plan, cut, new QueryOptions("analyst", "UTC", true))
                .readAll());
        int revisionCount = countRevisions(cut.getCut());
        assertThat(rows)
                .containsExactlyInAnyOrderElementsOf(TABLES.stream()
                        .flatMap(table -> computeRows(table, revisionCount).stream())
                        .toList());
    }

    private static List<List<Long>> toRows(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount())
                        .mapToObj(row -> batch.columns().stream()
                                .map(column -> (Long) column.getObject(row))
                                .toList()))
                .toList();
    }

    private static void waitForAdoption(CutResolver cuts) {
        long version = database.node.metadata().getCatalogStore().readLatest().getVersion();
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> cuts.getCatalog().getVersion() >= version);
    }

    /** Returns a store whose change notifications never arrive, and whose cache therefore stays at the current version. */
    private static CatalogStore createStoreWithoutWatch() {
        CatalogStore store = database.node.metadata().getCatalogStore();
        Catalog current = store.readLatest();
        return Reflection.newProxy(CatalogStore.class, (_, method, arguments) -> switch (method.getName()) {
            case "addListener" -> (Subscription) () -> {};
            case "getCached" -> current;
            default -> method.invoke(store, arguments);
        });
    }

    private Coordinator startCoordinator(CatalogStore store) {
        MetadataClient metadata = database.node.metadata();
        MetadataClient intercepted =
                Reflection.newProxy(MetadataClient.class, (_, method, arguments) -> switch (method.getName()) {
                    case "getCatalogStore" -> interceptor.wrap(CatalogStore.class, store);
                    case "getPinRegistry" -> interceptor.wrap(PinRegistry.class, metadata.getPinRegistry());
                    default -> method.invoke(metadata, arguments);
                });
        return Coordinator.start(
                intercepted,
                interceptor.wrap(RpcClient.class, database.node.rpcClient()),
                interceptor.wrap(LogClient.class, database.log),
                database.archive,
                new MemoryPool(1L << 28, 1L << 28, null),
                database.node.settings());
    }
}
