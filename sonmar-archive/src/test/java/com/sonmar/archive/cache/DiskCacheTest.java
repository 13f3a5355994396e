package com.sonmar.archive.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
    private static final int CAPACITY_BYTES = 2_000_000;

    @Test
    void entriesAreIntactUntilTheRingOverwritesThem(@TempDir Path directory) {
        try (DiskCache<Integer> cache = new DiskCache<>(directory, CAPACITY_BYTES)) {
            for (int key = 0; key < 100; key++) {
                cache.writeEntry(key, createBytes(key));
                for (int recent = Math.max(0, key - 2); recent <= key; recent++) {
                    assertThat(cache.readEntry(recent)).isEqualTo(createBytes(recent));
                }
            }
            assertThat(cache.readEntry(0)).isNull();
            cache.writeEntry(-1, new byte[CAPACITY_BYTES + 1]);
            assertThat(cache.readEntry(-1)).isNull();
        }
    }

    @Test
    void concurrentOverwritesGiveMissesAndNeverOtherBytes(@TempDir Path directory) {
        AtomicInteger hitCount = new AtomicInteger();
        try (DiskCache<Integer> cache = new DiskCache<>(directory, CAPACITY_BYTES)) {
            new Random(1).ints(2000, 0, 30).parallel().forEach(key -> {
                byte[] bytes = cache.readEntry(key);
                if (bytes == null) {
                    cache.writeEntry(key, createBytes(key));
                } else {
                    assertThat(bytes).isEqualTo(createBytes(key));
                    hitCount.incrementAndGet();
                }
            });
        }
        assertThat(hitCount.get()).isBetween(1, 1900);
    }

    @Test
    void erasureKeepsTheOtherEntries(@TempDir Path directory) {
        try (DiskCache<Integer> cache = new DiskCache<>(directory, CAPACITY_BYTES)) {
            for (int key = 0; key < 40; key++) {
                cache.writeEntry(key, createBytes(key));
                cache.eraseEntries(other -> other % 2 == 0);
            }
            assertThat(cache.listKeys()).contains(39).allSatisfy(key -> {
                assertThat(key).isOdd();
                assertThat(cache.readEntry(key)).isEqualTo(createBytes(key));
            });
        }
    }

    private static byte[] createBytes(int key) {
        Random random = new Random(key);
        byte[] bytes = new byte[1 + random.nextInt(400_000)];
        random.nextBytes(bytes);
        return bytes;
    }
}
