package com.sonmar.keyed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedRowsTest {
    private static final int ROW_COUNT = Batch.TARGET_ROW_COUNT + 77;

    private final Random random = new Random(1);
    private final Map<Column, Vector> valuesByColumn = new LinkedHashMap<>();

    /** The smaller budget spills the rows. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 12, 1 << 26})
    void keepsValuesOfEveryWidthWhenColumnsAreAdded(long budgetBytes, @TempDir Path directory) {
        SpillableMemory memory = new SpillableMemory(budgetBytes, directory);
        List<PackedRows.Source> sources = new ArrayList<>();
        for (int width : List.of(0, 1, 7, 31, 57, 63, 64)) {
            long base = random.nextLong();
            IntFunction<Object> values = _ -> base + (width == 0 ? 0 : random.nextLong() >>> -width);
            sources.add(describeColumn(DataType.BIGINT, values));
            sources.add(describeColumn(DataType.BIGINT, row -> row % 5 == 0 ? null : values.apply(row)));
        }
        sources.add(describeColumn(DataType.BIGINT, _ -> null));
        sources.add(describeColumn(DataType.TEXT, _ -> null));
        sources.add(describeColumn(DataType.TEXT, row -> row % 9 == 0 ? null : ByteString.ofUtf8("a".repeat(row % 7))));
        PackedRows rows = new PackedRows(sources, ROW_COUNT, memory);
        checkValues(rows);

        List<PackedRows.Source> extended = new ArrayList<>(rows.listSources());
        extended.add(describeColumn(DataType.TEXT, row -> ByteString.ofUtf8(row < ROW_COUNT - 1 ? "early" : "last")));
        checkValues(new PackedRows(extended, ROW_COUNT, memory));
    }

    @Test
    void leavesOutWideColumns() {
        assertThat(describeColumn(DataType.TEXT, row -> ByteString.ofUtf8("value" + row / 100)))
                .isNull();
        assertThat(describeColumn(DataType.TEXT, _ -> ByteString.ofUtf8("x".repeat(33))))
                .isNull();
        assertThat(describeColumn(DataType.DOUBLE, _ -> 1.5)).isNull();
    }

    private PackedRows.@Nullable Source describeColumn(DataType type, IntFunction<@Nullable Object> generator) {
        VectorBuilder builder = VectorBuilder.createWithDictionary(type, ROW_COUNT);
        IntStream.range(0, ROW_COUNT).forEach(row -> builder.appendObject(generator.apply(row)));
        Vector values = builder.build();
        Column column = new Column(valuesByColumn.size() + 1, "", type, true);
        valuesByColumn.put(column, values);
        ColumnBlocks blocks = (block, rowCount) -> EncodedColumn.of(values.select(
                IntStream.range(0, rowCount)
                        .map(row -> block * Batch.TARGET_ROW_COUNT + row)
                        .toArray(),
                rowCount));
        return PackedRows.describeColumn(
                column, requireNonNull(ColumnCache.convertColumn(blocks, ROW_COUNT)), ROW_COUNT);
    }

    private void checkValues(PackedRows rows) {
        valuesByColumn.forEach((column, expected) -> {
            PackedRows.Field field = requireNonNull(rows.findField(column));
            VectorBuilder actual = new VectorBuilder(column.type(), ROW_COUNT);
            actual.appendAll(field.getBlock(0, Batch.TARGET_ROW_COUNT)
                    .decodeRows(null, Batch.TARGET_ROW_COUNT, ArrayPool.createAllocating()));
            int[] lastRows = IntStream.range(0, ROW_COUNT - actual.size()).toArray();
            assertThat(field.getBlock(1, lastRows.length).tryAppendRows(lastRows, lastRows.length, actual))
                    .isTrue();
            assertThat(listValues(actual.build())).as("%s", column).isEqualTo(listValues(expected));
        });
    }

    private static List<@Nullable Object> listValues(Vector values) {
        return IntStream.range(0, values.size()).mapToObj(values::getObject).toList();
    }
}
