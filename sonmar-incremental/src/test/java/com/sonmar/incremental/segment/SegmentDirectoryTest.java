package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saves a store of {@code events}, and compares that of a new process with scans. */
class SegmentDirectoryTest extends StoreFixture {
    private static final String SQL =
            "SELECT channel, count(*), sum(id), sum(amount) FROM events WHERE store <> 3 GROUP BY 1";
    private static final int SAVED_ROW_COUNT = 100_100;

    private Path root;
    private long nextId;

    /** Two loads make at least two partitions, which then take in a few more rows. */
    @BeforeEach
    void saveFirstStore(@TempDir Path directory) {
        root = directory.resolve("segments");
        openStore("log");
        appendEvents(SAVED_ROW_COUNT - 100);
        checkQuery(
                SQL.replace("store <> 3", "store <> 3 AND t < now() - interval '30 minutes'"), tables.getPositions());
        checkQuery(SQL, tables.getPositions());
        appendEvents(100);
        foldAllChanges();
        saveStore();
    }

    @Test
    void addsTheChangesSinceTheSaveAlsoIfTieringHasPassedThem() {
        tables.archiveTail("events");
        store.getSource().setCut(tables.getCut("events"));
        saveStore();
        appendEvents(3000);
        tables.archiveTail("events");
        appendEvents(500);

        assertThat(restoreStore("log")).isEqualTo(SAVED_ROW_COUNT);

        checkQuery(SQL, tables.getPositions());
        foldAllChanges();
        assertThat(Segment.countRows(listSegments())).isEqualTo(SAVED_ROW_COUNT + 3500);
        checkQuery(SQL, tables.getPositions());
    }

    @Test
    void restoresBeforeTheFirstLoadAndDoesNotWriteMappedSegmentsAgain() throws IOException {
        List<Path> savedFiles = listFiles().stream()
                .filter(path -> path.toString().endsWith(".segments"))
                .toList();
        openStore("log");

        checkQuery(SQL, tables.getPositions());
        saveStore();

        assertThat(listFiles()).containsAnyElementsOf(savedFiles).hasSize(savedFiles.size() + 1);
        assertThat(restoreStore("log")).isEqualTo(SAVED_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"corrupt", "truncated", "empty", "missing", "replaced"})
    void loadsOnlyThePartitionsOfADamagedSegmentFile(String damage) throws IOException {
        damageFile(listFiles().getFirst(), damage);

        assertThat(restoreStore("log")).isStrictlyBetween(0L, (long) SAVED_ROW_COUNT);
        checkQuery(SQL, tables.getPositions());
    }

    @ParameterizedTest
    @ValueSource(strings = {"corrupt", "truncated", "empty", "missing", "replaced"})
    void ignoresADamagedManifest(String damage) throws IOException {
        damageFile(findManifest(), damage);

        assertThat(restoreStore("log")).isZero();
        checkQuery(SQL, tables.getPositions());
    }

    @Test
    void deletesTheFilesOfAClosedStoreButNotThoseThatANewProcessHasYetToOpen() throws IOException {
        tables.createContext(root, "log").directory().saveStores(List.of(), Duration.ZERO, Long.MAX_VALUE);
        assertThat(listFiles()).isNotEmpty();

        store.getSource().getContext().directory().saveStores(List.of(), Duration.ZERO, Long.MAX_VALUE);
        assertThat(listFiles()).isEmpty();
    }

    @Test
    void savesOnlyThePartitionsThatFitTheLimit() {
        long limitBytes = Segment.countBytes(listSegments()) - 1;
        store.getSource().getContext().directory().saveStores(List.of(store), Duration.ZERO, limitBytes);

        assertThat(restoreStore("log")).isStrictlyBetween(0L, (long) SAVED_ROW_COUNT);
        checkQuery(SQL, tables.getPositions());
    }

    @Test
    void ignoresTheFilesOfAnotherLog() {
        assertThat(restoreStore("restored log")).isZero();
        assertThat(tables.createContext(root, "restored log").directory().listSavedRows())
                .isEmpty();
        assertThat(tables.createContext(root, "log").directory().listSavedRows())
                .hasSize(1);
    }

