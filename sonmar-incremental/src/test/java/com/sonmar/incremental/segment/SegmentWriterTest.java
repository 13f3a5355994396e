package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.request.Medium;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SegmentWriterTest extends StoreFixture {
    private static final int BATCH_ROW_COUNT = 700;

    private record Generator(DataType type, IntFunction<@Nullable Object> values) {}

    @Test
    void columnsOfEveryWidthKeepTheirRowsAndShards() {
        for (int round = 0; round < 60; round++) {
            int batchCount = round % 10 == 0 ? 14 : 1 + random.nextInt(3);
            int lastRow = batchCount * BATCH_ROW_COUNT - 1;
            List<Generator> generators = new ArrayList<>(List.of(
                    new Generator(DataType.BIGINT, row -> (long) row),
                    new Generator(DataType.BIGINT, _ -> random.nextLong(50))));
            IntStream.range(0, 12).forEach(_ -> generators.add(drawGenerator()));
            generators.add(new Generator(DataType.BIGINT, row -> row == lastRow ? 4L : 2L + row % 2 * 5));
            List<Integer> columns = SegmentLayout.appendShardColumn(
                    IntStream.range(0, generators.size() - 1).boxed().toList());
            SegmentLayout layout = new SegmentLayout(
                    columns, generators.stream().map(Generator::type).toList(), SegmentLayout.NONE, 1, List.of());
            List<EncodedBatch> batches = IntStream.range(0, batchCount)
                    .mapToObj(index -> createBatch(generators, index * BATCH_ROW_COUNT))
                    .toList();

            List<Segment> segments = new SegmentWriter(
                            layout, tables.getContext().memory(), Medium.MEMORY)
                    .writeSegments(batches, false);

            assertThat(listRows(Segment.listRows(segments, columns).added()).equals(listRows(batches)))
                    .as("round %d", round)
                    .isTrue();
            assertThat(segments.getFirst().shards()).isEqualTo(BitSet.valueOf(new long[] {0b1001_0100}));
        }
    }

    /** A column's range or number of values may grow only in a later batch. */
    private Generator drawGenerator() {
        int firstVaryingRow = random.nextInt(3) * BATCH_ROW_COUNT;
        int nullPeriod = List.of(1, 9, 0, 0, 0, 0).get(random.nextInt(6));
        int width = random.nextBoolean() ? random.nextInt(10) : random.nextInt(Long.SIZE + 1);
        long base = random.nextLong();
        DataType type = List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.DOUBLE)
                .get(random.nextInt(4));
        return new Generator(type, row -> {
            long value = base + (row < firstVaryingRow || width == 0 ? 0 : random.nextLong() >>> -width);
            if (nullPeriod > 0 && row % nullPeriod == 0) {
                return null;
            }
            if (type.equals(DataType.TEXT)) {
                return ByteString.ofUtf8(Long.toString(value));
            }
            return type.equals(DataType.DOUBLE) ? (Object) (double) value : (Object) value;
        });
    }

    private static EncodedBatch createBatch(List<Generator> generators, int firstRow) {
        return EncodedBatch.of(new Batch(
                generators.stream()
                        .map(generator -> {
                            VectorBuilder builder = VectorBuilder.createWithDictionary(generator.type, BATCH_ROW_COUNT);
                            IntStream.range(firstRow, firstRow + BATCH_ROW_COUNT)
                                    .forEach(row -> builder.appendObject(generator.values.apply(row)));
                            return builder.build();
                        })
                        .toList(),
                BATCH_ROW_COUNT));
    }

    private static Set<List<@Nullable Object>> listRows(List<EncodedBatch> batches) {
        Set<List<@Nullable Object>> rows = new HashSet<>();
        for (EncodedBatch encoded : batches) {
            Batch batch = encoded.decodeRows();
            for (int row = 0; row < batch.rowCount(); row++) {
                List<@Nullable Object> values = new ArrayList<>();
                for (int column = 0; column < batch.columns().size(); column++) {
                    values.add(batch.getColumn(column).getObject(row));
                }
                rows.add(values);
            }
        }
        return rows;
    }
}
