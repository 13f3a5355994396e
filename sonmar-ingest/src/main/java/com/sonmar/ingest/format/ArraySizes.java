package com.sonmar.ingest.format;

import com.sonmar.common.schema.TableDefinition;
import java.nio.ByteBuffer;

/** Estimates the heap of arrays before they are parsed, since an element of one byte becomes several objects. */
public final class ArraySizes {
    /** Each element counts at least 16 bytes in the size of its row. */
    static final int MAX_ROW_ELEMENT_COUNT = InputRows.MAX_ROW_BYTES / 16;
    /** An element's text and its value, while its array is parsed. */
    static final long PARSED_ELEMENT_BYTES = 96;

    private static final long BOXED_ELEMENT_BYTES = 24;
    /** Of the rows that a reader's caller keeps before it reserves them. */
    private static final long MAX_RETAINED_BYTES = 3L * InputRows.MAX_ROW_BYTES;

    private static final int BINARY_COUNT_OFFSET = 3 * Integer.BYTES;

    private ArraySizes() {}

    /** Returns the most that the arrays take while documents of {@code totalBytes} are read into {@code table}. */
    public static long estimateForDocuments(TableDefinition table, long totalBytes, long maxDocumentBytes) {
        return table.columns().stream().allMatch(column -> column.type().elementType() == null)
                ? 0
                : PARSED_ELEMENT_BYTES * Math.min(maxDocumentBytes, MAX_ROW_ELEMENT_COUNT)
                        + Math.min(BOXED_ELEMENT_BYTES * totalBytes, MAX_RETAINED_BYTES);
    }

    /** Returns the number of elements of the literal {@code data[start, end)}, or 1 if it has none. */
    static int countTextElements(byte[] data, int start, int end) {
        int elementCount = 1;
        boolean isQuoted = false;
        for (int index = start; index < end; index += data[index] == '\\' ? 2 : 1) {
            isQuoted ^= data[index] == '"';
            elementCount += !isQuoted && data[index] == ',' ? 1 : 0;
        }
        return elementCount;
    }

    /** Returns the declared number of elements of the binary array {@code data[start, end)}, as far as it has room for them. */
    static int countBinaryElements(byte[] data, int start, int end) {
        return end - start < BINARY_COUNT_OFFSET + Integer.BYTES
                ? 0
                : Math.clamp(
                        ByteBuffer.wrap(data).getInt(start + BINARY_COUNT_OFFSET), 0, (end - start) / Integer.BYTES);
    }
}
