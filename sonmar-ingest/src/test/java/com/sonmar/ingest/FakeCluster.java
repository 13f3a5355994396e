package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.execution.InMemoryFragmentRunner;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.StagedPart;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An in-memory log whose commits a test can intercept, with the catalog, cuts and queries that a gateway needs. */
public final class FakeCluster implements CutResolver, QueryRunner {
    public static final int SHARD_COUNT = 4;

    public final InMemoryLogClient log = new InMemoryLogClient(SHARD_COUNT);
    /** The calls of {@link #client}, by method name. */
    public final Multiset<String> calls = ConcurrentHashMultiset.create();

    public volatile Function<CommitRequest, CompletableFuture<CommitResult>> commitHandler = log::commit;
    public volatile Function<LogPart, CompletableFuture<StagedPart>> stageHandler = log::stagePart;
    public volatile boolean oldCutsExpired;

    /** The log, with the handlers in place of its methods. */
    public final LogClient client = Reflection.newProxy(LogClient.class, (_, method, arguments) -> {
        calls.add(method.getName());
        return switch (method.getName()) {
            case "commit" -> commitHandler.apply((CommitRequest) arguments[0]);
            case "stageParts" ->
                ((List<?>) arguments[0])
                        .stream()
                                .map(part -> stageHandler.apply((LogPart) part))
                                .toList();
            default -> method.invoke(log, arguments);
        };
    });

    private final AtomicLong clock = new AtomicLong();
    private final List<Catalog> catalogs = new CopyOnWriteArrayList<>(List.of(Catalog.EMPTY));
    private volatile Catalog adoptedCatalog = Catalog.EMPTY;

    private record FakePin(Cut cut, Catalog catalog) implements PinnedCut {
        @Override
        public Cut getCut() {
            return cut;
        }

        @Override
        public Catalog getCatalog() {
            return catalog;
        }

        @Override
        public void close() {}
    }

    /** Replaces the tables as another gateway's DDL does: this gateway's catalog is stale until its next cut. */
    public void setTables(TableDefinition... tables) {
        long version = getNextVersion();
        catalogs.add(new Catalog(
                version,
                version,
                Stream.of(tables).map(FakeCluster::createEntry).toList()));
        log.writeBarrier(version).join();
    }

    public static TableEntry createEntry(TableDefinition table) {
        return new TableEntry(table, List.of(), null, false);
    }

    public long getNextVersion() {
        return catalogs.size();
    }

    public List<DataEntry> readEntries(TableDefinition table, int shard) {
        return log.read(new ReadRequest(shard, 0, table.id(), Integer.MAX_VALUE, Duration.ZERO))
                .join()
                .entries();
    }

    /** Returns the row count of each of the table's entries. */
    public List<Long> listEntryRowCounts(TableDefinition table) {
        return IntStream.range(0, SHARD_COUNT)
                .boxed()
                .flatMap(shard -> readEntries(table, shard).stream())
                .map(DataEntry::rowCount)
                .toList();
    }

    public List<List<Object>> readRows(TableDefinition table) {
        return readRows(table, resolveFreshCut());
    }

    public List<List<Object>> runQuery(PlanNode plan, PinnedCut cut) {
        return run(plan, cut, new QueryOptions(null, "UTC", false)).readAll().stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(row -> getRow(batch, row)))
                .toList();
    }

    private List<List<Object>> readRows(TableDefinition table, PinnedCut cut) {
        long truncateVersion = cut.getCatalog()
                .findTable(table.id())
                .map(entry -> entry.definition().truncateVersion())
                .orElse(0L);
        Map<Object, List<Object>> rows = new LinkedHashMap<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            for (DataEntry entry : readEntries(table, shard)) {
                if (entry.position() < cut.getCut().positions().get(shard)) {
                    RowChanges changes = RowChanges.decode(table.withTruncateVersion(truncateVersion), entry);
                    for (int index = 0; index < changes.getRowCount(); index++) {
                        List<Object> row = getRow(changes.rows(), index);
                        Object key = table.isKeyed()
                                ? table.primaryKey().stream().map(row::get).toList()
                                : rows.size();
                        rows.put(key, changes.isDelete(index) ? null : row);
                    }
                }
            }
        }
        return rows.values().stream().filter(Objects::nonNull).toList();
    }

    private static List<Object> getRow(Batch batch, int row) {
        return batch.columns().stream().map(column -> column.getObject(row)).toList();
    }

    /** A scan must follow the definition that its table has at the cut. */
    @Override
    public BatchStream run(PlanNode plan, PinnedCut cut, QueryOptions options) {
        Map<Long, List<Batch>> batchesByTableId = new HashMap<>();
        for (TableDefinition table : Plans.listScannedTables(plan)) {
            assertThat(cut.getCatalog().getTable(table.id()).definition().hasSameLayout(table))
                    .isTrue();
            List<List<Object>> rows = readRows(table, cut);
            List<Vector> columns = new ArrayList<>();
            for (DataType type : table.getColumnTypes()) {
                VectorBuilder builder = new VectorBuilder(type, rows.size());
                rows.forEach(row -> builder.appendObject(row.get(columns.size())));
                columns.add(builder.build());
            }
            batchesByTableId.put(table.id(), rows.isEmpty() ? List.of() : List.of(new Batch(columns, rows.size())));
        }
        EvaluationContext context = new EvaluationContext(
                cut.getCut().timestampMicros(), options.timeZone(), cut.getCut().toToken());
        return new PlanExecutor(new InMemoryFragmentRunner(batchesByTableId), (_, _) -> List.of(), context, 1L << 30)
                .execute(plan);
    }

    @Override
    public PinnedCut resolveFreshCut() {
        calls.add("resolveFreshCut");
        Catalog catalog = catalogs.getLast();
        adoptedCatalog = catalog;
        return new FakePin(
                new Cut(catalog.getVersion(), log.runCutRound().join().positions(), clock.incrementAndGet()), catalog);
    }

    @Override
    public PinnedCut resolveCut(Cut cut) {
        if (oldCutsExpired) {
            throw SqlState.SNAPSHOT_TOO_OLD.toException("the cut has expired");
        }
        return new FakePin(cut, catalogs.get((int) cut.catalogVersion()));
    }

    @Override
    public Catalog getCatalog() {
        return adoptedCatalog;
    }

    @Override
    public void publish(long catalogVersion) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CommitResult commitSchemaChange(
            Function<Catalog, List<CatalogEdit>> createEdits, Function<Barrier, CommitResult> commitRecord) {
        long version = getNextVersion();
        Catalog next = catalogs.getLast().withEdits(version, version, createEdits.apply(catalogs.getLast()));
        CommitResult result = commitRecord.apply(new Barrier(version, version, new byte[0]));
        if (result instanceof CommitResult.Committed) {
            catalogs.add(next);
            adoptedCatalog = next;
        }
        return result;
    }
}
