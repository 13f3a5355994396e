package com.sonmar.ingest;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RequestRegistration;
import com.sonmar.log.TableListing;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/** An in-memory log whose appends a test can intercept, with the catalog, cuts and queries that a gateway needs. */
final class FakeCluster implements LogClient, CutResolver, QueryRunner {
    static final int SHARD_COUNT = 4;

    final InMemoryLogClient log = new InMemoryLogClient(SHARD_COUNT);
    volatile Function<AppendRequest, CompletableFuture<AppendResult>> appendHandler = log::append;
    final AtomicLong oldCutPinCount = new AtomicLong();
    volatile boolean oldCutsExpired;
    volatile String expiredLogKey = "";
    private final AtomicLong clock = new AtomicLong();
    private volatile Catalog latestCatalog = Catalog.EMPTY;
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
    void setTables(TableDefinition... tables) {
        long version = latestCatalog.getVersion() + 1;
        latestCatalog = new Catalog(
                version,
                version,
                Stream.of(tables)
                        .map(table -> new TableEntry(table, List.of(), null, false))
                        .toList());
        log.writeBarrier(version).join();
    }

    List<DataEntry> readEntries(TableDefinition table, int shard) {
        return log.read(new ReadRequest(shard, 0, table.id(), Integer.MAX_VALUE, Duration.ZERO))
                .join()
                .entries();
    }

    List<List<Object>> readRows(TableDefinition table) {
        return readRows(table, resolveFreshCut().getCut()).stream()
                .map(row -> row.batch().columns().stream()
                        .map(column -> column.getObject(row.row()))
                        .toList())
                .toList();
    }

    private List<RowReference> readRows(TableDefinition table, Cut cut) {
        Map<Object, RowReference> rows = new LinkedHashMap<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            long end = cut.positions().get(shard);
            readEntries(table, shard).stream()
                    .filter(entry -> entry.position() < end)
                    .forEach(entry -> {
                        RowChanges changes = RowChanges.decode(table, entry.payload());
                        for (int row = 0; row < changes.getRowCount(); row++) {
                            Object key = table.isKeyed() ? RowKey.of(table, changes.rows(), row) : rows.size();
                            rows.put(key, changes.isDelete(row) ? null : new RowReference(changes.rows(), row));
                        }
                    });
        }
        return rows.values().stream().filter(Objects::nonNull).toList();
    }

    @Override
    public BatchStream run(PlanNode plan, PinnedCut cut, QueryOptions options) {
        EvaluationContext context = new EvaluationContext(
                cut.getCut().timestampMicros(), options.timeZone(), cut.getCut().toToken());
        return BatchStream.of(List.of(evaluatePlan(plan, cut.getCut(), context)));
    }

    private Batch evaluatePlan(PlanNode plan, Cut cut, EvaluationContext context) {
        return switch (plan) {
            case PlanNode.Scan scan ->
                RowReference.gatherRows(scan.table().getColumnTypes(), readRows(scan.table(), cut))
                        .selectColumns(scan.columns());
            case PlanNode.Filter filter ->
                ExpressionCompiler.compileFilter(filter.predicate(), context)
                        .apply(evaluatePlan(filter.input(), cut, context));
            case PlanNode.Project project ->
                CutEvaluator.evaluateExpressions(
                        project.expressions(), evaluatePlan(project.input(), cut, context), context);
            case PlanNode.Values values ->
                Batch.concatenate(
                        values.types(),
                        values.rows().stream()
                                .map(row -> CutEvaluator.evaluateExpressions(row, new Batch(List.of(), 1), context))
                                .toList());
            default -> throw new UnsupportedOperationException(plan.toString());
        };
    }

    @Override
    public PinnedCut resolveFreshCut() {
        adoptedCatalog = latestCatalog;
        return new FakePin(
                new Cut(adoptedCatalog.getVersion(), log.runCutRound().join().positions(), clock.incrementAndGet()),
                adoptedCatalog);
    }

    @Override
    public PinnedCut resolveCut(Cut cut) {
        if (oldCutsExpired) {
            throw SqlState.SNAPSHOT_TOO_OLD.toException("the cut has expired");
        }
        oldCutPinCount.incrementAndGet();
        return new FakePin(cut, latestCatalog);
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
    public int getShardCount() {
        return SHARD_COUNT;
    }

    @Override
    public CompletableFuture<AppendResult> append(AppendRequest request) {
        return appendHandler.apply(request);
    }

    @Override
    public CompletableFuture<RequestRegistration> registerRequest(String key, RequestRegistration registration) {
        return log.registerRequest(toStoredKey(key), registration);
    }

    @Override
    public CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey) {
        return log.findRegistration(toStoredKey(idempotencyKey));
    }

    private String toStoredKey(String key) {
        return key.equals(expiredLogKey) ? "renewed:" + key : key;
    }

    @Override
    public CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part) {
        return log.findPartRowCount(shard, part);
    }

    @Override
    public CompletableFuture<CutRound> runCutRound() {
        return log.runCutRound();
    }

    @Override
    public CompletableFuture<Void> writeBarrier(long catalogVersion) {
        return log.writeBarrier(catalogVersion);
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest request) {
        return log.read(request);
    }

    @Override
    public CompletableFuture<TableListing> listTables(int shard, long fromPosition) {
        return log.listTables(shard, fromPosition);
    }

    @Override
    public CompletableFuture<Long> readTrimPosition(int shard) {
        return log.readTrimPosition(shard);
    }

    @Override
    public CompletableFuture<Void> trim(int shard, long position) {
        return log.trim(shard, position);
    }
}
