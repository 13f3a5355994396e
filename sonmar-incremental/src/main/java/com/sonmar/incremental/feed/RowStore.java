package com.sonmar.incremental.feed;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Off-heap rows that can be overwritten. A row's handle is its page in the high half and its offset in the low half. */
final class RowStore {
    private static final int MIN_PAGE_BYTES = 16 << 10;
    private static final int MAX_PAGE_BYTES = 4 << 20;
    /** Blocks come in multiples of this, so that a freed one fits most later rows. */
    private static final int BLOCK_UNIT = 16;

    private final List<DataType> types;
    private final SpillableMemory memory;
    private final List<MemorySegment> pages = new ArrayList<>();
    /** By block size, the first free block, whose first 8 bytes after the size hold the next one. */
    private final Map<Integer, Long> freeBlocks = new HashMap<>();

    private ByteBuffer scratch = ByteBuffer.allocate(1024);
    private int usedPageBytes;

    RowStore(List<DataType> types, SpillableMemory memory) {
        this.types = types;
        this.memory = memory;
    }

    /** Stores a row, and returns its handle. */
    long addRow(Batch batch, int row) {
        scratch.clear();
        for (Vector column : batch.columns()) {
            writeValue(column, row);
        }
        int blockSize = Math.ceilDiv(Integer.BYTES + scratch.position(), BLOCK_UNIT) * BLOCK_UNIT;
        long handle = allocateBlock(blockSize);
        MemorySegment page = getPage(handle);
        page.set(ValueLayout.JAVA_INT, (int) handle, blockSize);
        MemorySegment.copy(
                scratch.array(), 0, page, ValueLayout.JAVA_BYTE, (int) handle + Integer.BYTES, scratch.position());
        return handle;
    }

    /** Appends a row to {@code builders} and frees it. */
    void removeRow(long handle, List<VectorBuilder> builders) {
        MemorySegment page = getPage(handle);
        int blockSize = page.get(ValueLayout.JAVA_INT, (int) handle);
        MemorySegment.copy(
                page,
                ValueLayout.JAVA_BYTE,
                (int) handle + Integer.BYTES,
                scratch.clear().array(),
                0,
                blockSize - Integer.BYTES);
        for (int column = 0; column < builders.size(); column++) {
            readValue(types.get(column), builders.get(column));
        }
        Long next = freeBlocks.put(blockSize, handle);
        page.set(ValueLayout.JAVA_LONG, (int) handle + Long.BYTES, next == null ? -1 : next);
    }

    private MemorySegment getPage(long handle) {
        return pages.get((int) (handle >>> Integer.SIZE));
    }

    private long allocateBlock(int blockSize) {
        Long free = freeBlocks.remove(blockSize);
        if (free != null) {
            long next = getPage(free).get(ValueLayout.JAVA_LONG, free.intValue() + Long.BYTES);
            if (next >= 0) {
                freeBlocks.put(blockSize, next);
            }
            return free;
        }
        if (pages.isEmpty() || usedPageBytes + blockSize > pages.getLast().byteSize()) {
            pages.add(memory.allocate(Math.max(
                    blockSize,
                    pages.isEmpty()
                            ? MIN_PAGE_BYTES
                            : Math.min(MAX_PAGE_BYTES, 2 * pages.getLast().byteSize()))));
            usedPageBytes = 0;
        }
        usedPageBytes += blockSize;
        return (long) (pages.size() - 1) << Integer.SIZE | (usedPageBytes - blockSize);
    }

    private void writeValue(Vector column, int row) {
        reserve(0).put((byte) (column.isNull(row) ? 0 : 1));
        if (!column.isNull(row)) {
            switch (column) {
                case LongVector longs -> scratch.putLong(longs.values()[row]);
                case DoubleVector doubles -> scratch.putDouble(doubles.values()[row]);
                case BinaryVector binary ->
                    writeBytes(binary.data(), binary.getStart(row), binary.getEnd(row) - binary.getStart(row));
                case ObjectVector objects -> {
                    // The only boxed column type is wide numeric, whose values all have the column's scale.
                    byte[] digits =
                            ((BigDecimal) objects.values()[row]).unscaledValue().toByteArray();
                    writeBytes(digits, 0, digits.length);
                }
            }
        }
    }

    private void writeBytes(byte[] data, int start, int length) {
        reserve(length).putInt(length).put(data, start, length);
    }

    /** Leaves room for {@code byteCount} bytes, one fixed-size value and a block's padding. */
    private ByteBuffer reserve(int byteCount) {
        if (scratch.remaining() < byteCount + 2 * BLOCK_UNIT) {
            scratch = ByteBuffer.allocate(2 * (scratch.capacity() + byteCount)).put(scratch.flip());
        }
        return scratch;
    }

    private void readValue(DataType type, VectorBuilder builder) {
        if (scratch.get() == 0) {
            builder.appendNull();
            return;
        }
        switch (type.getRepresentation()) {
            case LONG -> builder.appendLong(scratch.getLong());
            case DOUBLE -> builder.appendDouble(scratch.getDouble());
            case BYTES, OBJECT -> {
                int length = scratch.getInt();
                int start = scratch.position();
                scratch.position(start + length);
                if (type.getRepresentation() == Representation.BYTES) {
                    builder.appendBytes(scratch.array(), start, start + length);
                } else {
                    builder.appendObject(new BigDecimal(new BigInteger(scratch.array(), start, length), type.scale()));
                }
            }
        }
    }
}
