package com.sonmar.ingest.format;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.CopyOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the binary format of PostgreSQL's {@code COPY FROM}. */
final class BinaryCopyReader implements RowReader {
    private static final byte[] SIGNATURE = CopyOptions.BINARY_SIGNATURE.getBytes(StandardCharsets.ISO_8859_1);
    private static final int INITIAL_BUFFER_BYTES = 64 * 1024;

    /** The field count that ends the data, and the length of a NULL. */
    private static final int NONE = -1;

    private final InputStream input;
    private final RowAssembler assembler;
    private final int[] columns;
    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES).limit(0);

    BinaryCopyReader(InputStream input, List<Integer> columns, RowAssembler assembler) throws IOException {
        this.input = input;
        this.assembler = assembler;
        this.columns = columns.stream().mapToInt(Integer::intValue).toArray();
        if (!fillBuffer(SIGNATURE.length) || !ByteBuffer.wrap(SIGNATURE).equals(buffer.slice(0, SIGNATURE.length))) {
            throw SqlState.BAD_COPY_FILE_FORMAT.toException("COPY file signature not recognized");
        }
        buffer.position(SIGNATURE.length);
        int flags = requireBytes(2 * Integer.BYTES).getInt();
        if (flags >>> Short.SIZE != 0) {
            throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                    "unrecognized critical flags 0x%x in COPY file header", flags);
        }
        int extensionLength = buffer.getInt();
        requireBytes(extensionLength).position(buffer.position() + extensionLength);
    }

    @Override
    public @Nullable InputRows readNext() throws IOException {
        return assembler.readBatch(this::readRow);
    }

    private boolean readRow() throws IOException {
        // As in PostgreSQL, the trailer is optional.
        if (!fillBuffer(1)) {
            return false;
        }
        int fieldCount = requireBytes(Short.BYTES).getShort();
        if (fieldCount == NONE) {
            if (fillBuffer(1)) {
                throw SqlState.BAD_COPY_FILE_FORMAT.toException("received copy data after EOF marker");
            }
            return false;
        }
        if (fieldCount != columns.length) {
            throw assembler.toRowError(
                    SqlState.BAD_COPY_FILE_FORMAT, "row field count is " + fieldCount + ", expected " + columns.length);
        }
        for (int column : columns) {
            int length = requireBytes(Integer.BYTES).getInt();
            if (length != NONE) {
                int start = requireBytes(length).position();
                assembler.appendBinary(column, buffer.array(), start, start + length);
                buffer.position(start + length);
            }
        }
        return true;
    }

    private ByteBuffer requireBytes(int byteCount) throws IOException {
        if (byteCount > InputRows.MAX_ROW_BYTES) {
            throw assembler.toRowError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a field has " + byteCount + " bytes; the limit is " + InputRows.MAX_ROW_BYTES);
        }
        if (byteCount < 0 || !fillBuffer(byteCount)) {
            throw assembler.toRowError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    byteCount < 0 ? "invalid field size " + byteCount : "unexpected EOF in COPY data");
        }
        return buffer;
    }

    /** Returns false if the input ends before {@code byteCount} unread bytes are buffered. */
    private boolean fillBuffer(int byteCount) throws IOException {
        // The buffer grows only with the input, for which memory is reserved as it arrives.
        for (boolean hasInput = true; hasInput && buffer.remaining() < byteCount; ) {
            buffer = buffer.remaining() == buffer.capacity()
                    ? ByteBuffer.allocate(2 * buffer.capacity()).put(buffer)
                    : buffer.compact();
            int readCount = input.readNBytes(buffer.array(), buffer.position(), buffer.remaining());
            hasInput = readCount == buffer.remaining();
            buffer.position(buffer.position() + readCount).flip();
        }
        return buffer.remaining() >= byteCount;
    }
}
