package com.sonmar.incremental;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.segment.PartitionPeers;
import com.sonmar.incremental.segment.RowScheduler;
import com.sonmar.incremental.segment.StoreContext;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLeases;
import com.sonmar.objectstore.FaultInjector;
import com.sonmar.objectstore.ObjectStoreHandler;
import com.sonmar.sql.Planner;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.union.ChangeReader;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import com.sonmar.union.SplitReader;
import com.sonmar.union.tail.SharedLogReader;
import com.sonmar.union.tail.TailStore;
import com.sonmar.union.tail.TailView;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The append-only table {@code events} and the keyed tables {@code orders} and {@code stores}, on an in-memory log.
 * Each has the columns {@code id, t, store, channel, amount}.
 */
public final class TableFixture implements AutoCloseable {
    public static final long SECOND = 1_000_000;

    /** Just before a midnight. */
    public static final long NOW = Instant.parse("2027-01-05T23:58:50Z").getEpochSecond() * SECOND;

    private static final int SHARD_COUNT = 3;
    private static final long MEMORY_LIMIT_BYTES = 1L << 28;
    private static final List<String> CHANNELS = List.of("web", "app", "store", "phone", "mail");

    private final InMemoryLogClient log = new InMemoryLogClient(SHARD_COUNT);
    private final SharedLogReader sharedLog = new SharedLogReader(log);
    private final HttpServer objectServer;
    private final Archive archive;
    private final TailStore tails;
    private final ColumnCache columnCache;
    private final StoreContext context;
    private volatile Catalog catalog = Catalog.EMPTY;
    private volatile Consumer<String> requestListener = _ -> {};

    private volatile List<Function<PartitionPeers.Request, PartitionPeers.Reply>> peers = List.of();

    public TableFixture(Path directory, long offHeapBytes) throws IOException {
        objectServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        objectServer
                .createContext(
                        "/",
                        new ObjectStoreHandler(
                                Files.createDirectory(directory.resolve("objects")),
                                new FaultInjector(Settings.DEFAULTS, new Random(1))))
                .getFilters()
                .add(Filter.beforeHandler(
                        "listener",
                        exchange ->
                                requestListener.accept(exchange.getRequestURI().getPath())));
        objectServer.setExecutor(Thread::startVirtualThread);
        objectServer.start();
        archive = new Archive(new ObjectStore(new Settings(Map.of(
                "object-store.endpoints",
                "http://127.0.0.1:" + objectServer.getAddress().getPort()))));
        SpillableMemory memory = new SpillableMemory(offHeapBytes, directory);
        ArchiveReader reader = new ArchiveReader(archive.getStore(), 16 << 20);
        KeyLocator locator = new KeyLocator(reader, memory, Settings.DEFAULTS);
        tails = new TailStore(sharedLog, archive, memory);
        columnCache = new ColumnCache(reader, Settings.DEFAULTS, directory);
        context = new StoreContext(
                new TableSnapshots(archive, () -> catalog),
                new SplitReader(tails, reader, columnCache, locator),
                new ChangeReader(archive, tails, reader, columnCache, locator),
                memory,
                new RowScheduler(),
                () -> peers,
                0,
                offHeapBytes);
        List<TableEntry> entries = new ArrayList<>();
        for (String definition : List.of(
                "events (id bigint, %s) WITH (bucket_key = 'id', time_column = 't')",
                "orders (id bigint PRIMARY KEY, %s) WITH (time_column = 't')", "stores (id bigint PRIMARY KEY, %s)")) {
            String sql = "CREATE TABLE "
                    + definition.formatted("t timestamptz, store integer, channel text, amount numeric(12,2)");
            TableDefinition table = ((BoundStatement.CreateTable) planStatement(sql)).table();
            entries.add(new TableEntry(
                    new TableDefinition(
                            entries.size() + 1L,
                            table.name(),
                            table.columns(),
                            table.primaryKey(),
                            12,
                            table.bucketKey(),
                            table.timeColumn()),
                    getPositions().toList(),
                    null,
                    false));
        }
        catalog = new Catalog(1, 1, entries);
    }

