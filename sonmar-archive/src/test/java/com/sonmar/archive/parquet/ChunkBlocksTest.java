package com.sonmar.archive.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkBlocksTest {
    private final Random random = new Random(1);
    private final ArrayPool pool = ArrayPool.createRecycling();

    @ParameterizedTest
    @CsvSource({"1, 0", "256, 0", "257, 0", "2048, 0", "2049, 0", "16385, 0", "30000, 0.3", "30000, 0.9998"})
    void decodesAnySelectionOfBlocksInAnyOrder(int rowCount, double nullFraction) {
        checkColumn(DataType.BOOLEAN, rowCount, nullFraction, _ -> random.nextLong(2));
        checkColumn(DataType.INTEGER, rowCount, nullFraction, _ -> (long) random.nextInt());
        checkColumn(DataType.INTEGER, rowCount, nullFraction, _ -> random.nextLong(-20, 20) * 1000);
        checkColumn(DataType.BIGINT, rowCount, nullFraction, row -> 7L * row);
        checkColumn(DataType.BIGINT, rowCount, nullFraction, _ -> random.nextInt(50) == 0 ? Long.MIN_VALUE : 1L);
        checkColumn(DataType.REAL, rowCount, nullFraction, _ -> (double) random.nextFloat());
        checkColumn(DataType.DOUBLE, rowCount, nullFraction, _ -> random.nextGaussian());
        checkColumn(DataType.ofNumeric(30, 2), rowCount, nullFraction, _ -> BigDecimal.valueOf(random.nextLong(), 2));
        for (int distinctCount : new int[] {3, 6000, Integer.MAX_VALUE}) {
            checkColumn(
                    DataType.TEXT, rowCount, nullFraction, _ -> ByteString.ofUtf8("é" + random.nextInt(distinctCount)));
        }
    }

    @Test
    void decodesDifferencesOfEveryBitWidth() {
        for (int width = 1; width <= Long.SIZE; width++) {
            int shift = Long.SIZE - width;
            long[] values = random.longs(700).map(bits -> bits >>> shift).toArray();
            Arrays.parallelPrefix(values, Long::sum);
            checkColumn(DataType.BIGINT, values.length, 0, row -> values[row]);
        }
    }

    @Test
    void blockWithANullIsWithinNoRange() {
        long[] values = {3, 4, 5};
        EncodedColumn block = writeChunk(DataType.BIGINT, LongVector.of(values)).getBlock(0, 3);
        assertThat(List.of(block.isWithin(3, 5), block.isWithin(4, 5), block.isWithin(3, 4)))
                .containsExactly(true, false, false);
        LongVector withNull = new LongVector(values, new boolean[] {false, true, false}, 3);
        assertThat(writeChunk(DataType.BIGINT, withNull).getBlock(0, 3).isWithin(3, 5))
                .isFalse();
    }

    private void checkColumn(DataType type, int rowCount, double nullFraction, IntFunction<Object> generator) {
        VectorBuilder builder = new VectorBuilder(type, rowCount);
        for (int row = 0; row < rowCount; row++) {
            builder.appendObject(
                    row != rowCount / 2 && random.nextDouble() < nullFraction ? null : generator.apply(row));
        }
        Vector expected = builder.build();
        ChunkBlocks blocks = writeChunk(type, expected);
        int blockCount = Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT);
        for (double selectedFraction : new double[] {0.002, 0.5, 0, 1}) {
            for (int step = 0; step < blockCount; step++) {
                int block = (step + blockCount / 2) % blockCount;
                int firstRow = block * Batch.TARGET_ROW_COUNT;
                int size = Math.min(Batch.TARGET_ROW_COUNT, rowCount - firstRow);
                int[] rows = IntStream.range(0, size)
                        .filter(_ -> random.nextDouble() < selectedFraction)
                        .toArray();
                pool.releaseArrays();
                Vector actual = blocks.getBlock(block, size).decodeRows(rows, rows.length, pool);
                assertThat(IntStream.range(0, actual.size())
                                .mapToObj(actual::getObject)
                                .toList())
                        .as("block %d of type %s", block, type)
                        .isEqualTo(Arrays.stream(rows)
                                .mapToObj(row -> expected.getObject(firstRow + row))
                                .toList());
            }
        }
    }

    private static ChunkBlocks writeChunk(DataType type, Vector values) {
        ParquetFileWriter writer = new ParquetFileWriter(List.of(new Column(1, "value", type, values.nulls() != null)));
        writer.writeRowGroup(Batch.of(values));
        byte[] file = writer.finishFile();
        ParquetFooter.RangeReader reader =
                (offset, length) -> Arrays.copyOfRange(file, (int) offset, (int) offset + length);
        ParquetFooter footer = ParquetFooter.readVerified("file", file.length, reader);
        ParquetFooter.ChunkMetadata chunk =
                footer.rowGroups().getFirst().chunks().getFirst();
        byte[] bytes = reader.readRange(chunk.offset(), chunk.length() + ChunkBlocks.PADDING_BYTES);
        return new ChunkBlocks("file", type, footer.columns().getFirst(), chunk, bytes);
    }
}
