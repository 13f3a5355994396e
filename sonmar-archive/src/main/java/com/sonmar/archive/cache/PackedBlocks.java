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
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableBytes.Placement;
import com.sonmar.common.memory.SpillableMemory;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One column of a row group, as blocks of {@link Batch#TARGET_ROW_COUNT} rows in the tail's encoding. Unlike a Parquet
 * page, a block needs no decompression and each of its rows can be read by itself. The bytes start with a directory of
 * each block's offset and summary, which has a last entry for the end.
 */
public record PackedBlocks(SpillableBytes bytes) implements ColumnBlocks {
    private static final int START_OFFSET = LongSummary.BYTES;
    private static final int DIRECTORY_ENTRY_BYTES = START_OFFSET + Integer.BYTES;

    @Override
    public LongSummary getSummary(int block) {
        int entry = block * DIRECTORY_ENTRY_BYTES;
        return bytes.findResidentBytes() instanceof ByteBuffer resident
                ? LongSummary.readFrom(resident, entry)
                : LongSummary.readFrom(bytes.readRange(entry, entry + DIRECTORY_ENTRY_BYTES), 0);
    }

    @Override
    public EncodedColumn getBlock(int block, int rowCount) {
        int entry = block * DIRECTORY_ENTRY_BYTES;
        return bytes.findResidentBytes() instanceof ByteBuffer resident
                ? openBlock(resident, entry, rowCount)
                : openBlock(bytes.readRange(entry, entry + 2 * DIRECTORY_ENTRY_BYTES), 0, rowCount);
    }

    private EncodedColumn openBlock(ByteBuffer directory, int entry, int rowCount) {
        return StoredColumn.openRange(
                bytes,
                directory.getInt(entry + START_OFFSET),
                directory.getInt(entry + DIRECTORY_ENTRY_BYTES + START_OFFSET),
                rowCount,
                LongSummary.readFrom(directory, entry));
    }

    /** Loads the header of the block of {@code row}, and the byte at which evenly packed values would have that row. Returns their sum. */
    public int prefetchRow(int row, int rowCount) {
        if (!(bytes.findResidentBytes() instanceof ByteBuffer resident)) {
            return 0;
        }
        int start = resident.getInt(row / Batch.TARGET_ROW_COUNT * DIRECTORY_ENTRY_BYTES + START_OFFSET);
        int offset = (int) ((long) resident.capacity() * (row % Batch.TARGET_ROW_COUNT) / rowCount);
        return resident.get(start) + resident.get(Math.min(resident.capacity() - 1, start + offset));
    }

    /** Copies blocks that are on the heap. */
    public PackedBlocks copyOffHeap(SpillableMemory memory) {
        return new PackedBlocks(
                memory.copyBytes(bytes.readRange(0, bytes.getSize()).array(), bytes.getSize(), Placement.MEMORY));
    }

    /** Returns null as soon as the blocks so far predict more than {@code maxBytes}. */
    static @Nullable PackedBlocks convertColumn(ColumnBlocks source, int rowCount, long maxBytes) {
        int blockCount = Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT);
        int directoryBytes = (blockCount + 1) * DIRECTORY_ENTRY_BYTES;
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
        sink.reserve(0).putInt(blockCount * DIRECTORY_ENTRY_BYTES + START_OFFSET, sink.size());
        return new PackedBlocks(new SpillableBytes(ByteSink.wrap(sink.toBytes())));
    }
}
