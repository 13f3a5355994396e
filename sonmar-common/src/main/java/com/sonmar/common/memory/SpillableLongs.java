package com.sonmar.common.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An array in native memory or in a spill file, with the thread safety of a {@code long[]}. An access to a spilled one may throw
 * {@link com.sonmar.common.error.LocalDiskException}.
 */
public final class SpillableLongs {
    public static final SpillableLongs EMPTY = new SpillableLongs(MemorySegment.NULL);

    private final MemorySegment segment;
    private final @Nullable SpilledPages pages;
    private final long length;

    private record SpilledPages(SpillExtent extent, SpillPageCache cache) {}

    SpillableLongs(MemorySegment segment) {
        this.segment = segment;
        pages = null;
        length = segment.byteSize() / Long.BYTES;
    }

    SpillableLongs(SpillExtent extent, SpillPageCache cache, long length) {
        segment = MemorySegment.NULL;
        pages = new SpilledPages(extent, cache);
        this.length = length;
    }

    public long getLong(long index) {
        return pages == null
                ? segment.getAtIndex(ValueLayout.JAVA_LONG, index)
                : pages.cache.getLong(pages.extent, Objects.checkIndex(index, length));
    }

    public void setLong(long index, long value) {
        if (pages == null) {
            segment.setAtIndex(ValueLayout.JAVA_LONG, index, value);
        } else {
            pages.cache.setLong(pages.extent, Objects.checkIndex(index, length), value);
        }
    }

    public long getLength() {
        return length;
    }

    public long getSizeInBytes() {
        return length * Long.BYTES;
    }
}
