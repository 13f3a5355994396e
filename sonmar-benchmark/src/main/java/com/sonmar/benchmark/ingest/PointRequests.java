package com.sonmar.benchmark.ingest;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.common.error.SqlState;
import java.util.SplittableRandom;

/** Statements on one order each: an increment of a random order's quantity, or the deletion of the next order. */
public final class PointRequests implements IngestRequests {
    private static final int LOAD_REQUEST_ROW_COUNT = 100_000;

    private final SonmarIngestTarget target;
    private final IngestMode mode;
    private final int keyCount;
    private final long seed;
    private final String aggregate;
    private final long initialTotal;

    /** Loads {@code keyCount} orders. */
    public PointRequests(SonmarIngestTarget target, IngestMode mode, int keyCount, long seed) {
        this.target = target;
        this.mode = mode;
        this.keyCount = keyCount;
        this.seed = seed;
        for (long start = 0; start < keyCount; start += LOAD_REQUEST_ROW_COUNT) {
            Rows rows = new Rows(Table.ORDERS, LOAD_REQUEST_ROW_COUNT);
            long now = Micros.readClock();
            for (long index = start; index < Math.min(keyCount, start + LOAD_REQUEST_ROW_COUNT); index++) {
                Retail.appendOrder(rows, seed, RowRequests.toKey(index), 0, now);
            }
            target.prepareWrite(rows, "load-" + start).run();
        }
        target.tierUnlessPaused();
        aggregate = mode == IngestMode.UPDATE ? "sum(quantity)" : "count(*)";
        initialTotal = target.readAggregate(aggregate);
    }

    @Override
    public Runnable prepareRequest(long request) {
        if (mode == IngestMode.DELETE && request >= keyCount) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("all %d keys are deleted; raise --keys", keyCount);
        }
        String sql = mode == IngestMode.UPDATE
                ? "UPDATE orders SET quantity = quantity + 1 WHERE order_id = ?"
                : "DELETE FROM orders WHERE order_id = ?";
        long keyIndex = mode == IngestMode.UPDATE ? new SplittableRandom(seed + request).nextInt(keyCount) : request;
        return () -> target.runPrepared(sql, RowRequests.toKey(keyIndex));
    }

    @Override
    public Total readTotal(long acknowledgedRowCount) {
        return new Total(
                aggregate,
                target.readAggregate(aggregate),
                initialTotal + (mode == IngestMode.UPDATE ? acknowledgedRowCount : -acknowledgedRowCount));
    }
}
