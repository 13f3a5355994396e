package com.sonmar.tiering.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.tiering.TieringFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports through a symbolic link whose target changes. */
class ImportLinkTest {
    private static final Column ID = new Column(1, "id", DataType.BIGINT, false);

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

    @Test
    void replacesTheOriginalOfACopyBelowASwitchedDirectoryLink() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        for (long version = 1; version <= 2; version++) {
            Path target = Files.createDirectory(directory.resolve("v" + version));
            writeId("v" + version + "/a.parquet", 1);
            writeId("v" + version + "/b.parquet", version);
            createImporter()
                    .importFiles(
                            table.name(), List.of(switchLink("current", target)), ChangedFilePolicy.REPLACE_ORIGINAL);
            assertThat(readRows(table)).containsExactly(List.of(version));
        }
    }

    @Test
    void aSwitchedDirectoryLinkReplacesNoListedFile() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        for (int day = 1; day <= 2; day++) {
            Path target = Files.createDirectory(directory.resolve("day" + day));
            writeId("day" + day + "/a.parquet", day);
            List<Path> paths = List.of(directory.resolve("day1"), switchLink("latest", target));
            createImporter().importFiles(table.name(), paths, ChangedFilePolicy.REPLACE_ORIGINAL);
            assertThat(readRows(table)).hasSize(day).doesNotHaveDuplicates();
        }
    }

    @Test
    void replacesThroughALinkThatAlternatesBetweenDirectories() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        for (long index = 0; index < 5; index++) {
            long id = Math.max(1, index);
            Path target = Files.createDirectories(directory.resolve("v" + index % 2));
            writeId("v" + index % 2 + "/a.parquet", id);
            createImporter()
                    .importFiles(table.name(), List.of(switchLink("current", target)), ChangedFilePolicy.REPLACE);
            assertThat(readRows(table)).containsExactly(List.of(id));
        }
    }

    @Test
    void loadsThroughASwitchedLinkWhoseFormerTargetWasReplaced() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Importer importer = createImporter();
        switchLink("latest.parquet", writeId("day1.parquet", 1));
        importer.importFiles(table.name(), List.of(directory), ChangedFilePolicy.REFUSE);
        importer.importFiles(table.name(), List.of(writeId("day1.parquet", 2)), ChangedFilePolicy.REPLACE);

        Path link = switchLink("latest.parquet", writeId("day2.parquet", 3));
        importer.importFiles(table.name(), List.of(link), ChangedFilePolicy.REFUSE);
        assertThat(readRows(table)).containsExactlyInAnyOrder(List.of(2L), List.of(3L));
    }

    @Test
    void refusesASecondCorrectionThroughASwitchedLinkToACopy() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Importer importer = createImporter();
        writeId("a.parquet", 1);
        switchLink("b.parquet", writeId("_b1.parquet", 1));
        importer.importFiles(table.name(), List.of(directory), ChangedFilePolicy.REFUSE);
        importer.importFiles(table.name(), List.of(writeId("a.parquet", 2)), ChangedFilePolicy.REPLACE);

        List<Path> paths = List.of(switchLink("b.parquet", writeId("_b2.parquet", 3)));
        assertThatThrownBy(() -> importer.importFiles(table.name(), paths, ChangedFilePolicy.REFUSE))
                .hasMessageContaining("a corrected copy replaced its rows");
    }

    @Test
    void replacesTheVersionOfALinksTargetAndNotOfItsFormerTarget() throws IOException {
        for (String suffix : List.of("", "/a.parquet")) {
            TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
            Importer importer = createImporter();
            Path firstDay = Files.createDirectories(directory.resolve("day1"));
            Path secondDay = Files.createDirectories(directory.resolve("day2"));
            writeId("day1/a.parquet", 1);
            writeId("day2/a.parquet", 2);
            importer.importFiles(table.name(), List.of(firstDay, secondDay), ChangedFilePolicy.REFUSE);
            Path link = switchLink("latest.parquet", Path.of(firstDay + suffix));
            importer.importFiles(table.name(), List.of(link), ChangedFilePolicy.REFUSE);

            writeId("day2/a.parquet", 3);
            switchLink("latest.parquet", Path.of(secondDay + suffix));
            importer.importFiles(table.name(), List.of(link), ChangedFilePolicy.REPLACE);
            assertThat(readRows(table)).containsExactlyInAnyOrder(List.of(1L), List.of(3L));
        }
    }

    @Test
    void replacesPartitionsThatLinkToOneFileSeparately() throws IOException {
        Column day = new Column(2, "day", DataType.BIGINT, false);
        TableDefinition table = fixture.createTable(List.of(ID, day), List.of(), null);
        Path target = writeId("_shared.parquet", 1);
        List<Path> partitions = List.of(directory.resolve("day=1"), directory.resolve("day=2"));
        for (Path partition : partitions) {
            Files.createSymbolicLink(Files.createDirectory(partition).resolve("a.parquet"), target);
        }
        createImporter().importFiles(table.name(), partitions, ChangedFilePolicy.REFUSE);

        writeId("_shared.parquet", 2);
        for (Path partition : partitions) {
            createImporter().importFiles(table.name(), List.of(partition), ChangedFilePolicy.REPLACE);
        }
        assertThat(fixture.readRows(fixture.readHead(table), List.of(0, 1)))
                .containsExactlyInAnyOrder(List.of(2L, 1L), List.of(2L, 2L));
    }

    /** The link may have named any path that had the content. Only the first one is certainly no copy. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aSwitchedLinkReplacesNoListedFileThatHadAnotherPath(boolean isCopied, boolean hasThirdPath)
            throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Importer importer = createImporter();
        Path file = writeId("_staged.parquet", 1);
        importer.importFiles(table.name(), List.of(file), ChangedFilePolicy.REFUSE);
        for (String name : hasThirdPath ? List.of("_checked.parquet", "day1.parquet") : List.of("day1.parquet")) {
            file = isCopied ? Files.copy(file, directory.resolve(name)) : Files.move(file, directory.resolve(name));
            importer.importFiles(table.name(), List.of(file), ChangedFilePolicy.REFUSE);
        }
        switchLink("latest.parquet", file);
        List<Path> paths = List.of(directory);
        importer.importFiles(table.name(), paths, ChangedFilePolicy.REFUSE);

        switchLink("latest.parquet", writeId("day2.parquet", 2));
        if (hasThirdPath) {
            assertThatThrownBy(() -> importer.importFiles(table.name(), paths, ChangedFilePolicy.REPLACE_ORIGINAL))
                    .hasMessageContainingAll("latest.parquet", "day1.parquet", "_checked.parquet");
        }
        importer.importFiles(
                table.name(), paths, hasThirdPath ? ChangedFilePolicy.REPLACE : ChangedFilePolicy.REPLACE_ORIGINAL);
        assertThat(readRows(table)).containsExactlyInAnyOrder(List.of(1L), List.of(2L));
    }

    @Test
    void aRestoredFileReplacesTheLastVersionOfItsPath() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        Importer importer = createImporter();
        for (long id = 1; id <= 3; id++) {
            importer.importFiles(table.name(), List.of(writeId("a.parquet", id)), ChangedFilePolicy.APPEND);
        }
        List<Path> paths = List.of(writeId("a.parquet", 1));

        assertThatThrownBy(() -> importer.importFiles(table.name(), paths, ChangedFilePolicy.REFUSE))
                .hasMessageContaining("has changed");
        for (int attempt = 0; attempt < 2; attempt++) {
            importer.importFiles(table.name(), paths, ChangedFilePolicy.REPLACE);
            assertThat(readRows(table)).containsExactlyInAnyOrder(List.of(1L), List.of(2L));
        }
    }

    @Test
    void aLinkThatReturnsToAnUnchangedFileReplacesNothing() throws IOException {
        TableDefinition table = fixture.createTable(List.of(ID), List.of(), null);
        for (long day : List.of(1L, 2L, 1L)) {
            Path link = switchLink("latest.parquet", writeId("day" + day + ".parquet", day));
            createImporter()
                    .importFiles(
                            table.name(),
                            List.of(link),
                            day == 1 ? ChangedFilePolicy.REPLACE : ChangedFilePolicy.APPEND);
        }
        assertThat(readRows(table)).containsExactlyInAnyOrder(List.of(1L), List.of(2L));
    }

    private Path switchLink(String name, Path target) throws IOException {
        Path link = directory.resolve(name);
        Files.deleteIfExists(link);
        return Files.createSymbolicLink(link, target);
    }

    private static List<List<Object>> readRows(TableDefinition table) {
        return fixture.readRows(fixture.readHead(table), List.of(0));
    }

    private static Importer createImporter() {
        return new Importer(fixture.metadata, fixture.log, fixture.store, _ -> {});
    }

    private Path writeId(String name, long id) throws IOException {
        Path file = directory.resolve(name);
        ParquetFiles.writeFile(file, "required int64 id;", List.of(List.of(id)), writer -> writer);
        return file;
    }
}
