package com.sonmar.logserver.storage;

import com.sonmar.logserver.wal.EntryKey;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The newest entries of a node's leaders, which followers and tailing readers ask for next. */
final class EntryCache {
    private static final int ENTRY_OVERHEAD_BYTES = 100;

    private final LinkedHashMap<EntryKey, byte[]> entries = new LinkedHashMap<>();
    private final long maxBytes;
    private long byteCount;

    EntryCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    byte @Nullable [] findEntry(EntryKey key) {
        return entries.get(key);
    }

    void putEntry(EntryKey key, byte[] entry) {
        entries.put(key, entry);
        byteCount += entry.length + ENTRY_OVERHEAD_BYTES;
        while (byteCount > maxBytes) {
            byteCount -= entries.pollFirstEntry().getValue().length + ENTRY_OVERHEAD_BYTES;
        }
    }
}
