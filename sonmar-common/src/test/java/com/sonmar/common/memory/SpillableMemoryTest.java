package com.sonmar.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillableMemoryTest {
    @TempDir
    private Path directory;

    @Test
    void immutableSegmentsSpillBeforeMutableOnes() {
        SpillableMemory memory = new SpillableMemory(10_000, directory);
        byte[] bytes = new byte[1500];
        new Random(1).nextBytes(bytes);
        List<MemorySegment> segments = Stream.generate(() -> memory.allocateImmutable(bytes, 1001))
                .limit(20)
                .toList();
        long spilledBytes = memory.getSpilledBytes();

        MemorySegment mutable = memory.allocate(1600);

        assertThat(memory.getSpilledBytes()).isPositive().isEqualTo(spilledBytes);
        assertThat(memory.getNativeBytes() + spilledBytes).isBetween(20 * 1001 + 1600L, 20 * 1008 + 1600L);
        assertThat(mutable.toArray(ValueLayout.JAVA_LONG)).containsOnly(0);
        assertThat(segments)
                .allSatisfy(segment ->
                        assertThat(segment.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(Arrays.copyOf(bytes, 1001)));
    }

    @Test
    void reusesTheRangesOfCollectedSegmentsButNotOfReachableSlices() {
        SpillableMemory memory = new SpillableMemory(0, directory);
        Random random = new Random(1);
        List<ByteBuffer> slices = new ArrayList<>();
        long allocatedBytes = 0;
        for (int step = 0; step < 500 && memory.getSpilledBytes() >= allocatedBytes / 5; step++) {
            for (int index = 0; index < 10; index++) {
                MemorySegment temporary = memory.allocate(random.nextInt(1, 20_000));
                assertThat(temporary.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(new byte[(int) temporary.byteSize()]);
                allocatedBytes += temporary.fill((byte) 1).byteSize();
            }
            slices.add(memory.allocate(16).fill((byte) -1).asSlice(8).asByteBuffer());
            ManagementFactory.getMemoryMXBean().gc();
        }

        assertThat(memory.getSpilledBytes()).isLessThan(allocatedBytes / 5);
        assertThat(slices).allMatch(slice -> slice.getLong(0) == -1);
    }

    @Test
    void interruptedThreadSpillsAndStaysInterrupted() {
        Thread.currentThread().interrupt();

        MemorySegment segment = new SpillableMemory(0, directory).allocate(200_000);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(segment.toArray(ValueLayout.JAVA_LONG)).isEqualTo(new long[25_000]);
    }
}
