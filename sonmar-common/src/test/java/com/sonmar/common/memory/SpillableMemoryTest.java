package com.sonmar.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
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

        MemorySegment mutable = memory.allocate(4000);

        assertThat(memory.getSpilledBytes()).isPositive().isEqualTo(spilledBytes);
        assertThat(memory.getNativeBytes() + spilledBytes).isEqualTo(20 * 1001 + 4000);
        assertThat(mutable.toArray(ValueLayout.JAVA_LONG)).containsOnly(0);
        assertThat(segments)
                .allSatisfy(segment ->
                        assertThat(segment.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(Arrays.copyOf(bytes, 1001)));
    }

    @Test
    void interruptedThreadSpillsAndStaysInterrupted() {
        Thread.currentThread().interrupt();

        MemorySegment segment = new SpillableMemory(0, directory).allocate(200_000);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(segment.toArray(ValueLayout.JAVA_LONG)).isEqualTo(new long[25_000]);
    }
}
