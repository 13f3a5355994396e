package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Flips bits throughout every object of a snapshot. A read returns the original rows or fails with SQLSTATE XX001. */
class CorruptObjectTest {
    private static final int FLIPS_PER_OBJECT = 16;
    private static final TableDefinition TABLE = new TableDefinition(
            1,
            "orders",
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "amount", DataType.BIGINT, true)),
            List.of(0),
            2,
            List.of(0),
            null);

    @Test
    void noFlippedBitChangesAResult(@TempDir Path directory) throws IOException {
        try (ArchiveFixture fixture = new ArchiveFixture(directory)) {
            Random random = new Random(1);
            List<WrittenFile> files = fixture.writeRows(
                    TABLE,
                    LongStream.range(0, 300)
                            .mapToObj(id -> List.<Object>of(id, random.nextLong()))
                            .toList(),
                    0);
            TableEntry empty = new TableEntry(TABLE, List.of(0L, 0L), null, false);
            TableEntry written = fixture.applyChange(empty, fixture.createTiering(empty, files, Map.of()));
            TableEntry entry = fixture.applyChange(
                    written,
                    fixture.createTiering(
                            written, List.of(), Map.of(files.getFirst().file(), RoaringBitmap.bitmapOfRange(5, 200))));
            List<Object> expectedValues = readWithoutCaches(fixture.store, entry);

            for (String location : fixture.archive.findReferencedLocations(List.of(entry))) {
                byte[] original = fixture.store.read(location);
                int detectedCount = 0;
                for (int flip = 0; flip < FLIPS_PER_OBJECT; flip++) {
                    byte[] corrupt = original.clone();
                    corrupt[flip * (original.length - 1) / (FLIPS_PER_OBJECT - 1)] ^=
                            (byte) (1 << random.nextInt(Byte.SIZE));
                    replaceObject(directory, location, corrupt);
                    try {
                        assertThat(readWithoutCaches(fixture.store, entry))
                                .as(location)
                                .isEqualTo(expectedValues);
                    } catch (SonmarException e) {
                        assertThat(e.getState()).as(e.getMessage()).isEqualTo(SqlState.DATA_CORRUPTED);
                        detectedCount++;
                    }
                }
                assertThat(detectedCount).as(location).isPositive();
                replaceObject(directory, location, original);
            }
        }
    }

    private static void replaceObject(Path directory, String location, byte[] content) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            Files.write(
                    paths.filter(path -> path.endsWith(location.substring(location.lastIndexOf('/') + 1)))
                            .findFirst()
                            .orElseThrow(),
                    content);
        }
    }

    private static List<Object> readWithoutCaches(ObjectStore store, TableEntry entry) {
        Archive archive = new Archive(store);
        List<Object> values = new ArrayList<>(List.of(archive.loadCoverage(entry)));
        for (ArchiveFile file : archive.loadSnapshot(entry).planFiles(ScanBounds.ALL)) {
            new ArchiveReader(store, 0)
                    .readLiveRows(
                            TABLE,
                            file,
                            StoredColumns.getWholeRowColumns(TABLE),
                            batch -> batch.columns()
                                    .forEach(column -> IntStream.range(0, batch.rowCount())
                                            .mapToObj(column::getObject)
                                            .forEach(values::add)));
        }
        return values;
    }
}
