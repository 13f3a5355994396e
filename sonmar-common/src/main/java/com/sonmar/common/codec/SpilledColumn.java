package com.sonmar.common.codec;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.memory.SpillableBytes;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** A {@link StoredColumn} in a spill file. Its bytes are not read until a row is decoded. */
final class SpilledColumn implements EncodedColumn {
    private final SpillableBytes bytes;
    private final int start;
    private final int end;
    private final int rowCount;
    private final LongSummary summary;

    /** Readers hold the columns of many blocks at once, whose bytes need not fit the heap. */
    private @Nullable WeakReference<StoredColumn> loaded;

    SpilledColumn(SpillableBytes bytes, int start, int end, int rowCount, LongSummary summary) {
        this.bytes = bytes;
        this.start = start;
        this.end = end;
        this.rowCount = rowCount;
        this.summary = summary;
    }

    @Override
    public Vector decodeRows(int @Nullable [] rows, int count, ArrayPool pool) {
        StoredColumn column = loaded == null ? null : loaded.get();
        if (column == null) {
            column = new StoredColumn(bytes.readRange(start, end), 0, rowCount, summary);
            loaded = new WeakReference<>(column);
        }
        return column.decodeRows(rows, count, pool);
    }

    @Override
    public boolean isWithin(long low, long high) {
        return summary.isWithin(low, high);
    }
}
