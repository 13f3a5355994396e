package com.sonmar.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.LocalDiskException;
import com.sonmar.testsupport.SpillFileFaults;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SpillableMemoryTest {
    private static final int LONGS_PER_PAGE = SpillExtent.PAGE_BYTES / Long.BYTES;

    /** An array of this length has two pages for each slot of the cache. */
    private static final long UNCACHED_LENGTH = 2L * SpillPageCache.SLOT_COUNT * LONGS_PER_PAGE;

    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @Test
    void immutableBytesSpillBeforeMutableArrays() {
        SpillableMemory memory = new SpillableMemory(100_000, directory);
        byte[] bytes = createRandomBytes(15_000);
        List<SpillableBytes> copies = Stream.generate(() -> memory.allocateImmutable(bytes, 10_001))
                .limit(20)
                .toList();
        long spilledBytes = memory.getSpilledBytes();

        SpillableLongs mutable = memory.allocateLongs(2000);

        assertThat(memory.getSpilledBytes()).isPositive().isEqualTo(spilledBytes);
        assertThat(LongStream.range(0, 2000).map(mutable::getLong)).containsOnly(0L);
        assertThat(copies).allSatisfy(copy -> {
            int start = random.nextInt(10_001);
            assertThat(copy.readRange(start, 10_001)).isEqualTo(ByteBuffer.wrap(bytes, start, 10_001 - start));
        });
    }

    @Test
    void spilledArrayKeepsItsValuesBeyondThePageCache() {
        SpillableLongs longs = new SpillableMemory(0, directory).allocateLongs(UNCACHED_LENGTH + 3);
        long[] indexes = random.longs(20_000, 0, longs.getLength()).distinct().toArray();

        LongStream.of(indexes).parallel().forEach(index -> {
            assertThat(longs.getLong(index)).isZero();
            longs.setLong(index, ~index);
        });

        assertThat(LongStream.of(indexes).parallel().allMatch(index -> longs.getLong(index) == ~index))
                .isTrue();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void lostWritesFailTheReadAndReachOnlyTheOwner() throws IOException {
        SpillableMemory memory = new SpillableMemory(0, directory);
        AtomicInteger bytesLossCount = new AtomicInteger();
        AtomicInteger longsLossCount = new AtomicInteger();
        SpillableBytes bytes =
                memory.withLossListener(bytesLossCount::incrementAndGet).allocateImmutable(createRandomBytes(99), 99);
        SpillableLongs longs =
                memory.withLossListener(longsLossCount::incrementAndGet).allocateLongs(UNCACHED_LENGTH);
        longs.setLong(0, 1);
        longs.setLong(UNCACHED_LENGTH / 2, 1);

        SpillFileFaults.zeroSpillFiles(ProcessHandle.current().pid(), directory);

        assertThatThrownBy(() -> bytes.readRange(0, 1)).isInstanceOf(LocalDiskException.class);
        assertThat(List.of(bytesLossCount.get(), longsLossCount.get())).containsExactly(1, 0);
        assertThatThrownBy(() -> longs.getLong(0)).isInstanceOf(LocalDiskException.class);
        assertThat(List.of(bytesLossCount.get(), longsLossCount.get())).containsExactly(1, 1);
    }

    @Test
    void filesStayWithinTheirLimit() {
        int limitBytes = 1 << 20;
        SpillableMemory memory = new SpillableMemory(0, directory, limitBytes);
        byte[] bytes = createRandomBytes(SpillExtent.PAGE_BYTES);
        List<SpillableBytes> copies = Stream.generate(() -> memory.allocateImmutable(bytes, bytes.length))
                .limit(limitBytes / bytes.length)
                .toList();

        assertThatThrownBy(() -> memory.allocateLongs(1))
                .isInstanceOf(LocalDiskException.class)
                .hasMessageContaining("memory.spill-limit");
        assertThat(memory.getSpilledBytes()).isEqualTo(limitBytes);
        assertThat(copies).allMatch(copy -> copy.readRange(0, bytes.length).equals(ByteBuffer.wrap(bytes)));
    }

    @Test
    void reusesTheRangesOfCollectedArraysButNotOfReachableOnes() {
        SpillableMemory memory = new SpillableMemory(0, directory);
        byte[] bytes = createRandomBytes(20_000);
        List<SpillableBytes> retained = new ArrayList<>();
        long allocatedBytes = 0;
        for (int step = 0; step < 500 && memory.getSpilledBytes() >= allocatedBytes / 5; step++) {
            for (int index = 0; index < 10; index++) {
                allocatedBytes += memory.allocateImmutable(bytes, random.nextInt(1, bytes.length))
                        .getSize();
            }
            assertThat(memory.allocateLongs(1).getLong(0)).isZero();
            retained.add(memory.allocateImmutable(new byte[] {-1}, 1));
            ManagementFactory.getMemoryMXBean().gc();
        }

        assertThat(memory.getSpilledBytes()).isLessThan(allocatedBytes / 5);
        assertThat(retained).allMatch(copy -> copy.readRange(0, 1).get() == -1);
    }

    @Test
    void interruptedThreadSpillsAndStaysInterrupted() {
        byte[] bytes = createRandomBytes(200_000);
        Thread.currentThread().interrupt();

        ByteBuffer copy = new SpillableMemory(0, directory)
                .allocateImmutable(bytes, bytes.length)
                .readRange(0, bytes.length);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(copy).isEqualTo(ByteBuffer.wrap(bytes));
    }

    private byte[] createRandomBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }
}
