package com.sonmar.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the structures that find primary keys with a map, for each width of digest. */
class KeyIndexTest {
    private static final int KEY_COUNT = 20_000;

    private final Random random = new Random(1);
    private SpillableMemory memory;

    @BeforeEach
    void createMemory(@TempDir Path directory) {
        memory = new SpillableMemory(1 << 26, directory);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void tailIndexReturnsThePreviousRowUnlessItWasReleased(int columnCount) {
        long[] ids = random.longs(5 * KEY_COUNT, -KEY_COUNT, KEY_COUNT).toArray();
        KeyDigests keys = createKeys(columnCount, ids);
        PartitionedKeyIndex index = new PartitionedKeyIndex(memory);
        Map<Long, Long> rowsById = new HashMap<>();
        for (int start = 0; start < ids.length; ) {
            long firstRetainedRow = Math.max(0, start - KEY_COUNT);
            index.releaseRowsBefore(firstRetainedRow);
            int end = Math.min(ids.length, start + random.nextInt(1000));

            long[] previousRows = index.putKeys(keys, start, end, start);

            for (int row = start; row < end; row++) {
                long expected = Objects.requireNonNullElse(rowsById.put(ids[row], (long) row), KeyHashTable.ABSENT);
                assertThat(previousRows[row - start])
                        .isIn(expected, expected < firstRetainedRow ? KeyHashTable.ABSENT : expected);
            }
            start = end;
        }
    }

    @Test
    void tailIndexFitsInFragmentedMemory(@TempDir Path directory) {
        int rangeLength = 1 << 16;
        SpillableMemory fragmented = new SpillableMemory(600L * rangeLength * Long.BYTES, directory);
        List<SpillableLongs> retained = new ArrayList<>();
        for (int range = 0; range < 599; range++) {
            retained.add(fragmented.allocateLongs(1));
            retained.add(fragmented.allocateLongs(rangeLength));
        }
        retained.removeIf(array -> array.getLength() > 1);
        collectUntil(() -> fragmented.getNativeBytes() < rangeLength);

        putSequentialKeys(new PartitionedKeyIndex(fragmented), 0, 1_700_000);

        assertThat(fragmented.getSpilledBytes()).isZero();
        assertThat(retained).hasSize(599);
    }

    @Test
    void tailIndexShrinksAfterItsRowsAreReleased() {
        int rowCount = 400_000;
        PartitionedKeyIndex index = new PartitionedKeyIndex(memory);
        putSequentialKeys(index, 0, rowCount);

        index.releaseRowsBefore(rowCount);
        putSequentialKeys(index, rowCount, rowCount + KEY_COUNT);

        collectUntil(() -> memory.getNativeBytes() < 2L * Long.BYTES * rowCount / 2);
        assertThat(index.putKeys(createKeys(1, new long[] {rowCount}), 0, 1, rowCount + KEY_COUNT))
                .containsExactly(rowCount);
    }

    private static void putSequentialKeys(PartitionedKeyIndex index, int startRow, int endRow) {
        for (int row = startRow; row < endRow; row += 50) {
            index.putKeys(createKeys(1, LongStream.range(row, row + 50).toArray()), 0, 50, row);
        }
    }

    private static void collectUntil(BooleanSupplier condition) {
        for (int step = 0; step < 500 && !condition.getAsBoolean(); step++) {
            ManagementFactory.getMemoryMXBean().gc();
        }
        assertThat(condition.getAsBoolean()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, true", "3, true"})
    void rowGroupKeysFindExactlyTheirRows(int columnCount, boolean isShuffled) {
        List<Long> ids = new ArrayList<>(
                LongStream.range(0, KEY_COUNT).map(id -> 2 * id).boxed().toList());
        if (isShuffled) {
            Collections.shuffle(ids, random);
        }
        RowGroupKeys index = new RowGroupKeys(createKeys(columnCount, Longs.toArray(ids)), memory);
        KeyDigests keys =
                createKeys(columnCount, LongStream.range(0, 2 * KEY_COUNT).toArray());

        for (int id = 0; id < keys.size(); id += 2) {
            assertThat(ids.get(index.findRow(keys, id))).isEqualTo(id);
            assertThat(index.findRow(keys, id + 1)).isEqualTo(RowGroupKeys.ABSENT);
        }
        assertThatThrownBy(() -> new RowGroupKeys(createKeys(columnCount, new long[] {1, 2, 2}), memory))
                .hasMessageContaining("same key");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void bloomFilterAdmitsAllOfItsKeysAndFewOthers(int columnCount) {
        KeyDigests added =
                createKeys(columnCount, LongStream.range(0, KEY_COUNT).toArray());
        KeyDigests absent = createKeys(
                columnCount, LongStream.range(KEY_COUNT, 2 * KEY_COUNT).toArray());
        KeyBloomFilter filter = new KeyBloomFilter(KEY_COUNT, memory);
        assertThat(filter.mayContainAny(added)).isFalse();

        filter.addKeys(added);

        assertThat(IntStream.range(0, KEY_COUNT)).allMatch(index -> filter.mayContain(added, index));
        assertThat(IntStream.range(0, KEY_COUNT).filter(index -> filter.mayContain(absent, index)))
                .hasSizeLessThan(KEY_COUNT / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4, 9, 20, 45, 63, 64})
    void sortedLongsFindTheLowestIndexOfAValue(int valueBits) {
        for (int size : new int[] {1, 2, 255, 256, 257, 512, 3000}) {
            long[] values = random.longs(size)
                    .map(value -> valueBits == 0 ? 7 : value >> (Long.SIZE - valueBits))
                    .map(value ->
                            random.nextInt(400) == 0 ? random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE : value)
                    .sorted()
                    .toArray();
            SortedLongs sorted = new SortedLongs(values, memory);
            LongStream.of(values)
                    .flatMap(value -> LongStream.of(
                            value - 1, value, value + 1, value ^ random.nextLong() >>> random.nextInt(64)))
                    .forEach(value -> {
                        int lowerCount = BinarySearch.findPartitionPoint(0, size, index -> values[index] < value);
                        assertThat(sorted.findValue(value))
                                .isEqualTo(lowerCount < size && values[lowerCount] == value ? lowerCount : ~lowerCount);
                        assertThat(sorted.countValuesUpTo(value))
                                .isEqualTo(BinarySearch.findPartitionPoint(0, size, index -> values[index] <= value));
                    });
        }
    }

    @Test
    void digestsOfTextKeysDependOnColumnBoundaries() {
        assertThat(digestTexts("ab", "c").first())
                .isEqualTo(digestTexts("ab", "c").first())
                .isNotEqualTo(digestTexts("a", "bc").first());
    }

    @Test
    void keyBoundsAdmitEveryKeyAndSkipWideGaps() {
        long[] ids = LongStream.concat(
                        LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE), random.longs(KEY_COUNT, 0, 1 << 30))
                .toArray();

        ScanBounds bounds = KeyRanges.findKeyBounds(defineTable(1), List.of(LongVector.of(ids)));

        assertThat(LongStream.of(ids)).allMatch(id -> bounds.overlaps(0, id, id));
        assertThat(bounds.overlaps(0, 1L << 30, Long.MAX_VALUE - 1)).isFalse();
        assertThat(bounds.ranges().get(0)).hasSizeLessThanOrEqualTo(1024);
    }

    @Test
    void listsKeysOnlyIfEveryColumnHasPoints() {
        TableDefinition table = defineTable(2);
        List<ValueRange> points = List.of(createRange(1, 1), createRange(5, 5));

        KeyDigests keys = KeyDigests.listPoints(table, new ScanBounds(Map.of(0, points, 1, points)));

        assertThat(keys.first()).startsWith(1, 1, 5, 5);
        assertThat(keys.second()).startsWith(1, 5, 1, 5);
        assertThat(KeyDigests.listPoints(table, new ScanBounds(Map.of(0, points))))
                .isNull();
        assertThat(KeyDigests.listPoints(table, new ScanBounds(Map.of(0, points, 1, List.of(createRange(1, 2))))))
                .isNull();
    }

    private static ValueRange createRange(long low, long high) {
        return new ValueRange(Value.ofBigint(low), Value.ofBigint(high));
    }

    private static KeyDigests digestTexts(String first, String second) {
        return KeyDigests.of(
                Batch.of(VectorBuilder.repeat(Value.ofText(first), 1), VectorBuilder.repeat(Value.ofText(second), 1)));
    }

    /** Only the last column tells all keys apart. */
    private static KeyDigests createKeys(int columnCount, long[] ids) {
        List<Vector> columns = new ArrayList<>(Collections.nCopies(
                columnCount - 1,
                LongVector.of(LongStream.of(ids).map(id -> id % 3).toArray())));
        columns.add(LongVector.of(ids));
        return KeyDigests.of(new Batch(columns, ids.length));
    }

    private static TableDefinition defineTable(int columnCount) {
        List<Integer> key = IntStream.range(0, columnCount).boxed().toList();
        List<Column> columns = key.stream()
                .map(index -> new Column(index + 1, "key" + index, DataType.BIGINT, false))
                .toList();
        return new TableDefinition(1, "orders", columns, key, 16, key, null);
    }
}
