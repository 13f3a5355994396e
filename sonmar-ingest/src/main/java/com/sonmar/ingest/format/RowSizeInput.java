package com.sonmar.ingest.format;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Reserves the copies that a reader makes of its longest row so far, while that row arrives. */
final class RowSizeInput extends FilterInputStream {
    /** A reader's buffer, which it may fill with later rows. */
    private static final int MAX_UNRESERVED_BYTES = 64 << 10;
    /** The JSON parser has a string in segments and in one array, at two bytes a character. Its encoding and the builder follow. */
    private static final int HEAP_BYTES_PER_BYTE = 6;

    private final LongSupplier rowNumbers;
    private final LongConsumer reserveMemory;
    private long rowNumber;
    private long rowBytes;
    private long coveredBytes = MAX_UNRESERVED_BYTES;

    /** @param rowNumbers returns the number of the row that is being read */
    RowSizeInput(InputStream input, LongSupplier rowNumbers, LongConsumer reserveMemory) {
        super(input);
        this.rowNumbers = rowNumbers;
        this.reserveMemory = reserveMemory;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = in.read(target, offset, length);
        if (rowNumber != rowNumbers.getAsLong()) {
            rowNumber = rowNumbers.getAsLong();
            rowBytes = 0;
        }
        rowBytes = Math.min(rowBytes + Math.max(0, byteCount), InputRows.MAX_ROW_BYTES);
        if (rowBytes > coveredBytes) {
            reserveMemory.accept(HEAP_BYTES_PER_BYTE * (rowBytes - coveredBytes));
            coveredBytes = rowBytes;
        }
        return byteCount;
    }
}
