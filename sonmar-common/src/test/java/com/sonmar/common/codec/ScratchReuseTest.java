package com.sonmar.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class ScratchReuseTest {
    @Test
    void borrowedSinkIsEmptyZeroedAndExclusive() {
        ByteSink.borrowSink(16, sink -> {
            sink.putBytes(new byte[] {1, 2, 3});
            return sink.size();
        });

        byte[] written = ByteSink.borrowSink(16, outer -> {
            assertThat(outer.reserve(0).array()).containsOnly(0);
            outer.putByte(7);
            assertThat(ByteSink.borrowSink(16, ByteSink::size)).isZero();
            return outer.toBytes();
        });

        assertThat(written).containsExactly(7);
    }

    @Test
    void canonicalBytesOfNullTextDoNotDependOnEarlierBatches() {
        Batch batch = createTextBatch(2, row -> row % 3 == 0);
        BatchCodec.encode(createTextBatch(1, _ -> false));
        byte[] expected = BatchCodec.encode(batch);

        BatchCodec.encode(createTextBatch(20, _ -> false));

        assertThat(BatchCodec.encode(batch)).isEqualTo(expected);
    }

    private static Batch createTextBatch(int distinctCount, IntPredicate isNull) {
        VectorBuilder builder = new VectorBuilder(DataType.TEXT, 100);
        for (int row = 0; row < 100; row++) {
            byte[] text = Integer.toString(row % distinctCount).getBytes(UTF_8);
            if (isNull.test(row)) {
                builder.appendNull();
            } else {
                builder.appendBytes(text, 0, text.length);
            }
        }
        return Batch.of(builder.build());
    }
}
