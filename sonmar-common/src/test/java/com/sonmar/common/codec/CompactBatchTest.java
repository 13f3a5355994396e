package com.sonmar.common.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactBatchTest {
    private final Random random = new Random(3);

    @Test
    void decodesAnySelectionOfRandomColumns() {
        ArrayPool pool = ArrayPool.createRecycling();
        for (int trial = 0; trial < 650; trial++) {
            Batch batch = createBatch(trial % 65, random.nextInt(trial % 3 == 0 ? 20 : 700));
            byte[] bytes = BatchCodec.encodeCompact(batch);
            assertThat(BatchCodec.encode(BatchCodec.decode(bytes))).isEqualTo(BatchCodec.encode(batch));

            ByteBuffer buffer = trial % 2 == 0
                    ? ByteSink.wrap(bytes)
                    : ByteBuffer.allocateDirect(bytes.length).put(0, bytes).order(ByteOrder.LITTLE_ENDIAN);
            EncodedBatch opened = BatchCodec.openBatch(buffer);
            assertThat(buffer.hasRemaining()).isFalse();
            for (double fraction : new double[] {0.9, 0.1, 0.01, 0}) {
                int[] rows = IntStream.range(0, batch.rowCount())
                        .filter(_ -> random.nextDouble() < fraction)
                        .toArray();
                for (int column = 0; column < batch.columns().size(); column++) {
                    pool.releaseArrays();
                    assertThat(listValues(opened.columns().get(column).decodeRows(rows, rows.length, pool)))
                            .as("trial %d, column %d, fraction %f", trial, column, fraction)
                            .isEqualTo(listValues(batch.getColumn(column).select(rows, rows.length)));
                }
            }
        }
    }

    @Test
    void storesOutliersApart() {
        Vector times = createVector(
                DataType.BIGINT,
                1000,
                0.1,
                () -> (1L << 50) - random.nextLong(random.nextInt(100) == 0 ? 1L << 40 : 1L << 15));

        assertThat(BatchCodec.encodeCompact(Batch.of(times))).hasSizeLessThan(1000 * 18 / Byte.SIZE);
    }

    @Test
    void storesSharedLowBitsOnce() {
        Vector buckets = createVector(DataType.BIGINT, 1000, 0, () -> 32L * random.nextInt(256) + 6);

        assertThat(BatchCodec.encodeCompact(Batch.of(buckets))).hasSizeLessThan(1020);
    }

    private Batch createBatch(int width, int rowCount) {
        long mask = width == 0 ? 0 : -1L >>> -width;
        long base = random.nextInt(4) == 0 ? Long.MAX_VALUE : random.nextLong() >> random.nextInt(64);
        int shift = random.nextInt(64);
        double nullFraction = random.nextInt(4) / 3.0;
        double outlierFraction = random.nextDouble(0.3);
        Supplier<Long> narrow = () -> base + (random.nextLong() & mask);
        Supplier<Long> mixed = () -> random.nextDouble() < outlierFraction ? random.nextLong() >> shift : narrow.get();
        return new Batch(
                List.of(
                        createVector(DataType.BIGINT, rowCount, nullFraction, narrow),
                        createVector(DataType.BIGINT, rowCount, nullFraction, mixed),
                        createVector(
                                DataType.TEXT, rowCount, nullFraction, () -> ByteString.ofUtf8("é" + narrow.get())),
                        createVector(
                                DataType.DOUBLE, rowCount, nullFraction, () -> Double.longBitsToDouble(mixed.get())),
                        createVector(DataType.INTERVAL, rowCount, nullFraction, () -> new Interval(shift, 1, base)),
                        createVector(DataType.BIGINT, rowCount, 0, () -> (mixed.get() << shift) + base)),
                rowCount);
    }

    private Vector createVector(DataType type, int rowCount, double nullFraction, Supplier<?> values) {
        VectorBuilder builder = new VectorBuilder(type, 0);
        for (int row = 0; row < rowCount; row++) {
            builder.appendObject(random.nextDouble() < nullFraction ? null : values.get());
        }
        return builder.build();
    }

    private static List<Object> listValues(Vector column) {
        return IntStream.range(0, column.size()).mapToObj(column::getObject).toList();
    }
}
