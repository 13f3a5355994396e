package com.sonmar.common.memory;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The content of a {@link SpillableLongs} that found no room in native memory. It moves there once it is in use and there is room. */
final class SpilledLongs {
    private static final int MIN_ACCESS_COUNT = 16;

    private final SpillPageCache cache;
    private final SpillableMemory memory;
    private final long length;

    // A move sets the segment before it clears the extent.
    private volatile @Nullable MemorySegment segment;
    private volatile @Nullable SpillExtent extent;

    /** The accesses since the last attempt to move. A lost update only delays the next one. */
    private long accessCount;

    SpilledLongs(SpillExtent extent, SpillPageCache cache, SpillableMemory memory, long length) {
        this.extent = extent;
        this.cache = cache;
        this.memory = memory;
        this.length = length;
    }

    long getLong(long index) {
        return recordAccess() instanceof SpillExtent spilled
                ? cache.getLong(spilled, Objects.checkIndex(index, length))
                : requireNonNull(segment).getAtIndex(ValueLayout.JAVA_LONG, index);
    }

    void setLong(long index, long value) {
        if (recordAccess() != null) {
            synchronized (this) {
                if (extent instanceof SpillExtent spilled) {
                    cache.setLong(spilled, Objects.checkIndex(index, length), value);
                    return;
                }
            }
        }
        requireNonNull(segment).setAtIndex(ValueLayout.JAVA_LONG, index, value);
    }

    /** Returns the extent, or null after a move. A move is attempted after as many accesses as it reads pages. */
    private @Nullable SpillExtent recordAccess() {
        if (extent != null && ++accessCount > MIN_ACCESS_COUNT + length * Long.BYTES / SpillExtent.PAGE_BYTES) {
            accessCount = 0;
            tryMoveToMemory();
        }
        return extent;
    }

    private synchronized void tryMoveToMemory() {
        if (extent instanceof SpillExtent spilled
                && memory.tryAllocateSegment(length * Long.BYTES) instanceof MemorySegment target) {
            cache.copyPages(spilled, target);
            segment = target;
            extent = null;
        }
    }
}
