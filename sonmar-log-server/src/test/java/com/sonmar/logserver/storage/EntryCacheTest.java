package com.sonmar.logserver.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.LogKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
    private static final int CACHE_BYTES = 4000;
    private static final int RING_BYTES = 3000;
    private static final int SLOT_COUNT = 10;

    private final EntryCache cache = new EntryCache(CACHE_BYTES);

    @Test
    void returnsExactlyTheNewestEntriesThatFit() {
        Random random = new Random(1);
        List<byte[]> entries = new ArrayList<>();
        for (int position = 0; position < 500; position++) {
            byte[] entry = new byte[1 + random.nextInt(position % 50 < 25 ? RING_BYTES : 100)];
            random.nextBytes(entry);
            entries.add(entry);
            cache.putEntry(createKey(position), entry);

            int byteCount = 0;
            for (int earlier = position; earlier >= 0; earlier--) {
                byteCount += entries.get(earlier).length;
                boolean isCached = byteCount <= RING_BYTES && position - earlier < SLOT_COUNT;
                assertThat(cache.findEntry(createKey(earlier))).isEqualTo(isCached ? entries.get(earlier) : null);
            }
        }
    }

    @Test
    void keepsItsEntriesWhenOneExceedsTheRingBuffer() {
        cache.putEntry(createKey(0), new byte[] {1});
        cache.putEntry(createKey(1), new byte[RING_BYTES + 1]);

        assertThat(cache.findEntry(createKey(0))).containsExactly(1);
        assertThat(cache.hasEntry(createKey(1))).isFalse();
    }

    private static EntryKey createKey(long position) {
        return new EntryKey(LogKind.ENTRIES, 0, 1, position);
    }
}
