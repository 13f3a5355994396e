package com.sonmar.common.codec;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes a batch: a format version, the row and column counts, then each column.  */
public final class BatchCodec {
    private static final int FORMAT_VERSION = 1;
    private static final int COMPACT_FORMAT_VERSION = 2;

    private BatchCodec() {}

    /** Equal rows give equal bytes. */
    public static byte[] encode(Batch batch) {
        return encodeColumns(batch, VectorCodec.Layout.CANONICAL);
    }

    /** Encodes a batch that is not stored durably. */
    public static byte[] encodeTransient(Batch batch) {
        return encodeColumns(batch, VectorCodec.Layout.TRANSIENT);
    }

    /** Encodes a batch in the fewest bytes. */
    public static byte[] encodeCompact(Batch batch) {
        return ByteSink.borrowSink(estimateByteCount(batch), sink -> {
            sink.putByte(COMPACT_FORMAT_VERSION);
            sink.putVarint(batch.rowCount());
            sink.putVarint(batch.columns().size());
            for (Vector column : batch.columns()) {
                CompactVectorCodec.writeColumn(column, sink);
            }
            // The padding lets the last value of any column be read with a 64-bit load.
            sink.reserve(Long.BYTES).putLong(0);
            return sink.toBytes();
        });
    }

    private static int estimateByteCount(Batch batch) {
        return Math.toIntExact(64 + batch.columns().size() * (32 + 2L * batch.rowCount()));
    }

    private static byte[] encodeColumns(Batch batch, VectorCodec.Layout layout) {
        return ByteSink.borrowSink(estimateByteCount(batch), sink -> {
            sink.putByte(FORMAT_VERSION);
            sink.putInt(batch.rowCount());
            sink.putInt(batch.columns().size());
            for (Vector column : batch.columns()) {
                VectorCodec.write(column, layout, sink);
            }
            return sink.toBytes();
        });
    }

    public static Batch decode(byte[] bytes) {
        return openBatch(ByteSink.wrap(bytes)).decodeRows();
    }

    /** Returns the batch at the position of the little-endian {@code buffer}, and moves that past it. Integers stay packed in {@code buffer}. */
    public static EncodedBatch openBatch(ByteBuffer buffer) {
        int version = buffer.get();
        if (version == COMPACT_FORMAT_VERSION) {
            return openCompactBatch(buffer);
        }
        if (version != FORMAT_VERSION) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "batch format version %d is not supported; expected at most %d", version, COMPACT_FORMAT_VERSION);
        }
        int rowCount = buffer.getInt();
        List<EncodedColumn> columns = new ArrayList<>();
        for (int count = buffer.getInt(); count > 0; count--) {
            columns.add(VectorCodec.openColumn(buffer, rowCount));
        }
        return new EncodedBatch(columns, null, rowCount);
    }

    private static EncodedBatch openCompactBatch(ByteBuffer buffer) {
        int rowCount = CompactVectorCodec.readLength(buffer);
        List<EncodedColumn> columns = new ArrayList<>();
        for (int count = CompactVectorCodec.readLength(buffer); count > 0; count--) {
            columns.add(CompactVectorCodec.openColumn(buffer, rowCount));
        }
        buffer.position(buffer.position() + Long.BYTES);
        return new EncodedBatch(columns, null, rowCount);
    }
}
