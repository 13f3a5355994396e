package com.sonmar.common.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NarrowPackerTest {
    private static final int START = 3;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8, 255, 256, 1000, 8192})
    void packsIntsOfEveryWidth(int count) {
        for (int width = 0; width < Integer.SIZE; width++) {
            long origin = random.nextLong() / 2;
            int[] distances = random.longs(START + count, 0, 1L << width)
                    .mapToInt(value -> (int) (value - (1 << 30)))
                    .toArray();
            checkValues(
                    Arrays.stream(distances, START, START + count)
                            .mapToLong(distance -> origin + distance)
                            .toArray(),
                    sink -> NarrowPacker.writeInts(origin, distances, START, count, sink));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8, 255, 256, 1000, 8192})
    void packsBytesOfEveryWidth(int count) {
        for (int width = 0; width < Byte.SIZE; width++) {
            byte[] values = new byte[START + count + 7];
            random.nextBytes(values);
            for (int index = START; index < START + count; index++) {
                values[index] = (byte) (Byte.MAX_VALUE - random.nextInt(1 << width));
            }
            checkValues(
                    IntStream.range(START, START + count)
                            .mapToLong(index -> values[index])
                            .toArray(),
                    sink -> NarrowPacker.writeBytes(values, START, count, sink));
        }
    }

    private static void checkValues(long[] expected, Function<ByteSink, LongSummary> writer) {
        ByteSink sink = new ByteSink(1);
        assertThat(writer.apply(sink)).isEqualTo(LongSummary.of(LongVector.of(expected)));
        ByteSink reference = new ByteSink(1);
        PackedLongs.write(expected, null, expected.length, reference);
        assertThat(sink.size()).isEqualTo(reference.size());
        assertThat(PackedLongs.openAt(ByteSink.wrap(sink.toBytes()), 0, expected.length)
                        .readLongs(null, expected.length, ArrayPool.createAllocating()))
                .isEqualTo(expected);
    }
}
