package com.sonmar.common.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link SpillableLongs} that found no range of native memory. While it is in use, it moves there as far as there is
 * room, in blocks that fit between other allocations.
 */
final class SpilledLongs {
    private static final int BLOCK_PAGE_COUNT = 16;
    private static final int BLOCK_LENGTH = BLOCK_PAGE_COUNT * SpillExtent.PAGE_BYTES / Long.BYTES;

    private final SpillPageCache cache;
    private final SpillableMemory memory;
    private final long length;
    private final MemorySegment[] blocks;

    /** The first this many {@link #blocks} have replaced their pages. */
    private volatile int movedBlockCount;

    /** Null once all blocks have moved. */
    private volatile @Nullable SpillExtent extent;

    /** The accesses to the extent until the next attempt to move. A lost update only delays that. */
    private int remainingAccessCount;

    SpilledLongs(SpillExtent extent, SpillPageCache cache, SpillableMemory memory, long length) {
        this.extent = extent;
        this.cache = cache;
        this.memory = memory;
        this.length = length;
        blocks = new MemorySegment[Math.toIntExact(Math.ceilDiv(length, BLOCK_LENGTH))];
    }

    long getLong(long index) {
        return recordAccess(index) instanceof SpillExtent spilled
                ? cache.getLong(spilled, index)
                : blocks[(int) (index / BLOCK_LENGTH)].getAtIndex(ValueLayout.JAVA_LONG, index % BLOCK_LENGTH);
    }

    void setLong(long index, long value) {
        if (recordAccess(index) instanceof SpillExtent spilled) {
            synchronized (this) {
                if (!isMoved(index)) {
                    cache.setLong(spilled, index, value);
                    return;
                }
            }
        }
        blocks[(int) (index / BLOCK_LENGTH)].setAtIndex(ValueLayout.JAVA_LONG, index % BLOCK_LENGTH, value);
    }

    /** Returns the extent, or null if {@code index} has moved. A move is attempted first, and then after as many accesses as it reads pages. */
    private @Nullable SpillExtent recordAccess(long index) {
        if (isMoved(Objects.checkIndex(index, length))) {
            return null;
        }
        if (--remainingAccessCount < 0) {
            remainingAccessCount = blocks.length * BLOCK_PAGE_COUNT;
            moveBlocks();
        }
        return isMoved(index) ? null : extent;
    }

    private boolean isMoved(long index) {
        return index / BLOCK_LENGTH < movedBlockCount;
    }

    private synchronized void moveBlocks() {
        while (extent instanceof SpillExtent spilled) {
            int block = movedBlockCount;
            long byteCount = Math.min(BLOCK_LENGTH, length - (long) block * BLOCK_LENGTH) * Long.BYTES;
            if (!(memory.tryAllocateSegment(byteCount) instanceof MemorySegment target)) {
                return;
            }
            cache.copyPages(spilled, block * BLOCK_PAGE_COUNT, target);
            blocks[block] = target;
            movedBlockCount = block + 1;
            if (block + 1 == blocks.length) {
                extent = null;
            }
        }
    }
}
