package com.sonmar.logserver.storage;

import com.sonmar.logserver.wal.EntryKey;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries of a node, which followers and tailing readers ask for next. They are in one ring buffer,
 * because the garbage collector would copy separate arrays in each of its pauses.
 */
final class EntryCache {
    private static final int SLOT_HEAP_BYTES = 100;

    /** The slots may use this fraction of the cache's size. */
    private static final int SLOT_SHARE_DIVISOR = 4;

    private static final int MAX_RING_BYTES = 1 << 30;

    private final LinkedHashMap<EntryKey, Slot> slots = new LinkedHashMap<>();
    private final long maxSlotCount;
    private final byte[] ring;
    private long endOffset;

    /** @param startOffset the bytes that were written before the entry */
    private record Slot(long startOffset, int byteCount) {}

    EntryCache(long maxBytes) {
        maxSlotCount = maxBytes / SLOT_SHARE_DIVISOR / SLOT_HEAP_BYTES;
        ring = new byte[(int) Math.min(MAX_RING_BYTES, maxBytes - maxBytes / SLOT_SHARE_DIVISOR)];
    }

    boolean hasEntry(EntryKey key) {
        return slots.containsKey(key);
    }

    /** Returns a copy of the entry. */
    byte @Nullable [] findEntry(EntryKey key) {
        Slot slot = slots.get(key);
        if (slot == null) {
            return null;
        }
        byte[] entry = new byte[slot.byteCount()];
        int index = Math.floorMod(slot.startOffset(), ring.length);
        int headBytes = Math.min(entry.length, ring.length - index);
        System.arraycopy(ring, index, entry, 0, headBytes);
        System.arraycopy(ring, 0, entry, headBytes, entry.length - headBytes);
        return entry;
    }

    /** Ignores an entry that exceeds the ring buffer. */
    void putEntry(EntryKey key, byte[] entry) {
        if (entry.length > ring.length) {
            return;
        }
        int index = Math.floorMod(endOffset, ring.length);
        int headBytes = Math.min(entry.length, ring.length - index);
        System.arraycopy(entry, 0, ring, index, headBytes);
        System.arraycopy(entry, headBytes, ring, 0, entry.length - headBytes);
        slots.putLast(key, new Slot(endOffset, entry.length));
        endOffset += entry.length;
        while (!slots.isEmpty()
                && (slots.size() > maxSlotCount
                        || slots.firstEntry().getValue().startOffset() < endOffset - ring.length)) {
            slots.pollFirstEntry();
        }
    }
}
