package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.settings.Settings;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.KeyLocator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Measures the key indexes of {@code -Dkeys} archived keys in 16 shards, in each of {@code -Dkey.orders}: {@code sequential} and {@code random}.
 * A file covers {@code -Dfile.minutes}. Half of the changes update a uniformly drawn archived key, and half insert one.
 */
class KeyLocatorBenchmark {
    private static final int SHARD_COUNT = 16;
    private static final int FILE_ROW_COUNT = 1 << 20;
    private static final int BATCH_SIZE = 4096;
    private static final int ROUND_CHANGE_COUNT = 1 << 21;

    static List<String> listKeyOrders() {
        return List.of(System.getProperty("key.orders", "sequential,random").split(",", -1));
    }

    @ParameterizedTest
    @MethodSource("listKeyOrders")
    @Timeout(3600)
    void measureLookups(String keyOrder, @TempDir Path directory) {
        boolean isRandom = keyOrder.equals("random");
        int filesPerShard =
                Math.toIntExact(Math.ceilDiv(Long.getLong("keys", 16_000_000), SHARD_COUNT * FILE_ROW_COUNT));
        long shardKeyCount = (long) filesPerShard * FILE_ROW_COUNT;
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            List<ArchiveFile> files = IntStream.range(0, SHARD_COUNT * filesPerShard)
                    .mapToObj(file -> {
                        long[] ids = new long[FILE_ROW_COUNT];
                        long firstIndex = (long) (file % filesPerShard) * FILE_ROW_COUNT;
                        Arrays.setAll(ids, row -> toKey(file / filesPerShard, firstIndex + row, isRandom));
                        return KeyedFiles.writeFile(
                                fixture.store,
                                KeyedFiles.TABLE,
                                ids,
                                Duration.ofMinutes(Long.getLong("file.minutes", 5)));
                    })
                    .toList();
            SpillableMemory memory = new SpillableMemory(1 << 30, directory);
            KeyLocator locator = new KeyLocator(new ArchiveReader(fixture.store, 64 << 20), memory, Settings.DEFAULTS);
            SplittableRandom random = new SplittableRandom(1);
            for (int round = 0; round < 5; round++) {
                Duration startCpuTime = readCpuTime();
                for (int batch = 0; batch < ROUND_CHANGE_COUNT / BATCH_SIZE; batch++) {
                    int shard = batch % SHARD_COUNT;
                    long[] ids = random.longs(BATCH_SIZE, 0, shardKeyCount).toArray();
                    Arrays.setAll(ids, index -> toKey(shard, ids[index] + index % 2 * shardKeyCount, isRandom));
                    KeyDigests keys = new KeyDigests(ids, null, ids.length);
                    AtomicInteger matchCount = new AtomicInteger();
                    files.subList(shard * filesPerShard, (shard + 1) * filesPerShard)
                            .forEach(file -> locator.matchKeys(
                                    KeyedFiles.TABLE, file, keys, (_, _) -> matchCount.incrementAndGet()));
                    assertThat(matchCount).hasValue(BATCH_SIZE / 2);
                }
                System.out.printf(
                        "%s, %,d keys, round %d: %,d ns of CPU a change, %.2f bytes a key%n",
                        keyOrder,
                        SHARD_COUNT * shardKeyCount,
                        round,
                        readCpuTime().minus(startCpuTime).toNanos() / ROUND_CHANGE_COUNT,
                        (double) (memory.getNativeBytes() + memory.getSpilledBytes()) / SHARD_COUNT / shardKeyCount);
            }
        }
    }

    /** A sequential key is followed by a random gap whose mean is the shard count, as under the bucket hash. */
    private static long toKey(int shard, long index, boolean isRandom) {
        long hash = new SplittableRandom(index * SHARD_COUNT + shard).nextLong();
        return isRandom ? hash : index * SHARD_COUNT + Math.floorMod(hash, SHARD_COUNT);
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
