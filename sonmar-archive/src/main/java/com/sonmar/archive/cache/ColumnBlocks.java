package com.sonmar.archive.cache;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.StoredColumn;
import com.sonmar.common.codec.VectorCodec;
import java.nio.ByteBuffer;

/**
 * One column of a row group, as blocks of {@link Batch#TARGET_ROW_COUNT} rows in the tail's encoding. Unlike a Parquet
 * page, a block needs no decompression and each of its rows can be read by itself. The bytes start with a directory of
 * each block's offset and summary.
 */
public record ColumnBlocks(ByteBuffer bytes) {
    private static final int MAX_OFFSET = Long.BYTES;
    private static final int START_OFFSET = MAX_OFFSET + Long.BYTES;
    private static final int NULL_FLAG_OFFSET = START_OFFSET + Integer.BYTES;
    private static final int DIRECTORY_ENTRY_BYTES = NULL_FLAG_OFFSET + 1;

    public LongSummary getSummary(int block) {
        int entry = block * DIRECTORY_ENTRY_BYTES;
        return new LongSummary(
                bytes.getLong(entry), bytes.getLong(entry + MAX_OFFSET), bytes.get(entry + NULL_FLAG_OFFSET) != 0);
    }

    public EncodedColumn getBlock(int block, int rowCount) {
        return new StoredColumn(
                bytes, bytes.getInt(block * DIRECTORY_ENTRY_BYTES + START_OFFSET), rowCount, getSummary(block));
    }

    /** Encodes the blocks of a row group in order. */
    static final class Writer {
        private final ByteSink sink;
        private final int blockCount;
        private int nextBlock;

        Writer(int rowCount) {
            blockCount = Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT);
            int directoryBytes = blockCount * DIRECTORY_ENTRY_BYTES;
            sink = new ByteSink(directoryBytes);
            sink.reserve(directoryBytes).position(directoryBytes);
        }

        void appendBlock(Vector block) {
            int start = sink.size();
            VectorCodec.write(block, VectorCodec.Layout.TRANSIENT, sink);
            LongSummary summary = LongSummary.of(block);
            int entry = nextBlock * DIRECTORY_ENTRY_BYTES;
            // The first block predicts the size of the others, which saves growing the buffer repeatedly.
            sink.reserve(nextBlock++ == 0 && blockCount > 1 ? Math.multiplyExact(sink.size() - start, blockCount) : 0)
                    .putLong(entry, summary.min())
                    .putLong(entry + MAX_OFFSET, summary.max())
                    .putInt(entry + START_OFFSET, start)
                    .put(entry + NULL_FLAG_OFFSET, (byte) (summary.hasNulls() ? 1 : 0));
        }

        byte[] toBytes() {
            return sink.toBytes();
        }
    }
}
