package com.sonmar.common.memory;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Immutable little-endian bytes in memory or in a spill file. A read of spilled ones may throw {@link LocalDiskException}. Thread-safe. */
public final class SpillableBytes {
    /** Where bytes are kept. */
    public enum Placement {
        /** In memory. If they find no room there, they return from their file once a read does. */
        MEMORY,
        /** In memory until others need it, and then in a file. */
        EVICTABLE,
        /** Like {@link #EVICTABLE}, but dropped if the files have no room or fail, for an owner that can read them elsewhere. */
        DROPPABLE,
        FILE
    }

    private final int size;
    private final Placement placement;
    private final @Nullable SpillableMemory owner;

    // A move sets the new location before it clears the old one.
    private volatile @Nullable ByteBuffer residentBytes;
    private volatile @Nullable SpillExtent extent;

    /** A lost update only changes the order of eviction. */
    private boolean isRead = true;

    /** {@code bytes} is on the heap. */
    public SpillableBytes(ByteBuffer bytes) {
        this(bytes, Placement.MEMORY, null);
    }

    SpillableBytes(ByteBuffer bytes, Placement placement, @Nullable SpillableMemory owner) {
        size = bytes.capacity();
        this.placement = placement;
        this.owner = owner;
        residentBytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
    }

    SpillableBytes(@Nullable SpillExtent extent, int size, Placement placement, SpillableMemory owner) {
        this.size = size;
        this.placement = placement;
        this.owner = owner;
        this.extent = extent;
    }

    public int getSize() {
        return size;
    }

    /** Returns all bytes, or null if they have left memory. The buffer is shared, so nobody changes its position. */
    public @Nullable ByteBuffer findResidentBytes() {
        if (!isRead) {
            isRead = true;
        }
        return residentBytes;
    }

    /** Returns whether every read will fail. */
    public boolean isDropped() {
        return placement != Placement.MEMORY
                && residentBytes == null
                && !(extent instanceof SpillExtent spilled && !spilled.isReleased());
    }

    /** Returns a new buffer of the bytes from {@code start} to {@code end}. Spilled ones are copied to the heap. */
    public ByteBuffer readRange(int start, int end) {
        if (residentBytes == null && placement == Placement.MEMORY) {
            tryReturnToMemory();
        }
        ByteBuffer resident = findResidentBytes();
        if (resident == null && extent instanceof SpillExtent spilled) {
            return spilled.readRange(start, end).order(ByteOrder.LITTLE_ENDIAN);
        }
        resident = resident != null ? resident : residentBytes;
        if (resident == null) {
            throw new LocalDiskException(
                    SqlState.IO_ERROR,
                    "cannot read " + size + " bytes that could not be spilled",
                    new IOException("the bytes were dropped"));
        }
        return resident.slice(start, end - start).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns whether the bytes were read since the previous call. */
    boolean takeReadFlag() {
        boolean wasRead = isRead;
        isRead = false;
        return wasRead;
    }

    /** Frees the memory even if the write fails, which concerns the owner and not the caller. It is called at most once. */
    void evictBytes() {
        byte[] bytes = new byte[size];
        requireNonNull(residentBytes).get(0, bytes);
        try {
            extent = requireNonNull(owner).writeToFile(bytes, size, placement);
        } catch (LocalDiskException _) {
            requireNonNull(owner).reportLoss();
        }
        residentBytes = null;
    }

    private synchronized void tryReturnToMemory() {
        if (extent instanceof SpillExtent spilled
                && requireNonNull(owner).tryAllocateBuffer(size) instanceof ByteBuffer buffer) {
            residentBytes = buffer.put(0, spilled.readRange(0, size), 0, size).order(ByteOrder.LITTLE_ENDIAN);
            extent = null;
        }
    }
}
