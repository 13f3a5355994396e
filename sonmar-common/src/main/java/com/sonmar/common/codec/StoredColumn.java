package com.sonmar.common.codec;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableBytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A column that {@link VectorCodec} has written. Its bytes are not read until a row is decoded. */
public final class StoredColumn implements EncodedColumn {
    private final ByteBuffer bytes;
    private final int offset;
    private final int rowCount;
    private final LongSummary summary;
    private @Nullable EncodedColumn opened;

    /** {@code bytes} may be shared between threads: its position is neither read nor changed. */
    public StoredColumn(ByteBuffer bytes, int offset, int rowCount, LongSummary summary) {
        this.bytes = bytes;
        this.offset = offset;
        this.rowCount = rowCount;
        this.summary = summary;
    }

    /** Returns the column from {@code start} to {@code end} of {@code bytes}. */
    public static EncodedColumn openRange(SpillableBytes bytes, int start, int end, int rowCount, LongSummary summary) {
        return bytes.findResidentBytes() instanceof ByteBuffer resident
                ? new StoredColumn(resident, start, rowCount, summary)
                : new SpilledColumn(bytes, start, end, rowCount, summary);
    }

    @Override
    public Vector decodeRows(int @Nullable [] rows, int count, ArrayPool pool) {
        if (opened == null) {
            opened = VectorCodec.openColumn(
                    bytes.slice(offset, bytes.limit() - offset).order(ByteOrder.LITTLE_ENDIAN), rowCount);
        }
        return opened.decodeRows(count == rowCount ? null : rows, count, pool);
    }

    @Override
    public boolean tryAppendRows(int[] rows, int count, VectorBuilder output) {
        return bytes.order() == ByteOrder.LITTLE_ENDIAN
                && ScatteredRows.tryAppendRows(bytes, offset, rows, count, output);
    }

    @Override
    public boolean isWithin(long low, long high) {
        return summary.isWithin(low, high);
    }
}
