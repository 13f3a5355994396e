package com.sonmar.archive.cache;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnBlocks;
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
record PackedBlocks(ByteBuffer bytes) implements ColumnBlocks {
    private static final int MAX_OFFSET = Long.BYTES;
    private static final int START_OFFSET = MAX_OFFSET + Long.BYTES;
    private static final int NULL_FLAG_OFFSET = START_OFFSET + Integer.BYTES;
    private static final int DIRECTORY_ENTRY_BYTES = NULL_FLAG_OFFSET + 1;

    @Override
    public LongSummary getSummary(int block) {
        int entry = block * DIRECTORY_ENTRY_BYTES;
        return new LongSummary(
                bytes.getLong(entry), bytes.getLong(entry + MAX_OFFSET), bytes.get(entry + NULL_FLAG_OFFSET) != 0);
    }

    @Override
    public EncodedColumn getBlock(int block, int rowCount) {
        return new StoredColumn(
                bytes, bytes.getInt(block * DIRECTORY_ENTRY_BYTES + START_OFFSET), rowCount, getSummary(block));
    }

    static PackedBlocks convertColumn(ColumnBlocks source, int rowCount) {
        int blockCount = Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT);
        int directoryBytes = blockCount * DIRECTORY_ENTRY_BYTES;
        ByteSink sink = new ByteSink(directoryBytes);
        sink.reserve(directoryBytes).position(directoryBytes);
        ArrayPool pool = ArrayPool.createRecycling();
        for (int block = 0; block < blockCount; block++) {
            int size = Math.min(Batch.TARGET_ROW_COUNT, rowCount - block * Batch.TARGET_ROW_COUNT);
            pool.releaseArrays();
            Vector values = source.getBlock(block, size).decodeRows(null, size, pool);
            int start = sink.size();
            VectorCodec.write(values, VectorCodec.Layout.TRANSIENT, sink);
            LongSummary summary = LongSummary.of(values);
            int entry = block * DIRECTORY_ENTRY_BYTES;
            // The first block predicts the size of the others, which saves growing the buffer repeatedly.
            sink.reserve(block == 0 && blockCount > 1 ? Math.multiplyExact(sink.size() - start, blockCount) : 0)
                    .putLong(entry, summary.min())
                    .putLong(entry + MAX_OFFSET, summary.max())
                    .putInt(entry + START_OFFSET, start)
                    .put(entry + NULL_FLAG_OFFSET, (byte) (summary.hasNulls() ? 1 : 0));
        }
        return new PackedBlocks(ByteSink.wrap(sink.toBytes()));
    }
}
