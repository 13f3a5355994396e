package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sonmar.archive.parquet.ColumnStatistics;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Applies random changes to thousands of files, so that groups split and join, and compares each snapshot with a model. */
class FileGroupTest {
    private static final int DAY_COUNT = 1000;
    private static final List<Column> COLUMNS =
            List.of(new Column(1, "id", DataType.TEXT, false), new Column(2, "day", DataType.DATE, false));

    private final Random random = new Random(1);
    private final Map<String, IntegerRange> expectedDays = new HashMap<>();
    private final Map<String, Integer> expectedLiveCounts = new HashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void plansAndReplacedObjectsEqualTheModel(boolean hasTimeColumn, @TempDir Path directory) throws IOException {
        TableDefinition table =
                new TableDefinition(1, "t", COLUMNS, List.of(0), 2, List.of(0), hasTimeColumn ? 1 : null);
        try (ArchiveFixture fixture = new ArchiveFixture(directory)) {
            List<TableEntry> entries = new ArrayList<>(List.of(new TableEntry(table, List.of(0L, 0L), null, false)));
            List<Integer> groupCounts = new ArrayList<>();
            for (int step = 0; step < 14; step++) {
                TableEntry entry =
                        fixture.applyChange(entries.getLast(), createChange(fixture, entries.getLast(), step));
                entries.add(entry);
                ArchiveSnapshot snapshot = new Archive(fixture.store).loadSnapshot(entry);
                checkPlans(snapshot);
                assertThat(planWithIceberg(fixture, entry)).isEqualTo(expectedLiveCounts);
                groupCounts.add(snapshot.getGroups().size());
            }
            assertThat(Collections.max(groupCounts)).isGreaterThan(4).isGreaterThan(groupCounts.getLast());
            for (int index = 1; index < entries.size() - 1; index++) {
                checkExclusiveObjects(
                        fixture.archive,
                        entries.get(random.nextInt(index)),
                        entries.get(index),
                        entries.get(random.nextInt(index + 1, entries.size())));
            }
        }
    }

    private SnapshotChange createChange(ArchiveFixture fixture, TableEntry entry, int step) {
        List<ArchiveFile> files = fixture.listFiles(entry);
        List<WrittenFile> addedFiles = Stream.generate(() -> createFile(fixture, entry.definition()))
                .limit(step < 3 ? 2500 : random.nextInt(3))
                .toList();
        if (step > 3 && step % 3 == 0) {
            int start = random.nextInt(files.size() / 2);
            List<ArchiveFile> removedFiles = files.subList(start, start + files.size() / 2).stream()
                    .filter(_ -> step == 6 || random.nextInt(10) > 0)
                    .toList();
            removedFiles.forEach(file -> expectedDays.remove(file.path()));
            expectedLiveCounts.keySet().retainAll(expectedDays.keySet());
            return new SnapshotChange.Retention(removedFiles, addedFiles, Long.MAX_VALUE);
        }
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        for (ArchiveFile file : files) {
            if (random.nextInt(file.deletionVector() == null ? 300 : 3) == 0) {
                int liveCount = expectedLiveCounts.merge(file.path(), -1, Integer::sum);
                deletedRows.put(file, RoaringBitmap.bitmapOfRange(liveCount, file.rowCount()));
            }
        }
        return fixture.createTiering(entry, addedFiles, deletedRows);
    }

    private WrittenFile createFile(ArchiveFixture fixture, TableDefinition table) {
        int day = random.nextInt(DAY_COUNT);
        IntegerRange days = new IntegerRange(day, day + (random.nextInt(10) == 0 ? 50L : 0L));
        boolean isSorted = table.timeColumn() != null;
        ArchiveFile file = new ArchiveFile(
                fixture.locations.getDataLocation(UUID.randomUUID(), 1),
                1000,
                100,
                1,
                isSorted && days.max() == day ? day : null,
                isSorted ? days : IntegerRange.EMPTY,
                null);
        expectedDays.put(file.path(), days);
        expectedLiveCounts.put(file.path(), file.rowCount());
        return new WrittenFile(
                file,
                COLUMNS,
                List.of(
                        new ColumnStatistics(0, 100, null, null),
                        new ColumnStatistics(0, 100, days.min(), days.max())));
    }

    private void checkPlans(ArchiveSnapshot snapshot) {
        assertThat(snapshot.planFiles(ScanBounds.ALL).stream()
                        .collect(Collectors.toMap(ArchiveFile::path, ArchiveFile::getLiveRowCount)))
                .isEqualTo(expectedLiveCounts);
        assertThat(snapshot.findTotals().orElseThrow())
                .returns(
                        expectedLiveCounts.values().stream()
                                .mapToLong(count -> count)
                                .sum(),
                        SnapshotTotals::rowCount)
                .returns(1000L * expectedDays.size(), SnapshotTotals::sizeInBytes);
        LongStream.range(0, DAY_COUNT).forEach(day -> {
            Value value = new Value(DataType.DATE, day);
            assertThat(snapshot.planFiles(new ScanBounds(Map.of(1, List.of(new ValueRange(value, value))))).stream()
                            .map(ArchiveFile::path)
                            .collect(Collectors.toSet()))
                    .isEqualTo(Set.copyOf(
                            Maps.filterValues(expectedDays, days -> days.min() <= day && day <= days.max())
                                    .keySet()));
        });
    }

    private static Map<String, Integer> planWithIceberg(ArchiveFixture fixture, TableEntry entry) throws IOException {
        Map<String, Integer> liveCounts = new HashMap<>();
        Set<Long> firstRowIds = new HashSet<>();
        BaseTable table = new BaseTable(
                new StaticTableOperations(entry.archive().metadataLocation(), fixture.archive.getFileIo()),
                "t",
                _ -> {});
        try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
            for (FileScanTask task : tasks) {
                liveCounts.put(task.file().location(), (int) (task.file().recordCount()
                        - task.deletes().stream()
                                .mapToLong(DeleteFile::recordCount)
                                .sum()));
                assertThat(firstRowIds.add(task.file().firstRowId())).isTrue();
            }
        }
        return liveCounts;
    }

    private static void checkExclusiveObjects(
            Archive archive, TableEntry predecessor, TableEntry entry, TableEntry successor) {
        Set<String> locations = ConcurrentHashMap.newKeySet();
        assertThat(new SnapshotObjects(archive, entry)
                        .findExclusiveLocations(
                                new SnapshotObjects(archive, predecessor),
                                new SnapshotObjects(archive, successor),
                                locations::addAll))
                .isTrue();
        Set<String> expectedLocations = archive.findReferencedLocations(List.of(entry));
        expectedLocations.removeAll(archive.findReferencedLocations(List.of(predecessor, successor)));
        assertThat(locations).isNotEmpty().isEqualTo(expectedLocations);
    }
}
