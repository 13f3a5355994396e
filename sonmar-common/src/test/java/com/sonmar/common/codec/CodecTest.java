package com.sonmar.common.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CodecTest {
    sealed interface Shape {
        record Leaf(Value value, Duration timeout) implements Shape {
            public boolean isDerived() {
                return true;
            }
        }

        record Branch(
                List<Shape> children,
                Map<Integer, DataType> types,
                @Nullable Integer optional) implements Shape {}

        record Empty() implements Shape {}
    }

    @Test
    void sealedRecordsRoundTrip() {
        Shape leaf = new Shape.Leaf(
                new Value(DataType.ofArray(DataType.NUMERIC), Arrays.asList(new BigDecimal("1.50"), null)),
                Duration.ofMillis(5));
        Shape branch = new Shape.Branch(List.of(leaf, new Shape.Empty()), Map.of(3, DataType.ofNumeric(12, 2)), null);
        assertThat(MessageCodec.decode(MessageCodec.encode(branch), Shape.class))
                .isEqualTo(branch);
        assertThat(MessageCodec.decode(MessageCodec.encode(leaf), Shape.Leaf.class))
                .isEqualTo(leaf);
    }

    @Test
    void randomBatchesRoundTrip() {
        Random random = new Random(1);
        for (int width = 0; width <= 64; width++) {
            int rowCount = width % 8 == 1 ? random.nextInt(3) : random.nextInt(3000);
            long mask = width == 0 ? 0 : -1L >>> (64 - width);
            long base = random.nextLong();
            double nullFraction = random.nextInt(3) * 0.5;
            Batch batch = new Batch(
                    List.of(
                            createVector(
                                    DataType.BIGINT,
                                    rowCount,
                                    random,
                                    nullFraction,
                                    () -> base + (random.nextLong() & mask)),
                            createVector(DataType.BIGINT, rowCount, random, 0, () -> random.nextLong() & mask),
                            createVector(
                                    DataType.DOUBLE,
                                    rowCount,
                                    random,
                                    nullFraction,
                                    () -> Double.longBitsToDouble(random.nextLong())),
                            createVector(
                                    DataType.TEXT,
                                    rowCount,
                                    random,
                                    nullFraction,
                                    () -> ByteString.ofUtf8("é" + (random.nextLong() & mask))),
                            createVector(
                                    DataType.INTERVAL,
                                    rowCount,
                                    random,
                                    nullFraction,
                                    () -> new Interval(random.nextInt(), 1, base))),
                    rowCount);

            Batch decoded = MessageCodec.decode(MessageCodec.encode(batch), Batch.class);

            assertThat(getColumnValues(decoded)).isEqualTo(getColumnValues(batch));
            assertThat(BatchCodec.encode(decoded)).isEqualTo(BatchCodec.encode(batch));
        }
    }

    @ParameterizedTest
    @EnumSource(VectorCodec.Layout.class)
    void scatteredRowsEqualDecodedRows(VectorCodec.Layout layout) {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            int rowCount = random.nextInt(200, 1000);
            long mask = trial % 65 == 0 ? 0 : -1L >>> -(trial % 65);
            int entryCount = random.nextInt(1, 80);
            int maxLength = random.nextInt(1, 50);
            DataType type =
                    List.of(DataType.BIGINT, DataType.DOUBLE, DataType.TEXT).get(trial % 3);
            Vector vector = createVector(
                    type, rowCount, random, random.nextInt(3) * 0.3, () -> switch (type.getRepresentation()) {
                        case LONG -> (Object) ((random.nextLong() & mask) - 5);
                        case DOUBLE -> (Object) random.nextDouble();
                        default -> {
                            int entry = random.nextInt(entryCount);
                            yield ByteString.ofUtf8(
                                    Character.toString('!' + entry).repeat(entry % maxLength));
                        }
                    });
            ByteSink sink = new ByteSink(1);
            sink.putInt(-1);
            VectorCodec.write(vector, layout, sink);
            int[] rows = {0, random.nextInt(1, rowCount - 1), rowCount - 1};
            VectorBuilder output = VectorBuilder.createWithDictionary(type, 0);

            boolean isAppended = new StoredColumn(
                            ByteSink.wrap(sink.toBytes()), Integer.BYTES, rowCount, LongSummary.UNKNOWN)
                    .tryAppendRows(rows, rows.length, output);

            assertThat(isAppended || (type.equals(DataType.TEXT) && (maxLength > 16 || entryCount > 63)))
                    .isTrue();
            assertThat(getColumnValues(Batch.of(output.build())))
                    .isEqualTo(getColumnValues(Batch.of(vector.select(rows, isAppended ? rows.length : 0))));
        }
    }

    private static Vector createVector(
            DataType type, int rowCount, Random random, double nullFraction, Supplier<Object> values) {
        VectorBuilder builder = new VectorBuilder(type, 0);
        for (int row = 0; row < rowCount; row++) {
            builder.appendObject(random.nextDouble() < nullFraction ? null : values.get());
        }
        return builder.build();
    }

    private static List<List<Object>> getColumnValues(Batch batch) {
        return batch.columns().stream()
                .map(column -> IntStream.range(0, batch.rowCount())
                        .mapToObj(column::getObject)
                        .toList())
                .toList();
    }

    @ParameterizedTest
    @EnumSource
    void storedColumnsDecodeAnySelection(VectorCodec.Layout layout) {
        Random random = new Random(2);
        ArrayPool pool = ArrayPool.createRecycling();
        for (int width = 0; width <= 64; width++) {
            int rowCount = 1000 + random.nextInt(3000);
            long mask = width == 0 ? 0 : -1L >>> -width;
            double nullFraction = random.nextInt(2) * 0.1;
            for (Vector vector : List.of(
                    createVector(DataType.BIGINT, rowCount, random, nullFraction, () -> (random.nextLong() & mask) - 5),
                    createVector(
                            DataType.TEXT,
                            rowCount,
                            random,
                            nullFraction,
                            () -> ByteString.ofUtf8("v" + (random.nextLong() & mask))))) {
                ByteSink sink = new ByteSink(0);
                sink.putByte(0);
                VectorCodec.write(vector, layout, sink);
                for (ByteBuffer bytes : List.of(
                        ByteBuffer.wrap(sink.toBytes()),
                        ByteBuffer.allocateDirect(sink.size()).put(0, sink.toBytes()))) {
                    StoredColumn column = new StoredColumn(bytes, 1, rowCount, LongSummary.of(vector));
                    for (double fraction : new double[] {1, 0.9, 0.1, 0.005, 0}) {
                        int[] rows = IntStream.range(0, rowCount)
                                .filter(_ -> random.nextDouble() < fraction)
                                .toArray();
                        pool.releaseArrays();
                        assertThat(getColumnValues(Batch.of(column.decodeRows(rows, rows.length, pool))))
                                .as("width %d, fraction %f", width, fraction)
                                .isEqualTo(getColumnValues(Batch.of(vector.select(rows, rows.length))));
                    }
                }
            }
        }
    }
}
