package com.sonmar.tiering.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.sonmar.archive.ImportLedger;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import com.sonmar.tiering.TieringFixture;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import stores exactly the values of one version of each file, once, or fails. */
class ImportIntegrityTest {
    private static final Column ID = new Column(1, "id", DataType.BIGINT, false);
    private static final Column MONTH = new Column(2, "month", DataType.INTEGER, true);
    private static final Column DAY = new Column(3, "day", DataType.DATE, true);

    private static TieringFixture fixture;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) {
        fixture = new TieringFixture(clusterDirectory, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    /** pyarrow 5.0.0 wrote the file, and states that its dictionary column has no null. */
    @Test
    void readsTheNullsThatAStatisticDenies() throws IOException {
        TableDefinition table = createTable(DataType.TEXT);
        copyResource("pyarrow-5.parquet");
        importDirectory(table);
        assertThat(readRows(table, 0, 1))
                .filteredOn(row -> row.getLast() == null)
                .map(List::getFirst)
                .containsExactly(62L, 537L, 549L);
    }

    /** DuckDB 1.5.1 wrote the file, with 32-bit integers whose differences have 33 bits. */
    @Test
    void readsWideDifferences() throws IOException {
        TableDefinition table =
                fixture.createTable(List.of(new Column(1, "n", DataType.INTEGER, true)), List.of(), null);
        copyResource("duckdb-v2.parquet");
        importDirectory(table);
        assertThat(readRows(table, 0).stream()
                        .mapToLong(row -> (Long) row.getFirst())
                        .sum())
                .isEqualTo(2_737_294_706L);
    }

    static Stream<Arguments> listDirectoryValues() {
        return Stream.of(
                Arguments.of(DataType.ofNumeric(10, 2), "1.239", "1.230"),
                Arguments.of(
                        DataType.TIMESTAMP, "2024-01-01 10%3A00%3A00.123456789", "2024-01-01 10%3A00%3A00.123456000Z"),
                Arguments.of(DataType.TIMESTAMP, "2024-01-01 10%3A00%3A00+02", "2024-01-01 10%3A00%3A00"),
                Arguments.of(DataType.DATE, "2024-01-01 10%3A00%3A00", "2024-01-01 00%3A00%3A00"),
                Arguments.of(DataType.REAL, "16777217", "0.1"),
                Arguments.of(DataType.DOUBLE, "9007199254740993", "1e+30"),
                Arguments.of(DataType.DOUBLE, "0.100000000000000001", "0.10000000000000001"),
                Arguments.of(DataType.ofVarchar(3), "abc%20", "ab%20"));
    }

    @ParameterizedTest
    @MethodSource("listDirectoryValues")
    void refusesADirectoryValueThatWouldChange(DataType type, String lossyText, String exactText) throws IOException {
        TableDefinition table = createTable(type);
        Path lossyFile = writeIds("v=" + lossyText + "/a.parquet", 1);
        assertThatThrownBy(() -> importDirectory(table))
                .hasMessageContainingAll("column \"v\"", lossyText, "without loss");
        Files.delete(lossyFile);
        writeIds("v=" + exactText + "/a.parquet", 1);
        assertThat(importDirectory(table).rowCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"America/Denver, '', false", "+08:00, '', false", "America/Denver, -07, true", "Etc/UTC, '', true"})
    void refusesADirectoryTimeThatSparkWroteInAnotherZone(String zone, String offset, boolean isAccepted)
            throws IOException {
        TableDefinition table = createTable(DataType.TIMESTAMPTZ);
        ParquetFiles.writeFile(
                directory.resolve("v=2024-01-01 10%3A00%3A00" + offset + "/a.parquet"),
                "required int64 id;",
                List.of(List.of(1L)),
                writer -> writer.withExtraMetaData(Map.of("org.apache.spark.timeZone", zone)));
        if (isAccepted) {
            assertThat(importDirectory(table).rowCount()).isEqualTo(1);
        } else {
            assertThatThrownBy(() -> importDirectory(table)).hasMessageContainingAll("column \"v\"", zone);
        }
    }

    @ParameterizedTest
    @CsvSource({"2024-01-01 10%3A00%3A00, false", "2024-01-01 10%3A00%3A00+00, true", "2024-01-01, true"})
    void refusesADirectoryTimeThatSparkWroteInAnUnknownZone(String text, boolean isAccepted) throws IOException {
        TableDefinition table = createTable(DataType.TIMESTAMPTZ);
        ParquetFiles.writeFile(
                directory.resolve("v=" + text + "/a.parquet"),
                "required int64 id;",
                List.of(List.of(1L)),
                writer -> writer.withExtraMetaData(Map.of("org.apache.spark.version", "4.0.0")));
        if (isAccepted) {
            assertThat(importDirectory(table).rowCount()).isEqualTo(1);
        } else {
            assertThatThrownBy(() -> importDirectory(table)).hasMessageContainingAll("column \"v\"", "UTC offset");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFalseNullCountHidesNoNullFromAConstraint(boolean isKey) throws IOException {
        TableDefinition table = fixture.createTable(
                List.of(ID, new Column(2, "v", DataType.TEXT, false)), isKey ? List.of(0, 1) : List.of(), null);
        copyResource("pyarrow-5.parquet");
        assertThatThrownBy(() -> importDirectory(table)).hasMessageContainingAll("column \"v\"", "not-null");
    }

    static Stream<Arguments> listLossyValues() {
        return Stream.of(
                Arguments.of("binary v (STRING)", "abc  ", DataType.ofVarchar(3)),
                Arguments.of("int64 v", 123_456_790L, DataType.REAL));
    }

    @ParameterizedTest
    @MethodSource("listLossyValues")
    void refusesAColumnValueThatWouldChange(String field, Object value, DataType type) throws IOException {
        TableDefinition table = createTable(type);
        writeValue(field, value);
        assertThatThrownBy(() -> importDirectory(table)).hasMessageContaining("without loss");
    }

    @Test
    void refusesATimeWhoseZoneWouldBeMisread() throws IOException {
        TableDefinition table = createTable(DataType.ofArray(DataType.TIME));
        writeValue("binary v (STRING)", "{10:00:00+02}");
        assertThatThrownBy(() -> importDirectory(table)).hasMessageContaining("would lose its offset");

        Files.delete(directory.resolve("a.parquet"));
        writeIds("v=2024-03-04 10%3A00 IST/a.parquet", 1);
        assertThatThrownBy(() -> importDirectory(createTable(DataType.TIMESTAMPTZ)))
                .hasMessageContaining("IST is ambiguous");
    }

    @Test
    void convertsALargeDoubleToItsExactInteger() throws IOException {
        TableDefinition table = createTable(DataType.ofNumeric(20, 0));
        writeValue("double v", 0x1p60);
        importDirectory(table);
        assertThat(readRows(table, 1)).containsExactly(List.of(BigDecimal.valueOf(1L << 60)));
    }

    static Stream<List<Column>> listAlteredColumns() {
        return Stream.of(List.of(ID, MONTH, DAY), List.of(ID, MONTH.withName("period")), List.of(ID));
    }

    @ParameterizedTest
    @MethodSource("listAlteredColumns")
    void skipsAnUnchangedFileAfterItsPartitionColumnsChange(List<Column> columns) throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID, MONTH), List.of(), null);
        writeIds("old/month=01/day=2024-01-01/a.parquet", 1, 2);
        importDirectory(table);
        alterTable(table, definition -> definition.withColumns(columns));
        Files.move(directory.resolve("old"), directory.resolve("new"));
        assertThat(importDirectory(table)).isEqualTo(new ImportResult(0, 0, 1));

        writeIds("new/month=02/day=2024-02-01/a.parquet", 1, 2);
        assertThat(importDirectory(table)).isEqualTo(new ImportResult(1, 2, 1));
    }

    @ParameterizedTest
    @MethodSource("listAlteredColumns")
    void recognizesALedgerEntryWithoutAnOrigin(List<Column> columns) throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID, MONTH), List.of(), null);
        Path known = writeIds("month=01/day=2024-01-01/a.parquet", 1, 2);
        Path unknown = writeIds("month=02/day=2024-02-01/a.parquet", 1, 2);
        String digest = Hashing.sha256()
                .newHasher()
                .putBytes(Files.readAllBytes(known))
                .putUnencodedChars("\0" + "2=1")
                .hash()
                .toString();
        ImportLedger ledger = new ImportLedger(List.of(new ImportLedger.Source(digest, known.toString(), 0, 2)));
        for (TableDefinition definition : List.of(table, table.withColumns(columns))) {
            List<SourceFile> files = List.of(new SourceFile(known, definition), new SourceFile(unknown, definition));
            assertThat(new ImportPlanner(definition, ledger, files, ChangedFilePolicy.REFUSE, _ -> {})
                            .getPlan()
                            .files())
                    .map(SourceFile::getPath)
                    .containsExactly(unknown);
        }
    }

    @Test
    void refusesToKeepALaterVersionWhoseEntryHasNoOrigin() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        List<ImportLedger.Source> versions = new ArrayList<>();
        for (long id = 0; id < 2; id++) {
            SourceFile file = new SourceFile(writeIds("a.parquet", id), table);
            versions.add(
                    new ImportLedger.Source(file.getDigest(), file.getPath().toString(), id, 1));
        }
        List<SourceFile> restored = List.of(new SourceFile(writeIds("a.parquet", 0), table));

        assertThatThrownBy(() -> new ImportPlanner(
                        table, new ImportLedger(versions), restored, ChangedFilePolicy.REPLACE, _ -> {}))
                .hasMessageContaining("content of an earlier version");
    }

    @Test
    void replacesAFileBehindASwitchedLink() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path link = directory.resolve("current");
        for (long release = 1; release <= 2; release++) {
            Files.deleteIfExists(link);
            Files.createSymbolicLink(
                    link, writeIds("release-" + release + "/a.parquet", release).getParent());
            createImporter(_ -> {})
                    .importFiles(table.name(), List.of(link.resolve("a.parquet")), ChangedFilePolicy.REPLACE);
            assertThat(readRows(table, 0)).containsExactly(List.of(release));
        }
    }

    @Test
    void keepsTheRowsOfAnotherFileThatALinkOnceNamed() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path link = Files.createSymbolicLink(
                directory.resolve("latest"), writeIds("day-1/a.parquet", 1).getParent());
        createImporter(_ -> {}).importFiles(table.name(), List.of(link), ChangedFilePolicy.REPLACE);
        Path secondDay = writeIds("day-2/a.parquet", 2).getParent();
        Files.delete(link);
        Files.createSymbolicLink(link, secondDay);
        createImporter(_ -> {}).importFiles(table.name(), List.of(secondDay), ChangedFilePolicy.REPLACE);
        assertThat(readRows(table, 0)).containsExactlyInAnyOrder(List.of(1L), List.of(2L));
    }

    @Test
    void refusesAFileThatWasRenamedAndThenChanged() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path file = writeIds("a.parquet", 1);
        importDirectory(table);
        Files.move(file, directory.resolve("b.parquet"));
        importDirectory(table);
        writeIds("b.parquet", 2);
        assertThatThrownBy(() -> importDirectory(table)).hasMessageContaining("has changed since");
    }

    @Test
    void replacesTheRowsThatAPathLastHadAfterTwoFilesSwapNames() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(0), null);
        writeIds("a.parquet", 1);
        writeIds("b.parquet", 2);
        importDirectory(table);
        writeIds("a.parquet", 2);
        writeIds("b.parquet", 1);
        assertThat(importDirectory(table)).isEqualTo(new ImportResult(0, 0, 2));
        TableEntry head = fixture.readHead(table);
        importDirectory(table);
        assertThat(fixture.readHead(table)).isEqualTo(head);

        for (long correctedId : List.of(3L, 4L)) {
            writeIds("b.parquet", correctedId);
            createImporter(_ -> {}).importFiles(table.name(), List.of(directory), ChangedFilePolicy.REPLACE);
            assertThat(readRows(table, 0)).containsExactlyInAnyOrder(List.of(2L), List.of(correctedId));
        }
    }

    @Test
    void loadsAChangedCopyBesideItsUnchangedOriginal() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        writeIds("a.parquet", 1);
        writeIds("b.parquet", 1);
        importDirectory(table);
        writeIds("b.parquet", 2);
        importDirectory(table);
        assertThat(readRows(table, 0)).containsExactlyInAnyOrder(List.of(1L), List.of(2L));
    }

    @Test
    void replacesAFileThatWasRenamedAndThenChanged() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path file = writeIds("a.parquet", 1);
        importDirectory(table);
        for (String name : List.of("b.parquet", "c.parquet")) {
            file = Files.move(file, directory.resolve(name));
            importDirectory(table);
        }
        createImporter(_ -> {}).importFiles(table.name(), List.of(writeIds("c.parquet", 2)), ChangedFilePolicy.REPLACE);
        assertThat(readRows(table, 0)).containsExactly(List.of(2L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesAFileThatALinkAndItsRealPathBothName(boolean isLinkFirst) throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path file = writeIds("a.parquet", 1);
        Path link = Files.createSymbolicLink(directory.resolve("link.parquet"), file);
        createImporter(_ -> {}).importFiles(table.name(), List.of(isLinkFirst ? link : file), ChangedFilePolicy.REFUSE);
        for (long id = 2; id <= 3; id++) {
            writeIds("a.parquet", id);
            createImporter(_ -> {})
                    .importFiles(
                            table.name(), List.of(isLinkFirst == (id == 2) ? file : link), ChangedFilePolicy.REPLACE);
            assertThat(readRows(table, 0)).containsExactly(List.of(id));
        }
    }

    @Test
    void loadsEachPartitionThatLinksToOneFile() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID, MONTH), List.of(), null);
        for (long id = 1; id <= 2; id++) {
            Path target = writeIds("blob.parquet", id);
            for (String name : List.of("month=1", "month=2")) {
                Path link = Files.createDirectories(directory.resolve(name)).resolve("a.parquet");
                Files.deleteIfExists(link);
                Files.createSymbolicLink(link, target);
                createImporter(_ -> {}).importFiles(table.name(), List.of(link), ChangedFilePolicy.REPLACE);
            }
            assertThat(readRows(table, 0, 1)).containsExactlyInAnyOrder(List.of(id, 1L), List.of(id, 2L));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "a.parquet, a.parquet, REPLACE",
        "b.parquet, b.parquet, REPLACE_ORIGINAL",
        "b.parquet, '', REPLACE_ORIGINAL"
    })
    void anUnchangedCopyRevivesNoReplacedRow(String correctedName, String importedName, ChangedFilePolicy policy)
            throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        writeIds("a.parquet", 1);
        writeIds("b.parquet", 1);
        importDirectory(table);
        writeIds(correctedName, 2);
        createImporter(_ -> {}).importFiles(table.name(), List.of(directory.resolve(importedName)), policy);

        assertThat(importDirectory(table)).isEqualTo(new ImportResult(0, 0, 2));
        assertThat(readRows(table, 0)).containsExactly(List.of(2L));
        createImporter(_ -> {}).importFiles(table.name(), List.of(directory), ChangedFilePolicy.APPEND);
        assertThat(readRows(table, 0)).containsExactlyInAnyOrder(List.of(1L), List.of(2L));
    }

    @ParameterizedTest
    @CsvSource({"a.parquet, b.parquet, REPLACE", "b.parquet, a.parquet, REPLACE_ORIGINAL"})
    void refusesASecondCorrectionOfReplacedRows(String firstName, String secondName, ChangedFilePolicy policy)
            throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Importer importer = createImporter(_ -> {});
        writeIds("a.parquet", 1);
        writeIds("b.parquet", 1);
        importDirectory(table);
        importer.importFiles(table.name(), List.of(writeIds(firstName, 2, 3)), policy);
        List<Path> paths = List.of(writeIds(secondName, 3, 2));

        for (ChangedFilePolicy refusing : List.of(ChangedFilePolicy.REFUSE, policy)) {
            assertThatThrownBy(() -> importer.importFiles(table.name(), paths, refusing))
                    .hasMessageContainingAll(secondName, "has changed", "append");
        }
        writeIds(firstName, 3, 2);
        importer.importFiles(table.name(), List.of(directory), ChangedFilePolicy.REPLACE);
        assertThat(readRows(table, 0)).containsExactlyInAnyOrder(List.of(2L), List.of(3L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"current.parquet", "latest.parquet"})
    void replacesAFileThatIsListedWithALinkToIt(String linkName) throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Files.createSymbolicLink(directory.resolve(linkName), directory.resolve("day.parquet"));
        for (long id = 1; id <= 3; id++) {
            writeIds("day.parquet", id);
            createImporter(_ -> {}).importFiles(table.name(), List.of(directory), ChangedFilePolicy.REPLACE);
            assertThat(readRows(table, 0)).containsExactly(List.of(id));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"current.parquet", "latest.parquet"})
    void aSwitchedLinkReplacesNoListedFile(String linkName) throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path link = directory.resolve(linkName);
        for (int day = 1; day <= 3; day++) {
            Files.deleteIfExists(link);
            Files.createSymbolicLink(link, writeIds("day" + day + ".parquet", day));
            createImporter(_ -> {}).importFiles(table.name(), List.of(directory), ChangedFilePolicy.REPLACE_ORIGINAL);
            assertThat(readRows(table, 0)).hasSize(day).doesNotHaveDuplicates();
        }
    }

    @Test
    void replacesEachPartitionThatLinksToOneFileAfterDropColumn() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID, MONTH), List.of(), null);
        Path target = writeIds("_blob.parquet", 1);
        for (String name : List.of("month=1", "month=2")) {
            Files.createSymbolicLink(
                    Files.createDirectory(directory.resolve(name)).resolve("a.parquet"), target);
        }
        importDirectory(table);
        alterTable(table, definition -> definition.withColumns(List.of(ID)));
        importDirectory(table);
        writeIds("_blob.parquet", 2);

        createImporter(_ -> {}).importFiles(table.name(), List.of(directory), ChangedFilePolicy.REPLACE);
        assertThat(readRows(table, 0)).containsExactly(List.of(2L));
    }

    @Test
    void skipsAnUnchangedFileThatEqualsALaterOneAfterDropColumn() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID, MONTH), List.of(), null);
        writeIds("month=1/a.parquet", 1);
        writeIds("month=2/a.parquet", 1);
        importDirectory(table);
        alterTable(table, definition -> definition.withColumns(List.of(ID)));
        writeIds("month=3/a.parquet", 1);
        importDirectory(table);

        assertThat(importDirectory(table)).isEqualTo(new ImportResult(0, 0, 3));
        createImporter(_ -> {}).importFiles(table.name(), List.of(directory), ChangedFilePolicy.REPLACE);
        assertThat(readRows(table, 0)).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "true, false, APPEND, 1 2",
        "true, true, REPLACE_ORIGINAL, 2",
        "false, true, APPEND, 1 2",
        "false, false, REPLACE_ORIGINAL, 2"
    })
    void refusesAChangedCopyUnlessThePolicyDecidesOnItsOriginal(
            boolean isOriginalRemoved, boolean isOriginalFirst, ChangedFilePolicy policy, String expectedIds)
            throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path original = writeIds("a.parquet", 1);
        if (isOriginalFirst) {
            importDirectory(table);
        }
        Path copy = writeIds("b.parquet", 1);
        createImporter(_ -> {})
                .importFiles(table.name(), List.of(isOriginalFirst ? copy : directory), ChangedFilePolicy.REFUSE);
        if (isOriginalRemoved) {
            Files.delete(original);
        }
        List<Path> paths = List.of(writeIds("b.parquet", 2));

        for (ChangedFilePolicy refusing : List.of(ChangedFilePolicy.REFUSE, ChangedFilePolicy.REPLACE)) {
            assertThatThrownBy(() -> createImporter(_ -> {}).importFiles(table.name(), paths, refusing))
                    .hasMessageContainingAll("a.parquet", "b.parquet", "replace-original", "append");
        }
        assertThat(readRows(table, 0)).containsExactly(List.of(1L));
        createImporter(_ -> {}).importFiles(table.name(), paths, policy);
        assertThat(readRows(table, 0))
                .map(row -> row.getFirst().toString())
                .containsExactlyInAnyOrder(expectedIds.split(" ", -1));
    }

    @Test
    void refusesToReplaceAnOriginalThroughALinkThatNamedItsCopy() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Path original = writeIds("original/a.parquet", 1);
        Path link = Files.createSymbolicLink(
                directory.resolve("latest"), writeIds("copy/a.parquet", 1).getParent());
        Importer importer = createImporter(_ -> {});
        importer.importFiles(table.name(), List.of(original), ChangedFilePolicy.REFUSE);
        importer.importFiles(table.name(), List.of(link), ChangedFilePolicy.REFUSE);
        Files.delete(link);
        Files.createSymbolicLink(link, writeIds("corrected/a.parquet", 2).getParent());

        assertThatThrownBy(() -> importer.importFiles(table.name(), List.of(link), ChangedFilePolicy.REPLACE))
                .hasMessageContaining("replace-original");
        assertThat(readRows(table, 0)).containsExactly(List.of(1L));
    }

    @Test
    void refusesAFileThatIsReplacedDuringTheImport() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(0), null);
        Path file = writeIds("a.parquet", 1, 2);
        Path replacement = writeIds("_replacement.parquet", 3, 4);
        assertThatThrownBy(() -> importAfterPlanning(table, () -> {
                    try {
                        Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }))
                .hasMessageContaining("has changed during the import");
        assertThat(fixture.readHead(table).archive()).isNull();
    }

    @Test
    void failsIfTheTableIsTruncatedAfterPlanning() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(0), null);
        writeIds("a.parquet", 1, 2);
        importDirectory(table);
        writeIds("b.parquet", 3);
        assertThatThrownBy(() -> importAfterPlanning(
                        table,
                        () -> fixture.metadata
                                .getCatalogStore()
                                .editCatalog(catalog -> List.of(CatalogEdit.forTable(new TableEntry(
                                        table.withTruncateVersion(catalog.getVersion() + 1),
                                        fixture.getEndPositions(),
                                        null,
                                        false))))))
                .hasMessageContaining("truncated");
        assertThat(importDirectory(table)).isEqualTo(new ImportResult(2, 3, 0));
    }

    private TableDefinition createTable(DataType valueType) {
        return fixture.createTable(List.of(ID, new Column(2, "v", valueType, true)), List.of(), null);
    }

    private static void alterTable(TableDefinition table, UnaryOperator<TableDefinition> change) {
        fixture.metadata.getCatalogStore().editCatalog(catalog -> {
            TableEntry entry = catalog.getTable(table.id());
            return List.of(CatalogEdit.forTable(entry.withDefinition(change.apply(entry.definition()))));
        });
    }

    private static List<List<Object>> readRows(TableDefinition table, Integer... columns) {
        return fixture.readRows(fixture.readHead(table), List.of(columns));
    }

    private static Importer createImporter(Consumer<String> progress) {
        return new Importer(fixture.metadata, fixture.log, fixture.store, progress);
    }

    private ImportResult importDirectory(TableDefinition table) {
        return importAfterPlanning(table, () -> {});
    }

    /** Runs {@code action} once the import into a keyed table has read the footers and the ledger. */
    private ImportResult importAfterPlanning(TableDefinition table, Runnable action) {
        return createImporter(line -> {
                    if (line.contains("primary keys")) {
                        action.run();
                    }
                })
                .importFiles(table.name(), List.of(directory), ChangedFilePolicy.REFUSE);
    }

    private void copyResource(String name) throws IOException {
        try (InputStream input = getClass().getResourceAsStream("/import/" + name)) {
            Files.copy(input, directory.resolve(name));
        }
    }

    private void writeValue(String field, Object value) throws IOException {
        ParquetFiles.writeFile(
                directory.resolve("a.parquet"),
                "required int64 id; required " + field + ";",
                List.of(List.of(1L, value)),
                writer -> writer);
    }

    private Path writeIds(String name, long... ids) throws IOException {
        Path file = directory.resolve(name);
        ParquetFiles.writeFile(
                file,
                "required int64 id;",
                Arrays.stream(ids).mapToObj(id -> List.<Object>of(id)).toList(),
                writer -> writer);
        return file;
    }
}
