package com.sonmar.incremental;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.LogRange;
import com.sonmar.union.tail.ShardTail;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A table that lies wholly in an in-memory log, and is scanned without any cache. It counts its scans. */
final class LoggedTable implements TableSource {
    private final TableDefinition table;
    private final InMemoryLogClient log;
    private final List<ShardTail> tails;
    private final AtomicLong scanCount = new AtomicLong();
    private volatile boolean mayWait = true;
    private volatile CompletableFuture<Boolean> scanGate = CompletableFuture.completedFuture(true);

    LoggedTable(TableDefinition table, InMemoryLogClient log, SpillableMemory memory) {
        this.table = table;
        this.log = log;
        tails = IntStream.range(0, log.getShardCount())
                .mapToObj(shard -> new ShardTail(table, shard, 0, new long[table.bucketCount()], log, memory))
                .toList();
    }

    /** Appends boxed rows. Those that {@code isDelete} accepts delete their key. */
    void appendRows(List<List<Object>> rows, IntPredicate isDelete) {
        List<Vector> columns = new ArrayList<>();
        for (DataType type : table.getColumnTypes()) {
            VectorBuilder builder = new VectorBuilder(type, rows.size());
            rows.forEach(row -> builder.appendObject(row.get(columns.size())));
            columns.add(builder.build());
        }
        Batch batch = new Batch(columns, rows.size());
        boolean[] deletes = new boolean[rows.size()];
        IntStream.range(0, deletes.length).forEach(row -> deletes[row] = isDelete.test(row));
        RowChanges changes = new RowChanges(batch, BucketRouter.getBuckets(table, batch), deletes);
        IntStream.range(0, tails.size()).forEach(shard -> {
            int[] shardRows = IntStream.range(0, rows.size())
                    .filter(row -> BucketRouter.getShard(changes.buckets()[row], tails.size()) == shard)
                    .toArray();
            log.append(AppendRequest.of(
                            shard,
                            table.id(),
                            1,
                            changes.select(shardRows, shardRows.length).encode(table),
                            shardRows.length))
                    .join();
        });
    }

    void blockScansUntil(CompletableFuture<Boolean> gate) {
        scanGate = gate;
    }

    void forbidWaiting() {
        mayWait = false;
    }

    long getScanCount() {
        return scanCount.get();
    }

    List<Batch> scanTable(Fragment fragment, List<Long> positions) {
        FragmentExecutor executor = new FragmentExecutor(fragment, 1L << 30);
        Consumer<Batch> sink = executor.createSink();
        IntStream.range(0, tails.size()).forEach(shard -> readRows(shard, positions, fragment.columns(), sink));
        return executor.finish();
    }

    @Override
    public TableDefinition getDefinition() {
        return table;
    }

    @Override
    public String getContentId() {
        return "";
    }

    @Override
    public List<Long> getCoveredPositions() {
        return Collections.nCopies(tails.size(), 0L);
    }

    @Override
    public long getArchivedRowCount() {
        return 0;
    }

    @Override
    public List<Batch> runFragment(Fragment fragment, List<Long> positions) {
        scanCount.incrementAndGet();
        Futures.getResult(scanGate);
        return scanTable(fragment, positions);
    }

    @Override
    public void readShard(int shard, List<Long> positions, Consumer<Batch> consumer) {
        readRows(
                shard,
                positions,
                IntStream.range(0, table.columns().size()).boxed().toList(),
                consumer);
    }

    private void readRows(int shard, List<Long> positions, List<Integer> columns, Consumer<Batch> consumer) {
        tails.get(shard).readUpTo(positions.get(shard));
        tails.get(shard)
                .getView()
                .narrow(new LogRange(shard, 0, positions.get(shard)))
                .getRuns(ScanBounds.ALL)
                .forEach(run -> run.readRows(columns, consumer));
    }

    @Override
    public void runBackgroundStep(Runnable step) {
        step.run();
    }

    @Override
    public TableSource renewSnapshot() {
        return this;
    }

    @Override
    public boolean mayWait() {
        return mayWait;
    }

    @Override
    public int getRunningQueryCount() {
        return 1;
    }
}
