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
import com.sonmar.common.memory.SpillableMemory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * One column of a row group, as blocks of {@link Batch#TARGET_ROW_COUNT} rows in the tail's encoding. Unlike a Parquet
 * page, a block needs no decompression and each of its rows can be read by itself. The bytes start with a directory of
 * each block's offset and summary.
 */
public record PackedBlocks(ByteBuffer bytes) implements ColumnBlocks {
    private static final int START_OFFSET = LongSummary.BYTES;
    private static final int DIRECTORY_ENTRY_BYTES = START_OFFSET + Integer.BYTES;

    @Override
    public LongSummary getSummary(int block) {
        return LongSummary.readFrom(bytes, block * DIRECTORY_ENTRY_BYTES);
    }

    @Override
    public EncodedColumn getBlock(int block, int rowCount) {
        return new StoredColumn(
                bytes, bytes.getInt(block * DIRECTORY_ENTRY_BYTES + START_OFFSET), rowCount, getSummary(block));
    }

    /** Loads the header of the block of {@code row}, and the byte at which evenly packed values would have that row. Returns their sum. */
    public int prefetchRow(int row, int rowCount) {
        int start = bytes.getInt(row / Batch.TARGET_ROW_COUNT * DIRECTORY_ENTRY_BYTES + START_OFFSET);
        int offset = (int) ((long) bytes.capacity() * (row % Batch.TARGET_ROW_COUNT) / rowCount);
        return bytes.get(start) + bytes.get(Math.min(bytes.capacity() - 1, start + offset));
    }

    /** Copies blocks that are on the heap. */
    public PackedBlocks copyOffHeap(SpillableMemory memory) {
        return new PackedBlocks(memory.allocateImmutable(bytes.array(), bytes.capacity())
                .asByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN));
    }

    /** Returns null as soon as the blocks so far predict more than {@code maxBytes}. */
    static @Nullable PackedBlocks convertColumn(ColumnBlocks source, int rowCount, long maxBytes) {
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
            long predictedBytes = (long) (sink.size() - directoryBytes) * blockCount / (block + 1);
            if (predictedBytes > maxBytes) {
                return null;
            }
            int entry = block * DIRECTORY_ENTRY_BYTES;
            // The first block predicts the size of the others, which saves growing the buffer repeatedly.
            ByteBuffer directory = sink.reserve(block == 0 && blockCount > 1 ? (int) predictedBytes : 0);
            LongSummary.of(values).writeTo(directory, entry);
            directory.putInt(entry + START_OFFSET, start);
        }
        return new PackedBlocks(ByteSink.wrap(sink.toBytes()));
    }
}
