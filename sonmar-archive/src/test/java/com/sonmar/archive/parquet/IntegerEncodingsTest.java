package com.sonmar.archive.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.ByteSink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IntegerEncodingsTest {
    @Test
    void packsEveryWidthAndPadsWithZeros() {
        Random random = new Random(1);
        for (int bitWidth = 1; bitWidth <= Long.SIZE; bitWidth++) {
            for (int count = 0; count <= 25; count++) {
                long[] values = new long[count];
                BitSet expected = new BitSet();
                for (int index = 0; index < count; index++) {
                    values[index] = random.nextLong() >>> (Long.SIZE - bitWidth);
                    for (int bit = 0; bit < bitWidth; bit++) {
                        expected.set(index * bitWidth + bit, (values[index] >>> bit & 1) != 0);
                    }
                }
                ByteSink sink = new ByteSink(0);

                IntegerEncodings.writePacked(values, 0, count, bitWidth, sink);

                assertThat(sink.toBytes())
                        .isEqualTo(Arrays.copyOf(expected.toByteArray(), Math.ceilDiv(count, Byte.SIZE) * bitWidth));
            }
        }
    }
}
