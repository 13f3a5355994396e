package com.sonmar.common.memory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NativePoolTest {
    private static final int MIB = 1 << 20;

    private final NativePool pool = new NativePool(256 * MIB);

    @Test
    void refusesAnAllocationBeyondItsCapacityOrTheLimit() {
        MemorySegment first = allocateSegment(200 * MIB);

        assertThat(pool.tryAllocate(57 * MIB, Long.MAX_VALUE, () -> {})).isNull();
        assertThat(pool.tryAllocate(56 * MIB, 255 * MIB, () -> {})).isNull();
        assertThat(pool.tryAllocate(56 * MIB, 256 * MIB, () -> {})).isNotNull();
        Reference.reachabilityFence(first);
    }

    @Test
    void reusesCollectedRangesWithoutChangingReachableBuffers() {
        Random random = new Random(1);
        List<ByteBuffer> buffers = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            buffers.removeIf(_ -> random.nextInt(4) == 0);
            waitUntilUsedBytes(buffers.stream().mapToLong(ByteBuffer::capacity).sum());
            while (pool.getUsedBytes() < 64 * MIB) {
                int byteCount = Long.BYTES * random.nextInt(1, 2 << random.nextInt(17));
                buffers.add(
                        allocateSegment(byteCount).fill(toFillByte(byteCount)).asByteBuffer());
            }
        }

        assertThat(pool.getResidentBytes()).isLessThan(96L * MIB);
        assertThat(buffers)
                .allMatch(buffer -> buffer.get(0) == toFillByte(buffer.capacity())
                        && buffer.get(buffer.capacity() - 1) == toFillByte(buffer.capacity()));
    }

    @Test
    void discardsOnlyWholePagesThatWereFreeForAnInterval() {
        MemorySegment first = allocateSegment(MIB).fill((byte) 1);
        List<MemorySegment> temporary =
                new ArrayList<>(List.of(allocateSegment(10 * MIB).fill((byte) 2)));
        MemorySegment last = allocateSegment(MIB).fill((byte) 3);
        temporary.clear();
        waitUntilUsedBytes(2 * MIB);

        pool.discardIdlePages();
        assertThat(pool.getResidentBytes()).isEqualTo(12L * MIB);
        pool.discardIdlePages();

        assertThat(pool.getResidentBytes()).isEqualTo(4L * MIB);
        assertThat(first.get(ValueLayout.JAVA_BYTE, MIB - 1)).isEqualTo((byte) 1);
        assertThat(last.get(ValueLayout.JAVA_BYTE, 0)).isEqualTo((byte) 3);
    }

    private MemorySegment allocateSegment(long byteCount) {
        return requireNonNull(pool.tryAllocate(byteCount, Long.MAX_VALUE, () -> {}));
    }

    private void waitUntilUsedBytes(long expectedBytes) {
        while (pool.getUsedBytes() != expectedBytes) {
            ManagementFactory.getMemoryMXBean().gc();
        }
    }

    private static byte toFillByte(int byteCount) {
        return (byte) (byteCount / Long.BYTES);
    }
}
