package com.sonmar.common.codec;

import com.sonmar.common.batch.VectorBuilder;
import java.nio.ByteBuffer;

/** Reads a few rows straight from a column of {@link VectorCodec}, for which opening the column would cost more than the rows. */
final class ScatteredRows {
    private static final int MAX_ROW_COUNT = 16;
    private static final int MAX_ENTRY_COUNT = 63;

    /** With {@link #MAX_ENTRY_COUNT}, it keeps a dictionary below the size from which it is compressed. */
    private static final int MAX_ENTRY_BYTES = 32;

    private static final int PACKED_HEADER_BYTES = Long.BYTES + 1;

    private ScatteredRows() {}

    /** Returns false, with nothing appended, unless the column at {@code offset} of the little-endian {@code bytes} has numbers or a few short strings. */
    static boolean tryAppendRows(ByteBuffer bytes, int offset, int[] rows, int count, VectorBuilder output) {
        if (count > MAX_ROW_COUNT) {
            return false;
        }
        int nullByteCount = bytes.getInt(offset);
        int nullStart = offset + Integer.BYTES;
        int encoding = bytes.get(nullStart + nullByteCount);
        int start = nullStart + nullByteCount + 1;
        if (encoding == VectorCodec.DICTIONARY ? !hasShortEntries(bytes, start) : encoding > VectorCodec.DOUBLES) {
            return false;
        }
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            if (row >>> 3 < nullByteCount && (bytes.get(nullStart + (row >>> 3)) >>> (row & 7) & 1) != 0) {
                output.appendNull();
            } else if (encoding == VectorCodec.LONGS) {
                output.appendLong(readPackedValue(bytes, start, row));
            } else if (encoding == VectorCodec.DOUBLES) {
                output.appendDouble(Double.longBitsToDouble(readPackedValue(bytes, start, row)));
            } else {
                appendEntry(bytes, start, row, output);
            }
        }
        return true;
    }

    private static boolean hasShortEntries(ByteBuffer bytes, int dictionaryStart) {
        int lengthsStart = dictionaryStart + Integer.BYTES;
        int lengthWidth = bytes.get(lengthsStart + Long.BYTES);
        return bytes.getInt(dictionaryStart) <= MAX_ENTRY_COUNT
                && lengthWidth < Integer.SIZE
                && bytes.getLong(lengthsStart) + (1L << lengthWidth) - 1 <= MAX_ENTRY_BYTES;
    }

    private static void appendEntry(ByteBuffer bytes, int dictionaryStart, int row, VectorBuilder output) {
        int lengthsStart = dictionaryStart + Integer.BYTES;
        int dataStart = lengthsStart
                + PACKED_HEADER_BYTES
                + PackedLongs.getByteCount(bytes.getInt(dictionaryStart), bytes.get(lengthsStart + Long.BYTES))
                + Integer.BYTES;
        int entry = (int) readPackedValue(bytes, dataStart + bytes.getInt(dataStart - Integer.BYTES), row);
        int entryStart = dataStart;
        for (int earlier = 0; earlier < entry; earlier++) {
            entryStart += (int) readPackedValue(bytes, lengthsStart, earlier);
        }
        byte[] value = new byte[(int) readPackedValue(bytes, lengthsStart, entry)];
        bytes.get(entryStart, value);
        output.appendBytes(value, 0, value.length);
    }

    /** {@code start} is the offset of the header of {@link PackedLongs}. */
    private static long readPackedValue(ByteBuffer bytes, int start, int index) {
        long base = bytes.getLong(start);
        int width = bytes.get(start + Long.BYTES);
        long bit = (long) index * width;
        return width == 0
                ? base
                : base
                        + (bytes.getLong(start + PACKED_HEADER_BYTES + (int) (bit >>> 3)) >>> (bit & 7)
                                & -1L >>> -width);
    }
}
