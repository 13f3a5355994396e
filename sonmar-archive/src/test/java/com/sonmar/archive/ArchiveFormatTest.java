package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** Reads what the archive wrote, with its own reader and with Iceberg's. */
class ArchiveFormatTest {
    private static final long DAY = Interval.MICROS_PER_DAY;
    private static final List<DataType> TYPES = List.of(
            DataType.TIMESTAMPTZ,
            DataType.BOOLEAN,
            DataType.SMALLINT,
            DataType.INTEGER,
            DataType.BIGINT,
            DataType.REAL,
            DataType.DOUBLE,
            DataType.ofNumeric(7, 2),
            DataType.ofNumeric(18, 4),
            DataType.ofNumeric(38, 10),
            DataType.TEXT,
            DataType.ofVarchar(300),
            DataType.DATE,
            DataType.TIMESTAMP,
            DataType.UUID,
            DataType.BYTEA,
            DataType.JSONB);
    private static final TableDefinition ORDERS = new TableDefinition(
            1,
            "orders",
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "time", DataType.TIMESTAMPTZ, true)),
            List.of(0),
            2,
            List.of(0),
            1);

    private ArchiveFixture fixture;

    @BeforeEach
    void startStore(@TempDir Path directory) throws IOException {
        fixture = new ArchiveFixture(directory);
    }

    @AfterEach
    void stopStore() {
        fixture.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 0", "3, 1000, 1", "2049, 1, 0.5", "9000, 5, 0.01", "40000, 1000000, 0", "20000, 1000000, 0.3"
    })
    void bothReadersReturnEveryType(int rowCount, int distinctCount, double nullFraction) throws IOException {
        List<Column> columns = IntStream.range(0, TYPES.size())
                .mapToObj(index -> new Column(index + 1, "Column " + index, TYPES.get(index), true))
                .toList();
        TableDefinition table = new TableDefinition(1, "all_types", columns, List.of(), 2, List.of(), 0);
        Random random = new Random(rowCount);
        List<List<Object>> rows = Stream.generate(() -> TYPES.stream()
                        .map(type -> random.nextDouble() < nullFraction
                                ? null
                                : createValue(type, new SplittableRandom(random.nextInt(distinctCount))))
                        .toList())
                .limit(rowCount)
                .toList();
        TableEntry entry = appendRows(createEntry(table), rows);

        List<List<Object>> expectedRows = IntStream.range(0, rowCount)
                .mapToObj(row -> Stream.concat(rows.get(row).stream(), Stream.of(1L, (long) row))
                        .toList())
                .toList();
        List<Integer> scanColumns = StoredColumns.getWholeRowColumns(table).subList(0, TYPES.size() + 2);
        assertThat(sortByLastColumn(fixture.readRows(entry, scanColumns))).isEqualTo(expectedRows);
        assertThat(sortByLastColumn(readWithIceberg(entry, Expressions.alwaysTrue())))
                .isEqualTo(expectedRows);
        assertThat(sortByLastColumn(fixture.readRows(entry, List.of(HiddenColumn.ROW_IDENTITY.getIndex())))
                        .getLast())
                .containsExactly(HiddenColumn.toRowIdentity(1, rowCount - 1));
    }

    @Test
    void keepsOneDeletionVectorPerFileUntilCompactionRemovesIt() throws IOException {
        TableEntry entry = appendRows(createEntry(ORDERS), createOrders(0, 100, DAY / 10));
        entry = appendRows(entry, createOrders(100, 200, 1));
        RoaringBitmap deletedRows = new RoaringBitmap();
        for (int round = 0; round < 3; round++) {
            deletedRows.add(round * 7);
            Map<ArchiveFile, RoaringBitmap> deletions =
                    fixture.listFiles(entry).stream().collect(Collectors.toMap(file -> file, file -> deletedRows));
            entry = fixture.applyChange(entry, fixture.createTiering(entry, List.of(), deletions));

            List<Object> expectedIds = LongStream.range(0, 200)
                    .filter(id -> !deletedRows.contains((int) id % 100))
                    .<Object>mapToObj(id -> id)
                    .toList();
            assertThat(fixture.readRows(entry, List.of(0)))
                    .map(List::getFirst)
                    .containsExactlyInAnyOrderElementsOf(expectedIds);
            assertThat(readWithIceberg(entry, Expressions.alwaysTrue()))
                    .map(List::getFirst)
                    .containsExactlyInAnyOrderElementsOf(expectedIds);
            assertThat(loadIcebergTable(entry).currentSnapshot().summary()).containsEntry("total-delete-files", "2");
        }

        LogCoverage coverage = fixture.archive.loadCoverage(entry);
        entry = fixture.applyChange(
                entry,
                new SnapshotChange.Compaction(
                        fixture.listFiles(entry), fixture.writeRows(ORDERS, createOrders(1, 3, 1), 0)));

        assertThat(readWithIceberg(entry, Expressions.alwaysTrue()))
                .map(List::getFirst)
                .containsExactly(1L, 2L);
        assertThat(fixture.archive.loadCoverage(entry)).isEqualTo(coverage);
        assertThat(loadIcebergTable(entry).currentSnapshot().summary())
                .containsEntry("total-delete-files", "0")
                .containsEntry("sonmar.offsets", entry.archive().offsetsLocation());
    }

    @Test
    void prunesFilesAndRowGroupsByTime() throws IOException {
        long step = DAY / 300_000;
        TableEntry entry =
                appendRows(createEntry(ORDERS), createOrders(0, 600_000, step).reversed());
        ScanBounds bounds = new ScanBounds(Map.of(
                1,
                List.of(new ValueRange(
                        new Value(DataType.TIMESTAMPTZ, DAY), new Value(DataType.TIMESTAMPTZ, DAY + step)))));

        List<ArchiveFile> files = fixture.archive.loadSnapshot(entry).planFiles(bounds);

        assertThat(files).map(ArchiveFile::day).containsExactly(1);
        assertThat(fixture.reader.listRowGroups(ORDERS, files.getFirst(), ScanBounds.ALL))
                .hasSize(3);
        assertThat(fixture.reader.listRowGroups(ORDERS, files.getFirst(), bounds))
                .map(RowGroup::minTime)
                .containsExactly(DAY);
        assertThat(readWithIceberg(entry, Expressions.equal("time", DAY)))
                .map(List::getFirst)
                .containsExactly(300_000L);
    }

    @Test
    void writesLateRowsOfManyDaysToOneFile() {
        List<List<Object>> rows = new ArrayList<>(createOrders(1, 2000, -DAY));
        rows.addAll(createOrders(2000, 22_000, 1));

        assertThat(fixture.writeRows(ORDERS, rows, 0))
                .map(written -> written.file().day())
                .containsExactly(0, null);
    }

    @Test
    void keepsLateRowsOfTheSameDayOutOfALargeFile() {
        List<List<Object>> rows = new ArrayList<>(createOrders(0, 1000, 100_000));
        rows.addAll(createOrders(1_000_000, 1_300_000, 1000));

        assertThat(fixture.writeRows(ORDERS, rows, 0))
                .map(written -> written.file().sortRange())
                .containsExactly(new IntegerRange(1_000_000_000, 1_299_999_000), new IntegerRange(0, 99_900_000));
    }

    @Test
    void keepsMetadataBoundedAndReferencesOnlyWhatRetainedSnapshotsNeed() {
        List<TableEntry> entries = new ArrayList<>(List.of(createEntry(ORDERS)));
        for (int round = 0; round < 40; round++) {
            entries.add(appendRows(entries.getLast(), createOrders(round, round + 1, 1)));
        }
        Table table = loadIcebergTable(entries.getLast());
        assertThat(table.snapshots()).hasSize(1);
        assertThat(table.currentSnapshot().allManifests(table.io())).hasSizeLessThanOrEqualTo(16);

        List<TableEntry> retained = entries.subList(25, 41);
        Set<String> referenced = fixture.archive.findReferencedLocations(retained);
        fixture.store.list(fixture.locations.tableLocation()).stream()
                .filter(location -> !referenced.contains(location))
                .forEach(fixture.store::delete);

        Archive uncachedArchive = new Archive(fixture.store);
        for (TableEntry entry : retained) {
            assertThat(uncachedArchive.loadSnapshot(entry).planFiles(ScanBounds.ALL))
                    .hasSize(entries.indexOf(entry))
                    .allMatch(file -> referenced.contains(file.path()));
            assertThat(uncachedArchive.loadCoverage(entry).offsets()[1]).isEqualTo(entries.indexOf(entry));
        }
        assertThat(referenced).doesNotContain(entries.get(24).archive().metadataLocation());
    }

    private static TableEntry createEntry(TableDefinition table) {
        return new TableEntry(table, List.of(0L, 0L), null, false);
    }

    private static List<List<Object>> createOrders(long firstId, long endId, long microsPerId) {
        return LongStream.range(firstId, endId)
                .mapToObj(id -> List.<Object>of(id, id * microsPerId))
                .toList();
    }

    private TableEntry appendRows(TableEntry entry, List<List<Object>> rows) {
        List<WrittenFile> files = fixture.writeRows(
                entry.definition(), rows, fixture.archive.loadCoverage(entry).offsets()[1]);
        return fixture.applyChange(entry, fixture.createTiering(entry, files, Map.of()));
    }

    private static List<List<Object>> sortByLastColumn(List<List<Object>> rows) {
        return rows.stream()
                .sorted(Comparator.comparing(row -> (Long) row.getLast()))
                .toList();
    }

    private static Object createValue(DataType type, SplittableRandom random) {
        return switch (type.kind()) {
            case BOOLEAN -> random.nextLong(2);
            case SMALLINT -> (long) (short) random.nextInt();
            case INTEGER -> (long) random.nextInt();
            case BIGINT ->
                random.nextBoolean() ? random.nextLong() : random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
            case REAL -> (double) Float.intBitsToFloat(random.nextInt());
            case DOUBLE -> random.nextInt(9) == 0 ? -0.0 : Double.longBitsToDouble(random.nextLong());
            case NUMERIC -> {
                BigInteger unscaled = BigInteger.valueOf(random.nextLong())
                        .shiftLeft(60)
                        .remainder(BigInteger.TEN.pow(type.precision()));
                yield type.getRepresentation() == Representation.LONG
                        ? unscaled.longValueExact()
                        : new BigDecimal(unscaled, type.scale());
            }
            case DATE -> random.nextLong(-1_000_000, 1_000_000);
            case TIMESTAMPTZ -> random.nextLong(-DAY, DAY);
            case TIMESTAMP -> random.nextLong(-100_000 * DAY, 100_000 * DAY);
            case UUID, BYTEA -> {
                byte[] bytes = new byte[type.kind() == TypeKind.UUID ? 16 : random.nextInt(4)];
                random.nextBytes(bytes);
                yield new ByteString(bytes);
            }
            default ->
                ByteString.ofUtf8(
                        ("é" + random.nextInt()).repeat(random.nextInt(type.kind() == TypeKind.VARCHAR ? 20 : 2)));
        };
    }

    private Table loadIcebergTable(TableEntry entry) {
        return new BaseTable(
                new StaticTableOperations(entry.archive().metadataLocation(), new IcebergFileIo(fixture.store)),
                "table");
    }

    /** Returns the table's columns, {@code _bucket} and {@code _offset}. */
    private List<List<Object>> readWithIceberg(TableEntry entry, Expression filter) throws IOException {
        List<List<Object>> rows = new ArrayList<>();
        try (CloseableIterable<Record> records =
                IcebergGenerics.read(loadIcebergTable(entry)).where(filter).build()) {
            for (Record record : records) {
                rows.add(IntStream.range(0, entry.definition().columns().size() + 2)
                        .mapToObj(index -> toBoxedValue(record.get(index)))
                        .toList());
            }
        }
        return rows;
    }

    private static Object toBoxedValue(Object value) {
        return switch (value) {
            case null -> null;
            case Boolean flag -> flag ? 1L : 0L;
            case Integer number -> (long) number;
            case Float number -> (double) number;
            case BigDecimal number
            when number.scale() < 10 -> number.unscaledValue().longValueExact();
            case String text -> ByteString.ofUtf8(text);
            case ByteBuffer bytes -> new ByteString(ByteBuffers.toByteArray(bytes));
            case UUID uuid -> new ByteString(UUIDUtil.convert(uuid));
            case LocalDate date -> date.toEpochDay();
            case LocalDateTime time -> toBoxedValue(time.atOffset(ZoneOffset.UTC));
            case OffsetDateTime time -> ChronoUnit.MICROS.between(Instant.EPOCH, time.toInstant());
            default -> value;
        };
    }
}
