package com.sonmar.benchmark.ingest;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;

/** Appends events, or upserts orders, with keys all over the range of bigint. */
public final class RowRequests implements IngestRequests {
    /** An odd multiplier, which maps consecutive numbers to distinct keys. */
    private static final long KEY_MULTIPLIER = 0xd1342543de82ef95L;

    private final IngestTarget target;
    private final Table table;
    private final int rowsPerRequest;
    private final int keyCount;
    private final long seed;
    private final BitSet writtenKeys = new BitSet();

    /** Upserts choose among {@code keyCount} keys. */
    public RowRequests(IngestTarget target, Table table, int rowsPerRequest, int keyCount, long seed) {
        this.target = target;
        this.table = table;
        this.rowsPerRequest = rowsPerRequest;
        this.keyCount = keyCount;
        this.seed = seed;
    }

    static long toKey(long keyIndex) {
        return keyIndex * KEY_MULTIPLIER;
    }

    @Override
    public Runnable prepareRequest(long request) {
        return target.prepareWrite(generateRows(request), "request-" + request);
    }

    @Override
    public Total readTotal(long acknowledgedRowCount) {
        return new Total(
                "count(*)",
                target.countRows(),
                table == Table.EVENTS ? acknowledgedRowCount : writtenKeys.cardinality());
    }

    private Rows generateRows(long request) {
        Rows rows = new Rows(table, rowsPerRequest);
        long now = Micros.readClock();
        if (table == Table.EVENTS) {
            for (int row = 0; row < rowsPerRequest; row++) {
                Retail.appendEvent(rows, seed, toKey(request * rowsPerRequest + row), now + row);
            }
            return rows;
        }
        int[] keyIndexes = new SplittableRandom(seed + request)
                .ints(rowsPerRequest, 0, keyCount)
                .toArray();
        for (int keyIndex : keyIndexes) {
            Retail.appendOrder(rows, seed, toKey(keyIndex), request, now);
        }
        synchronized (writtenKeys) {
            Arrays.stream(keyIndexes).forEach(writtenKeys::set);
        }
        return rows;
    }
}
