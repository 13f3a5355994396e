package com.sonmar.common.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * An array in native memory or in a spill file, with the thread safety of a {@code long[]}. An access to a spilled one may throw
 * {@link com.sonmar.common.error.LocalDiskException}.
 */
public final class SpillableLongs {
    public static final SpillableLongs EMPTY = new SpillableLongs(MemorySegment.NULL);

    private final MemorySegment segment;
    private final @Nullable SpilledLongs spilled;
    private final long length;

    SpillableLongs(MemorySegment segment) {
        this.segment = segment;
        spilled = null;
        length = segment.byteSize() / Long.BYTES;
    }

    SpillableLongs(SpilledLongs spilled, long length) {
        segment = MemorySegment.NULL;
        this.spilled = spilled;
        this.length = length;
    }

    public long getLong(long index) {
        return spilled == null ? segment.getAtIndex(ValueLayout.JAVA_LONG, index) : spilled.getLong(index);
    }

    public void setLong(long index, long value) {
        if (spilled == null) {
            segment.setAtIndex(ValueLayout.JAVA_LONG, index, value);
        } else {
            spilled.setLong(index, value);
        }
    }

    public long getLength() {
        return length;
    }

    public long getSizeInBytes() {
        return length * Long.BYTES;
    }
}
