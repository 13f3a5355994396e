package com.sonmar.benchmark.clickhouse;

import com.sonmar.benchmark.data.Rows;
import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Collects a table's writes into one insert a second, as ClickHouse's documentation advises. Thread-safe. */
final class InsertBuffer implements AutoCloseable {
    private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);

    private final ConnectionPool pool;
    private final String table;

    private final Semaphore freeRows;
    private final BlockingQueue<Block> blocks = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("flush").daemon().factory());
    private final Future<?> flushes;

    private record Block(byte[] bytes, int rowCount) {}

    /** Writers wait while {@code maxRowCount} rows are not yet inserted, so slow inserts show as ingest lag. */
    InsertBuffer(ConnectionPool pool, String table, int maxRowCount) {
        this.pool = pool;
        this.table = table;
        freeRows = new Semaphore(maxRowCount, true);
        flushes = thread.scheduleAtFixedRate(this::flushBlocks, 0, FLUSH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Reserves space for {@code rows}, and only then encodes them, so that an interrupted write has no effect. */
    void addRows(Rows rows, NativeEncoder encoder) {
        try {
            do {
                checkFlushes();
            } while (!freeRows.tryAcquire(rows.getRowCount(), 1, TimeUnit.SECONDS));
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        blocks.add(new Block(encoder.encodeRows(rows), rows.getRowCount()));
    }

    /** Returns when all rows that were added are inserted. */
    void waitUntilFlushed() {
        Futures.getResult(thread.submit(this::flushBlocks));
        checkFlushes();
    }

    @Override
    public void close() {
        thread.close();
    }

    /** Throws the failure that ended the periodic flushes, if there is one. */
    private void checkFlushes() {
        if (flushes.isDone()) {
            Futures.getResult(flushes);
        }
    }

    private void flushBlocks() {
        List<Block> batch = new ArrayList<>();
        if (blocks.drainTo(batch) > 0) {
            pool.insertBlocks(table, batch.stream().map(Block::bytes).toList());
            freeRows.release(batch.stream().mapToInt(Block::rowCount).sum());
        }
    }
}
