package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Row groups, files and manifests are bounded by their decoded size. */
class LargeRowArchiveTest {
    private static final TableDefinition DOCUMENTS = new TableDefinition(
            1,
            "documents",
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "body", DataType.TEXT, true)),
            List.of(),
            2,
            List.of(),
            null);

    @ParameterizedTest
    @CsvSource({"120000, 1000", "120, 1000000", "15, 8000000"})
    void dividesOneBatchAmongBoundedRowGroupsAndFiles(int rowCount, int valueBytes, @TempDir Path directory)
            throws IOException {
        List<List<Object>> rows = LongStream.range(0, rowCount)
                .mapToObj(id -> List.<Object>of(id, createValue(id, valueBytes)))
                .toList();
        try (ArchiveFixture fixture = new ArchiveFixture(directory)) {
            TableEntry entry = appendRows(fixture, createEntry(DOCUMENTS), rows);

            assertThat(fixture.listFiles(entry))
                    .hasSizeGreaterThan(1)
                    .allSatisfy(file -> assertThat(fixture.reader.listRowGroups(DOCUMENTS, file, ScanBounds.ALL))
                            .allMatch(rowGroup -> (long) rowGroup.rowCount() * valueBytes <= 16 << 20));
            fixture.reader.readLiveRows(
                    DOCUMENTS,
                    fixture.listFiles(entry).getFirst(),
                    List.of(1),
                    batch -> assertThat((long) batch.rowCount() * valueBytes)
                            .isLessThanOrEqualTo(Math.max(valueBytes, 4 << 20)));
            List<List<Object>> storedRows = fixture.readRows(entry, List.of(0, 1));
            storedRows.sort(Comparator.comparing(row -> (Long) row.getFirst()));
            assertThat(storedRows.equals(rows))
                    .as("the stored rows equal the written ones")
                    .isTrue();
        }
    }

    /** Release 0.4.0 acknowledged such a row, whose array has 2.1 GB without exponents. */
    @Test
    void storesAnArrayOfNumbersWithLongFractions(@TempDir Path directory) throws IOException {
        TableDefinition table = new TableDefinition(
                1,
                "samples",
                List.of(new Column(1, "readings", DataType.ofArray(DataType.NUMERIC), true)),
                List.of(),
                2,
                List.of(),
                null);
        List<List<Object>> rows = List.of(
                List.of(Collections.nCopies(131_000, new BigDecimal("-1.5e-16382"))),
                List.of(Arrays.asList(new BigDecimal("0.00000010"), null, new BigDecimal("0e-100"), BigDecimal.TEN)),
                List.of(List.of()));
        try (ArchiveFixture fixture = new ArchiveFixture(directory)) {
            TableEntry entry = appendRows(fixture, createEntry(table), rows);

            assertThat(Set.copyOf(fixture.readRows(entry, List.of(0))).equals(Set.copyOf(rows)))
                    .as("the stored rows equal the written ones")
                    .isTrue();
        }
    }

    @Test
    void limitsTheStatisticsInManifestsOfAWideTable(@TempDir Path directory) throws IOException {
        List<Column> columns = IntStream.rangeClosed(1, 1600)
                .mapToObj(id -> new Column(id, "c" + id, DataType.BIGINT, false))
                .toList();
        int keyColumn = 1200;
        TableDefinition table =
                new TableDefinition(1, "features", columns, List.of(keyColumn), 2, List.of(keyColumn), null);
        try (ArchiveFixture fixture = new ArchiveFixture(directory)) {
            // With all columns in the key, the first manifest has all statistics, as one of layout version 1 does.
            List<Integer> allColumns = IntStream.range(0, columns.size())
                    .mapToObj(index -> (keyColumn + index) % columns.size())
                    .toList();
            TableEntry first = appendRows(
                    fixture,
                    createEntry(new TableDefinition(1, "features", columns, allColumns, 2, List.of(keyColumn), null)),
                    List.of(Collections.nCopies(columns.size(), 0L)));
            TableEntry entry = createEntry(table).withArchive(first.archive());
            for (long value = 1; value < 3; value++) {
                entry = appendRows(fixture, entry, List.of(Collections.nCopies(columns.size(), value)));
            }
            ArchiveSnapshot snapshot = new Archive(fixture.store).loadSnapshot(entry);

            List<Integer> statisticsCounts = new ArrayList<>();
            snapshot.getManifests()
                    .readFiles(
                            snapshot.getGroups().getFirst().getDataManifest(),
                            Manifests.ALL_FIELDS,
                            file -> statisticsCounts.add(file.valueCounts().size()));
            assertThat(statisticsCounts).containsExactly(104, 104, 104);
            assertThat(snapshot.planFiles(createEqualityBounds(99))).hasSize(1);
            assertThat(snapshot.planFiles(createEqualityBounds(keyColumn))).hasSize(1);
            assertThat(snapshot.planFiles(createEqualityBounds(100))).hasSize(3);
        }
    }

    private static ScanBounds createEqualityBounds(int column) {
        return new ScanBounds(Map.of(column, List.of(new ValueRange(Value.ofBigint(1), Value.ofBigint(1)))));
    }

    private static TableEntry createEntry(TableDefinition table) {
        return new TableEntry(table, List.of(0L, 0L), null, false);
    }

    private static TableEntry appendRows(ArchiveFixture fixture, TableEntry entry, List<List<Object>> rows) {
        long firstOffset = fixture.archive.loadCoverage(entry).offsets()[1];
        return fixture.applyChange(
                entry,
                fixture.createTiering(entry, fixture.writeRows(entry.definition(), rows, firstOffset), Map.of()));
    }

    private static ByteString createValue(long id, int valueBytes) {
        byte[] bytes = new byte[valueBytes];
        ByteBuffer.wrap(bytes).putLong(id);
        return new ByteString(bytes);
    }
}
