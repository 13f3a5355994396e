package com.sonmar.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.memory.SpillableBytes.Placement;
import com.sonmar.testsupport.SpillFileFaults;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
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
    void evictableBytesSpillBeforeMutableArrays() {
        int copyBytes = 2 * SpillExtent.PAGE_BYTES;
        SpillableMemory memory = new SpillableMemory(10L * copyBytes, directory);
        byte[] bytes = createRandomBytes(copyBytes + 500);
        List<SpillableBytes> copies = new ArrayList<>();
        // These keep evicted memory allocated, so that no collection changes the counts.
        List<ByteBuffer> buffers = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            copies.add(memory.copyBytes(bytes, copyBytes, Placement.EVICTABLE));
            if (copies.getLast().findResidentBytes() instanceof ByteBuffer buffer) {
                buffers.add(buffer);
            }
        }

        SpillableLongs mutable = memory.allocateLongs(200);

        long spilledCount =
                copies.stream().filter(copy -> copy.findResidentBytes() == null).count();
        assertThat(memory.getSpilledBytes()).isPositive().isEqualTo(spilledCount * copyBytes);
        assertThat(memory.getNativeBytes()).isEqualTo((long) buffers.size() * copyBytes + 1600);
        assertThat(LongStream.range(0, 200).map(mutable::getLong)).containsOnly(0L);
        assertThat(buffers).allMatch(ByteBuffer.wrap(bytes, 0, copyBytes)::equals);
        assertThat(copies).allMatch(copy -> copy.readRange(0, copyBytes).equals(ByteBuffer.wrap(bytes, 0, copyBytes)));
    }

    @Test
    void unreadBytesMakeRoomForNewOnes() {
        SpillableMemory memory = new SpillableMemory(1_000_000, directory);
        byte[] bytes = createRandomBytes(15_000);
        List<SpillableBytes> copies = new ArrayList<>();
        for (int index = 0; index < 79; index++) {
            copies.add(memory.copyBytes(bytes, 10_001, Placement.EVICTABLE));
        }
        assertThat(memory.getSpilledBytes()).isZero();

        for (int index = 0; index < 10; index++) {
            copies.add(memory.copyBytes(bytes, 10_001, Placement.MEMORY));
            assertThat(copies.getLast().findResidentBytes()).isNotNull();
            assertThat(copies.get(3).findResidentBytes())
                    .as("bytes that are read")
                    .isNotNull();
        }

        assertThat(copies.getFirst().findResidentBytes()).isNull();
        assertThat(copies.get(78).findResidentBytes()).isNotNull();
        assertThat(copies).allSatisfy(copy -> {
            int start = random.nextInt(10_001);
            assertThat(copy.readRange(start, 10_001)).isEqualTo(ByteBuffer.wrap(bytes, start, 10_001 - start));
        });
    }

    @Test
    void bytesBeyondAQuotaAreInMemoryOnlyWhileThatIsFree() {
        SpillableMemory memory = new SpillableMemory(1_000_000, directory).withQuota(0.1);
        byte[] bytes = createRandomBytes(400_000);
        List<SpillableBytes> copies = new ArrayList<>();
        copies.add(memory.copyBytes(bytes, bytes.length, Placement.MEMORY));
        copies.add(memory.copyBytes(bytes, bytes.length, Placement.MEMORY));
        assertThat(copies.getFirst().findResidentBytes() != null).isTrue();
        assertThat(copies.getLast().findResidentBytes()).isNull();

        copies.removeFirst();
        for (int step = 0; step < 500 && copies.getLast().findResidentBytes() == null; step++) {
            ManagementFactory.getMemoryMXBean().gc();
            assertThat(copies.getLast().readRange(1, 9)).isEqualTo(ByteBuffer.wrap(bytes, 1, 8));
        }

        assertThat(copies.getLast().findResidentBytes()).isEqualTo(ByteBuffer.wrap(bytes));
    }

    @Test
    void spilledArrayReturnsToMemoryOnceThereIsRoom() {
        int length = 40 * LONGS_PER_PAGE + 3;
        SpillableMemory memory = new SpillableMemory(2L * length * Long.BYTES, directory);
        List<SpillableLongs> others = new ArrayList<>(List.of(memory.allocateLongs(2 * length)));
        SpillableLongs longs = memory.withLossListener(() -> {}).allocateLongs(length);
        LongStream.range(0, length).forEach(index -> longs.setLong(index, ~index));
        assertThat(memory.getOtherOwnersBytes()).isZero();

        others.clear();
        for (int step = 0; step < 500 && memory.getSpilledBytes() > 0; step++) {
            ManagementFactory.getMemoryMXBean().gc();
            LongStream.range(0, length).parallel().forEach(index -> {
                assertThat(longs.getLong(index)).isEqualTo(~index);
                longs.setLong(index, index);
                assertThat(longs.getLong(index)).isEqualTo(index);
                longs.setLong(index, ~index);
            });
        }

        assertThat(memory.getSpilledBytes()).isZero();
        assertThat(memory.getOtherOwnersBytes()).isEqualTo(longs.getSizeInBytes());
        assertThat(LongStream.range(0, length)).allMatch(index -> longs.getLong(index) == ~index);
    }

    @Test
    void largeArrayUsesFragmentedMemory() {
        int rangeLength = 20 * LONGS_PER_PAGE;
        SpillableMemory memory = new SpillableMemory(10L * (rangeLength + 1) * Long.BYTES, directory);
        List<SpillableLongs> separators = new ArrayList<>();
        for (int range = 0; range < 10; range++) {
            separators.addAll(List.of(memory.allocateLongs(1), memory.allocateLongs(rangeLength)));
        }
        separators.removeIf(array -> array.getLength() > 1);
        collectUntil(() -> memory.getNativeBytes() == 10 * Long.BYTES);

        SpillableLongs longs = memory.allocateLongs(5L * rangeLength);
        LongStream.range(0, longs.getLength()).forEach(index -> longs.setLong(index, ~index));

        collectUntil(() -> memory.getSpilledBytes() == 0);
        assertThat(memory.getNativeBytes()).isEqualTo(longs.getSizeInBytes() + (long) separators.size() * Long.BYTES);
        assertThat(LongStream.range(0, longs.getLength())).allMatch(index -> longs.getLong(index) == ~index);
    }

    private static void collectUntil(BooleanSupplier condition) {
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            ManagementFactory.getMemoryMXBean().gc();
            return condition.getAsBoolean();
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
        SpillableBytes bytes = memory.withLossListener(bytesLossCount::incrementAndGet)
                .copyBytes(createRandomBytes(99), 99, Placement.EVICTABLE);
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
    void diskFailsItsProbeWhileAWriteHangs() throws IOException {
        SpillFiles files = new SpillFiles(directory, Long.MAX_VALUE, () -> {});
        CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        try (RandomAccessFile hanging =
                new RandomAccessFile(directory.resolve("hanging").toFile(), "rw") {
                    @Override
                    public void write(byte[] bytes, int offset, int length) {
                        resumption.join();
                    }
                }) {
            CompletableFuture<?> write = CompletableFuture.runAsync(
                    () -> new SpillExtent(hanging, 0, 1, files, null, () -> {}).writePages(0, 1, new byte[1]),
                    Thread::startVirtualThread);
            try {
                await().atMost(Duration.ofMinutes(1)).until(files::isDiskSuspect);
                assertThat(files.probeDisk()).isFalse();
            } finally {
                resumption.complete(true);
            }
            write.join();
        }

        assertThat(files.probeDisk()).isTrue();
    }

    @Test
    void filesStayWithinTheirLimit() {
        int limitBytes = 1 << 20;
        SpillableMemory memory = new SpillableMemory(0, directory, limitBytes);
        byte[] bytes = createRandomBytes(SpillExtent.PAGE_BYTES);
        SpillableBytes droppable = memory.copyBytes(bytes, bytes.length, Placement.DROPPABLE);
        List<SpillableBytes> copies = Stream.generate(() -> memory.copyBytes(bytes, bytes.length, Placement.EVICTABLE))
                .limit(limitBytes / bytes.length)
                .toList();

        assertThatThrownBy(() -> memory.allocateLongs(1))
                .isInstanceOf(LocalDiskException.class)
                .hasMessageContaining("memory.spill-limit");
        assertThat(memory.getSpilledBytes()).isEqualTo(limitBytes);
        assertThat(droppable.isDropped()).isTrue();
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
                allocatedBytes += memory.copyBytes(bytes, random.nextInt(1, bytes.length), Placement.EVICTABLE)
                        .getSize();
                SpillableLongs temporary = memory.allocateLongs(random.nextInt(1, 2500));
                assertThat(LongStream.range(0, temporary.getLength())
                                .map(temporary::getLong)
                                .toArray())
                        .isEqualTo(new long[(int) temporary.getLength()]);
                LongStream.range(0, temporary.getLength()).forEach(element -> temporary.setLong(element, 1));
                allocatedBytes += temporary.getSizeInBytes();
            }
            retained.add(memory.copyBytes(bytes, 16, Placement.EVICTABLE));
            ManagementFactory.getMemoryMXBean().gc();
        }

        assertThat(memory.getSpilledBytes()).isLessThan(allocatedBytes / 5);
        assertThat(retained).allMatch(copy -> copy.readRange(0, 16).equals(ByteBuffer.wrap(bytes, 0, 16)));
    }

    @Test
    void interruptedThreadSpillsAndStaysInterrupted() {
        byte[] bytes = createRandomBytes(200_000);
        Thread.currentThread().interrupt();

        ByteBuffer copy = new SpillableMemory(0, directory)
                .copyBytes(bytes, bytes.length, Placement.EVICTABLE)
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