    /** Serves the tails from long polls from now on, as a worker does. */
    public void pollShards() {
        sharedLog.setOwnedShards(IntStream.range(0, SHARD_COUNT).boxed().collect(Collectors.toSet()));
    }

    /** Waits until the polls have received all entries. The last one of each shard must be newer than its first poll. */
    public void waitUntilPolled() {
        long unusedTableId = -1;
        long[] ends = getPositions().values();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> IntStream.range(0, SHARD_COUNT)
                        .allMatch(shard -> sharedLog.findTableEnd(unusedTableId, shard, 0, ends[shard]) < ends[shard]));
    }

    /** Returns a row whose other values are random. */
    public static List<Object> drawRow(Random random, long id, Long timeMicros) {
        return Arrays.asList(
                id,
                timeMicros,
                random.nextInt(30) == 0 ? null : random.nextLong(9),
                random.nextInt(30) == 0 ? null : ByteString.ofUtf8(CHANNELS.get(random.nextInt(CHANNELS.size()))),
                random.nextInt(10) == 0 ? null : random.nextLong(10_000));
    }

    public StoreContext getContext() {
        return context;
    }

    public Positions getPositions() {
        return Positions.of(log.runCutRound().join().positions());
    }

    public TableCut getCut(String table) {
        return TableCut.create(archive, catalog.getTable(table), catalog.getVersion(), getPositions());
    }

    /** {@code listener} receives the path of each request to the object store, which waits until it returns. */
    public void setRequestListener(Consumer<String> listener) {
        requestListener = listener;
    }

    public void setPeer(Function<PartitionPeers.Request, PartitionPeers.Reply> peer) {
        peers = List.of(peer);
    }

    public void alterColumns(String tableName, Consumer<List<Column>> change) {
        TableEntry entry = catalog.getTable(tableName);
        List<Column> columns = new ArrayList<>(entry.definition().columns());
        change.accept(columns);
        catalog = replaceEntry(
                entry,
                new TableEntry(
                        entry.definition().withColumns(columns), entry.startPositions(), entry.archive(), false));
    }

    /** Appends boxed rows. Those whose index {@code isDelete} accepts delete their key. */
    public void appendRows(String tableName, List<List<Object>> rows, IntPredicate isDelete) {
        TableDefinition table = catalog.getTable(tableName).definition();
        Batch batch = buildBatch(table.getColumnTypes(), rows);
        boolean[] deletes = new boolean[rows.size()];
        IntStream.range(0, deletes.length).forEach(row -> deletes[row] = isDelete.test(row));
        RowChanges changes = new RowChanges(batch, BucketRouter.getBuckets(table, batch), deletes);
        IntStream.range(0, SHARD_COUNT).forEach(shard -> {
            int[] shardRows = IntStream.range(0, rows.size())
                    .filter(row -> BucketRouter.getShard(changes.buckets()[row], SHARD_COUNT) == shard)
                    .toArray();
            byte[] payload = changes.select(shardRows, shardRows.length).encode(table);
            log.commitParts(1, new LogPart(shard, table.id(), shardRows.length, payload));
        });
    }

    /** Commits a snapshot of {@code events} that has {@code rows} in place of its first offsets, before any append. */
    public void archiveEvents(List<List<Object>> rows) {
        TableEntry entry = catalog.getTable("events");
        long[] endOffsets = new long[entry.definition().bucketCount()];
        endOffsets[0] = rows.size();
        commitEvents(
                rows,
                files -> new SnapshotChange.Tiering(
                        archive.loadCoverage(entry),
                        new LogCoverage(entry.startPositions(), endOffsets),
                        files,
                        Map.of()));
    }

    /** Commits a snapshot of {@code events} that has {@code rows} in place of the files that overlap {@code removedTimes}. */
    public void replaceEvents(TimeRanges removedTimes, List<List<Object>> rows) {
        List<ArchiveFile> removed = ArchivedTimes.planFiles(
                        archive.loadSnapshot(catalog.getTable("events")), removedTimes)
                .files();
        commitEvents(rows, files -> new SnapshotChange.Import(List.of(), files, Set.of(), removed));
    }

    /** Commits the first snapshot of {@code orders}, whose changes so far are inserts of different keys. Returns its files. */
    public List<ArchiveFile> archiveOrders() {
        return archiveTail("orders");
    }

    /** Like {@link #archiveOrders}, for any table and any later snapshot. */
    public List<ArchiveFile> archiveTail(String tableName) {
        TableCut cut = getCut(tableName);
        TableDefinition table = cut.getDefinition();
        List<Integer> columns = IntStream.concat(
                        IntStream.range(0, table.columns().size()),
                        Stream.of(HiddenColumn.values()).mapToInt(HiddenColumn::getIndex))
                .boxed()
                .toList();
        LogCoverage coverage = archive.loadCoverage(cut.entry());
        long[] endOffsets = coverage.offsets().clone();
        List<WrittenFile> files = new ArrayList<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            TailView tail = tails.getView(
                    cut.entry(),
                    new LogRange(
                            shard,
                            coverage.positions().get(shard),
                            cut.positions().values()[shard]));
            tail.advanceOffsets(endOffsets);
            List<Batch> batches = new ArrayList<>();
            tail.getRuns(ScanBounds.ALL).forEach(run -> run.readRows(columns, batches::add));
            Batch rows =
                    Batch.concatenate(columns.stream().map(table::getColumnType).toList(), batches);
            long[] times = ((LongVector) rows.getColumn(1)).values();
            for (List<Integer> dayRows : IntStream.range(0, rows.rowCount())
                    .boxed()
                    .collect(Collectors.groupingBy(row -> times[row] / (86_400 * SECOND)))
                    .values()) {
                DataFileWriter writer = new DataFileWriter(
                        archive.getStore(),
                        getLocations(table),
                        table,
                        table.isKeyed() ? shard : ArchiveFile.ANY_SHARD,
                        1 << 26);
                writer.appendRows(rows.select(Ints.toArray(dayRows), dayRows.size()));
                files.addAll(writer.finishFiles());
            }
        }
        commitChange(
                cut.entry(),
                new SnapshotChange.Tiering(
                        coverage, new LogCoverage(cut.positions().toList(), endOffsets), files, Map.of()));
        return archive.loadSnapshot(catalog.getTable(tableName)).planFiles(ScanBounds.ALL);
    }

    private void commitEvents(List<List<Object>> rows, Function<List<WrittenFile>, SnapshotChange> change) {
        TableEntry entry = catalog.getTable("events");
        TableDefinition table = entry.definition();
        List<Vector> columns =
                new ArrayList<>(buildBatch(table.getColumnTypes(), rows).columns());
        Vector offsets = LongVector.of(LongStream.range(0, rows.size()).toArray());
        // In bucket 0, a row's identity is its offset.
        columns.addAll(List.of(LongVector.of(new long[rows.size()]), offsets, offsets));
        DataFileWriter writer =
                new DataFileWriter(archive.getStore(), getLocations(table), table, ArchiveFile.ANY_SHARD, 1 << 26);
        writer.appendRows(new Batch(columns, rows.size()));
        commitChange(entry, change.apply(writer.finishFiles()));
    }

    private ObjectLocations getLocations(TableDefinition table) {
        return new ObjectLocations(
                ObjectLocations.getTableLocation(archive.getStore(), "cluster", table.id()), "lease");
    }

    private void commitChange(TableEntry entry, SnapshotChange change) {
        CatalogStore catalogStore = Reflection.newProxy(
                CatalogStore.class,
                (_, _, arguments) -> new CommitOutcome.Committed(
                        replaceEntry(entry, entry.withArchive((ArchivePointer) arguments[3]))));
        TaskLeases leases = Reflection.newProxy(TaskLeases.class, (_, _, _) -> Optional.empty());
        catalog = new ArchiveCommitter(archive, catalogStore, leases, null, getLocations(entry.definition()))
                .commitChange(entry, change);
    }

    private Catalog replaceEntry(TableEntry entry, TableEntry replacement) {
        return new Catalog(
                catalog.getVersion() + 1,
                catalog.getContentVersion(),
                catalog.getTables().stream()
                        .map(each -> each.equals(entry) ? replacement : each)
                        .toList());
    }

    /** Runs {@code fragment} through the union read, without any cache. */
    public List<Batch> scanTable(TableCut cut, Fragment fragment) {
        FragmentExecutor executor = new FragmentExecutor(fragment, MEMORY_LIMIT_BYTES);
        Consumer<Batch> sink = executor.createSink();
        for (Split split :
                SplitPlanner.planSplits(archive, cut.entry(), cut.positions().toList(), ScanBounds.ALL)) {
            context.splits()
                    .open(cut.entry(), split, ScanBounds.ALL)
                    .runs()
                    .forEach(run -> run.readRows(fragment.columns(), sink));
        }
        return executor.finish();
    }

    /** Asserts that {@code sql} has the same rows with {@code runner} as with {@link #scanTable}. */
    public void checkQuery(
            String sql, long nowMicros, Positions positions, BiFunction<TableCut, Fragment, List<Batch>> runner) {
        assertThat(runQuery(sql, nowMicros, positions, runner))
                .as("%s at time %d and positions %s", sql, nowMicros, positions)
                .isEqualTo(runQuery(sql, nowMicros, positions, this::scanTable));
    }

    /** Returns the plan of the last fragment of {@code sql}. */
    public ViewPlan planView(String sql, long nowMicros) {
        List<Fragment> fragments = new ArrayList<>();
        runQuery(sql, nowMicros, getPositions(), (cut, fragment) -> {
            fragments.add(fragment);
            return scanTable(cut, fragment);
        });
        return ViewPlan.create(fragments.getLast()).orElseThrow();
    }

    @Override
    public void close() {
        sharedLog.close();
        context.scheduler().close();
        columnCache.close();
        archive.getStore().close();
        objectServer.stop(0);
    }

    FragmentCache createCache(CachePeers peers, Settings settings) {
        return new FragmentCache(context, log, tails, peers, this::scanTable, settings);
    }

    private static Batch buildBatch(List<DataType> types, List<List<Object>> rows) {
        List<Vector> columns = new ArrayList<>();
        for (DataType type : types) {
            VectorBuilder builder = new VectorBuilder(type, rows.size());
            rows.forEach(row -> builder.appendObject(row.get(columns.size())));
            columns.add(builder.build());
        }
        return new Batch(columns, rows.size());
    }

    private BoundStatement planStatement(String sql) {
        return new Planner()
                .plan(
                        SqlParser.parse(sql).getFirst(),
                        name -> catalog.findTable(name).map(TableEntry::definition),
                        List.of());
    }

    private List<List<Object>> runQuery(
            String sql, long nowMicros, Positions positions, BiFunction<TableCut, Fragment, List<Batch>> runner) {
        return runPlan(planQuery(sql), nowMicros, new FragmentRunner() {
            @Override
            public BatchStream run(Fragment fragment) {
                return BatchStream.of(
                        runner.apply(getCut(fragment.table().name()).withPositions(positions), fragment));
            }

            @Override
            public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
                return getEstimatedRowCount(table);
            }
        });
    }

    static long getEstimatedRowCount(TableDefinition table) {
        return table.name().equals("stores") ? 10 : 1_000_000;
    }

    PlanNode planQuery(String sql) {
        return ((BoundStatement.Query) planStatement(sql)).plan();
    }

    static List<List<Object>> runPlan(PlanNode plan, long nowMicros, FragmentRunner fragments) {
        return new PlanExecutor(
                        fragments,
                        (_, _) -> List.of(),
                        new EvaluationContext(nowMicros, "UTC", "cut"),
                        MEMORY_LIMIT_BYTES)
                .execute(plan).readAll().stream()
                        .flatMap(batch -> IntStream.range(0, batch.rowCount())
                                .mapToObj(row -> batch.columns().stream()
                                        .map(column -> column.getObject(row))
                                        .toList()))
                        .toList();
    }
}