    @Test
    void ignoresTheFilesOfAnotherFormatOrTableIdentity() throws IOException {
        StoreManifest saved =
                ChecksummedCodec.decodeObject("manifest", Files.readAllBytes(findManifest()), StoreManifest.class);
        tables.alterColumns(
                "events", columns -> columns.set(1, new Column(columns.get(1).id(), "t", DataType.TIMESTAMP, true)));
        assertThat(restoreStore("log")).isZero();

        Files.write(
                findManifest(),
                ChecksummedCodec.encodeObject(new StoreManifest(
                        saved.formatVersion() + 1,
                        saved.logId(),
                        saved.shards(),
                        saved.rows(),
                        0,
                        saved.checksumsByFile(),
                        saved.partitions())));
        assertThat(tables.createContext(root, "log").directory().listSavedRows())
                .isEmpty();
    }

    @Test
    void ignoresFilesThatLackMoreRowsThanTheyHave() {
        appendEvents(SAVED_ROW_COUNT + 1);
        tables.archiveTail("events");
        assertThat(restoreStore("log")).isZero();
        checkQuery(SQL, tables.getPositions());
    }

    @Test
    void discardsThePartitionsThatAnImportHasTouched() {
        tables.replaceEvents(TimeRanges.NONE, List.of(TableFixture.drawRow(random, -1, TableFixture.NOW - HOUR / 6)));

        assertThat(restoreStore("log")).isStrictlyBetween(0L, (long) SAVED_ROW_COUNT);
        checkQuery(SQL, tables.getPositions());
    }

    @Test
    void findsItsColumnsByFieldIdAfterAnAlterTable() {
        tables.alterColumns(
                "events",
                columns -> columns.add(
                        new Column(9, "store", columns.remove(STORE_COLUMN).type(), true)));

        assertThat(restoreStore("log")).isEqualTo(SAVED_ROW_COUNT);
        checkQuery(SQL.replace("store <> 3", "true"), tables.getPositions());
        checkQuery(SQL.replace("store <> 3", "store IS NULL"), tables.getPositions());
    }

    private void openStore(String logId) {
        store.close();
        TableCut cut = tables.getCut("events");
        store = new SegmentStore(
                new StoreSource(tables.createContext(root, logId), cut, cut.listShards()),
                new SegmentBudget(1 << 28, 1 << 28, _ -> 0, _ -> 0));
        maintenance = new StoreMaintenance(store);
    }

    /** Returns the number of rows that a new store has without a load. */
    private long restoreStore(String logId) {
        openStore(logId);
        store.getLoader()
                .startLoads(new RequiredRows(TimeRanges.NONE, List.of(), TableFixture.NOW, Medium.MEMORY, true));
        return Segment.countRows(listSegments());
    }

    private void saveStore() {
        store.getSource().getContext().directory().saveStores(List.of(store), Duration.ofMinutes(1), Long.MAX_VALUE);
    }

    private void appendEvents(int rowCount) {
        tables.appendRows(
                "events",
                Stream.generate(() -> TableFixture.drawRow(random, nextId++, TableFixture.NOW - random.nextLong(HOUR)))
                        .limit(rowCount)
                        .toList(),
                _ -> false);
    }

    /** Returns the files, the largest first. */
    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile)
                    .sorted(Comparator.comparingLong(path -> -path.toFile().length()))
                    .toList();
        }
    }

    private Path findManifest() throws IOException {
        return listFiles().getFirst().resolveSibling("manifest");
    }

    private void damageFile(Path path, String damage) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        byte[] otherBytes = Files.readAllBytes(listFiles().get(1));
        Files.delete(path);
        switch (damage) {
            case "corrupt" -> {
                bytes[bytes.length / 2] ^= 1;
                Files.write(path, bytes);
            }
            case "truncated" -> Files.write(path, Arrays.copyOf(bytes, bytes.length / 2));
            case "empty" -> Files.createFile(path);
            case "replaced" -> Files.write(path, otherBytes);
            default -> assertThat(damage).isEqualTo("missing");
        }
    }
}
