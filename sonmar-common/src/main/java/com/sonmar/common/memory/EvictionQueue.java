package com.sonmar.common.memory;

import java.lang.ref.WeakReference;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Chooses the evictable bytes that leave native memory: the oldest that nobody has read since their last turn (CLOCK). Thread-safe. */
final class EvictionQueue {
    private final SequencedSet<Entry> entries = new LinkedHashSet<>();

    /** The native memory of evicted bytes, which the next collection frees unless a reader still has it. */
    private long evictedBytes;

    private volatile long totalBytes;

    /** One evictable segment, from its allocation until it is freed. */
    static final class Entry {
        private final int byteCount;
        private @Nullable WeakReference<SpillableBytes> owner;
        private boolean isEvicted;

        Entry(int byteCount) {
            this.byteCount = byteCount;
        }
    }

    synchronized void addEntry(Entry entry, SpillableBytes owner) {
        entry.owner = new WeakReference<>(owner);
        entries.add(entry);
        totalBytes += entry.byteCount;
    }

    /** Returns the native memory of all entries, evicted ones too. */
    long getTotalBytes() {
        return totalBytes;
    }

    /** Records that the segment of {@code entry} has been freed. */
    synchronized void removeEntry(Entry entry) {
        entries.remove(entry);
        totalBytes -= entry.byteCount;
        evictedBytes -= entry.isEvicted ? entry.byteCount : 0;
    }

    /** Returns bytes that the caller evicts, or null if none are left or the evicted ones already make up {@code excessBytes}. */
    synchronized @Nullable SpillableBytes takeVictim(long excessBytes) {
        for (int skipLimit = entries.size(); evictedBytes < excessBytes && !entries.isEmpty(); ) {
            Entry entry = entries.removeFirst();
            SpillableBytes owner = entry.owner == null ? null : entry.owner.get();
            if (owner != null && owner.takeReadFlag() && skipLimit-- > 0) {
                entries.add(entry);
                continue;
            }
            entry.isEvicted = true;
            evictedBytes += entry.byteCount;
            if (owner != null) {
                return owner;
            }
        }
        return null;
    }
}
