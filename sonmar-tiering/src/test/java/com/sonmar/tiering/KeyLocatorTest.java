package com.sonmar.tiering;

import static com.sonmar.tiering.KeyedFiles.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.keyed.KeyChangeLog;
import com.sonmar.keyed.KeyChanges;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.KeyLocator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Searches files of several row groups in an object store. */
class KeyLocatorTest {
    private static final int ROW_COUNT = 500_000;

    @TempDir
    static Path directory;

    private static TieringFixture fixture;
    private static ArchiveReader reader;

    private final Random random = new Random(1);

    /** Change {@code i} is of {@code ids[i]}, at position {@code i / 2}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Log(long[] ids, long getStartPosition, long getEndPosition) implements KeyChangeLog {
        @Override
        public void forEachKeyChange(long startPosition, long endPosition, Consumer<KeyChanges> consumer) {
            consumer.accept(new KeyChanges(
                    toDigests(ids),
                    LongStream.range(0, ids.length).map(index -> index / 2).toArray()));
        }
    }

    @BeforeAll
    static void startStore() {
        fixture = new TieringFixture(directory, Map.of());
        reader = new ArchiveReader(fixture.store, 64 << 20);
    }

    @AfterAll
    static void stopStore() {
        fixture.close();
    }

    /** The files of earlier releases are sorted by time alone, as those of a table without a key are. */
    @ParameterizedTest
    @CsvSource({"true, 1073741824", "false, 1073741824", "true, 2000000"})
    void findsEachKeyWithinTheSizeLimit(boolean isSortedByKey, long maxIndexBytes) {
        TableDefinition unkeyed = new TableDefinition(1, "events", TABLE.columns(), List.of(), 16, List.of(), 1);
        ArchiveFile file = KeyedFiles.writeFile(
                fixture.store,
                isSortedByKey ? TABLE : unkeyed,
                random.longs(ROW_COUNT).map(id -> id * 2).toArray(),
                Duration.ofHours(1));
        long[] idsByRow = readIds(file);
        KeyLocator locator = createLocator(maxIndexBytes);

        for (int round = 0; round < 10; round++) {
            int[] rows = random.ints(20_000, 0, ROW_COUNT).toArray();
            long[] ids = new long[rows.length];
            Arrays.setAll(ids, index -> idsByRow[rows[index]] + index % 2);
            int[] foundRows = new int[rows.length];
            locator.matchKeys(TABLE, file, toDigests(ids), (index, row) -> foundRows[index] += row + 1);
            assertThat(foundRows)
                    .isEqualTo(IntStream.range(0, rows.length)
                            .map(index -> index % 2 == 0 ? rows[index] + 1 : 0)
                            .toArray());
            assertThat(locator.getIndexBytes()).isLessThanOrEqualTo(maxIndexBytes);
        }
        locator.evictFile(file);
        assertThat(locator.getIndexBytes()).isZero();
    }

    @Test
    void rowGroupsDivideTheKeysOfAShortPeriodAndTheTimesOfALongOne() {
        long[] ids = random.longs(ROW_COUNT).toArray();
        ArchiveFile shortFile = KeyedFiles.writeFile(fixture.store, TABLE, ids, Duration.ofMinutes(10));
        ArchiveFile longFile = KeyedFiles.writeFile(fixture.store, TABLE, ids, Duration.ofMinutes(11));

        assertThat(readIds(shortFile)).isEqualTo(LongStream.of(ids).sorted().toArray());
        assertThat(reader.listRowGroups(TABLE, longFile, ScanBounds.ALL).stream()
                        .flatMap(rowGroup -> Stream.of(rowGroup.minTime(), rowGroup.maxTime())))
                .hasSizeGreaterThan(2)
                .isSorted();
    }

    @Test
    void sequentialKeysTakeUnderOneByteEachAndOnlyInTheSearchedRowGroups() {
        // One shard of 16, whose keys are committed slightly out of order.
        long[] ids = LongStream.range(0, 16L * ROW_COUNT)
                .map(id -> id ^ 1023)
                .filter(_ -> random.nextInt(16) == 0)
                .toArray();
        ArchiveFile file = KeyedFiles.writeFile(fixture.store, TABLE, ids, Duration.ofHours(1));
        KeyLocator locator = createLocator(1 << 30);

        assertThat(locator.findRows(TABLE, file, toDigests(-1, ids[0])).getCardinality())
                .isOne();
        await().untilAsserted(() -> assertThat(locator.getIndexBytes()).isBetween(1L, ROW_COUNT / 4L));
        assertThat(locator.findRows(TABLE, file, toDigests(ids)).getCardinality())
                .isEqualTo(ids.length);
        await().untilAsserted(
                        () -> assertThat(locator.getIndexBytes()).isBetween(ids.length * 4L / 5, (long) ids.length));

        long[] mostlyAbsentIds = LongStream.range(0, 2L * ROW_COUNT).toArray();
        await().until(() -> {
            locator.findRows(TABLE, file, toDigests(mostlyAbsentIds));
            return locator.getIndexBytes() > 2L * ids.length;
        });
    }

    @Test
    void supersededRowsAreThoseOfTheRangeInAnyOrderOfCuts() {
        ArchiveFile file = KeyedFiles.writeFile(
                fixture.store, TABLE, LongStream.range(0, 1000).toArray(), Duration.ZERO);
        long[] changedIds = random.longs(200, 0, 1200).toArray();
        KeyLocator locator = createLocator(1 << 30);

        for (int trial = 0; trial < 500; trial++) {
            int start = 20 * random.nextInt(3);
            int end = random.nextInt(start, 101);
            assertThat(locator.findSupersededRows(TABLE, file, new Log(changedIds, start, end))
                            .toArray())
                    .isEqualTo(Arrays.stream(changedIds, 2 * start, 2 * end)
                            .mapToInt(Math::toIntExact)
                            .filter(id -> id < 1000)
                            .distinct()
                            .sorted()
                            .toArray());
        }
    }

    private static KeyLocator createLocator(long maxIndexBytes) {
        return new KeyLocator(
                reader,
                new SpillableMemory(1 << 26, directory),
                new Settings(Map.of("archive.key-index-size", maxIndexBytes + "B")));
    }

    private static long[] readIds(ArchiveFile file) {
        LongStream.Builder ids = LongStream.builder();
        reader.readLiveRows(
                TABLE,
                file,
                List.of(0),
                rows -> Arrays.stream(((LongVector) rows.getColumn(0)).values(), 0, rows.rowCount())
                        .forEach(ids));
        return ids.build().toArray();
    }

    private static KeyDigests toDigests(long... ids) {
        return new KeyDigests(ids, null, ids.length);
    }
}
