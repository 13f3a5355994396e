package com.sonmar.incremental.feed;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DictionaryBuilder;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.type.DataType;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

    private static final int MAX_ENTRY_BYTES = 64;

    private final List<DataType> types;
    /** The first short texts of each column take one byte in a row. */
    private final List<DictionaryBuilder> dictionaries;

    private final SpillableMemory memory;
    private final List<MemorySegment> pages = new ArrayList<>();
    /** By block size, the first free block, whose first 8 bytes after the size hold the next one. */
    private final Map<Integer, Long> freeBlocks = new HashMap<>();

    private ByteBuffer scratch = ByteBuffer.allocate(1024).order(ByteOrder.LITTLE_ENDIAN);
    private int usedPageBytes;

    RowStore(List<DataType> types, SpillableMemory memory) {
        this.types = types;
        dictionaries =
                types.stream().map(_ -> new DictionaryBuilder(-Byte.MIN_VALUE)).toList();
        this.memory = memory;
    }

    /** Stores a row, and returns its handle. */
    long addRow(Batch batch, int row) {
        scratch.clear();
        for (int column = 0; column < types.size(); column++) {
            writeValue(batch.getColumn(column), row, dictionaries.get(column));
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
            readValue(types.get(column), dictionaries.get(column), builders.get(column));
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

    /** A value starts with a byte that is 0 for NULL, and otherwise tells how the rest is stored. */
    private void writeValue(Vector column, int row, DictionaryBuilder dictionary) {
        reserve(0);
        if (column.isNull(row)) {
            scratch.put((byte) 0);
            return;
        }
        switch (column) {
            case LongVector longs -> writeLong(longs.values()[row]);
            case DoubleVector doubles -> writeLong(Double.doubleToRawLongBits(doubles.values()[row]));
            case BinaryVector binary -> {
                int start = binary.getStart(row);
                int end = binary.getEnd(row);
                int entry = end - start > MAX_ENTRY_BYTES
                        ? DictionaryBuilder.FULL
                        : dictionary.findOrAddEntry(binary.data(), start, end);
                if (entry == DictionaryBuilder.FULL) {
                    writeBytes(binary.data(), start, end - start);
                } else {
                    scratch.put((byte) ~entry);
                }
            }
            case ObjectVector objects -> {
                // The only boxed column type is wide numeric, whose values all have the column's scale.
                byte[] digits =
                        ((BigDecimal) objects.values()[row]).unscaledValue().toByteArray();
                writeBytes(digits, 0, digits.length);
            }
        }
    }

    private void writeLong(long value) {
        int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value | 1) / Byte.SIZE;
        scratch.put((byte) byteCount).putLong(scratch.position(), value).position(scratch.position() + byteCount);
    }

    private void writeBytes(byte[] data, int start, int length) {
        writeLong(length);
        reserve(length).put(data, start, length);
    }

    /** Leaves room for {@code byteCount} bytes, one fixed-size value and a block's padding. */
    private ByteBuffer reserve(int byteCount) {
        if (scratch.remaining() < byteCount + 2 * BLOCK_UNIT) {
            scratch = ByteBuffer.allocate(2 * (scratch.capacity() + byteCount))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(scratch.flip());
        }
        return scratch;
    }

    private void readValue(DataType type, DictionaryBuilder dictionary, VectorBuilder builder) {
        int header = scratch.get();
        if (header == 0) {
            builder.appendNull();
            return;
        }
        if (header < 0) {
            builder.appendRow(dictionary.build(), ~header);
            return;
        }
        long value = scratch.getLong(scratch.position()) & -1L >>> -header * Byte.SIZE;
        int start = scratch.position() + header;
        scratch.position(start);
        switch (type.getRepresentation()) {
            case LONG -> builder.appendLong(value);
            case DOUBLE -> builder.appendDouble(Double.longBitsToDouble(value));
            case BYTES ->
                builder.appendBytes(
                        scratch.array(),
                        start,
                        scratch.position(start + (int) value).position());
            case OBJECT -> {
                scratch.position(start + (int) value);
                builder.appendObject(new BigDecimal(new BigInteger(scratch.array(), start, (int) value), type.scale()));
            }
        }
    }
}
