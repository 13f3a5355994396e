package com.sonmar.common.memory;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Immutable little-endian bytes in memory or in a spill file. A read of spilled ones may throw
 * {@link com.sonmar.common.error.LocalDiskException}. Thread-safe.
 */
public final class SpillableBytes {
    private final int size;
    private final @Nullable ByteBuffer residentBytes;
    private final @Nullable SpillExtent extent;

    /** {@code bytes} is on the heap or in native memory. */
    public SpillableBytes(ByteBuffer bytes) {
        size = bytes.capacity();
        residentBytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
        extent = null;
    }

    SpillableBytes(SpillExtent extent, int size) {
        this.size = size;
        residentBytes = null;
        this.extent = extent;
    }

    public int getSize() {
        return size;
    }

    /** Returns all bytes, or null if they are spilled. The buffer is shared, so nobody changes its position. */
    public @Nullable ByteBuffer findResidentBytes() {
        return residentBytes;
    }

    /** Returns a new buffer of the bytes from {@code start} to {@code end}. Spilled ones are copied to the heap. */
    public ByteBuffer readRange(int start, int end) {
        if (residentBytes != null) {
            return residentBytes.slice(start, end - start).order(ByteOrder.LITTLE_ENDIAN);
        }
        SpillExtent source = requireNonNull(extent);
        int firstPage = start / SpillExtent.PAGE_BYTES;
        int endPage = Math.ceilDiv(end, SpillExtent.PAGE_BYTES);
        byte[] pages = new byte[source.countBytes(firstPage, endPage)];
        source.readPages(firstPage, endPage, pages);
        return ByteBuffer.wrap(pages)
                .slice(start % SpillExtent.PAGE_BYTES, end - start)
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
