package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.archive.cache.ColumnCache.Access;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that is deleted from the object store stays readable only from the cache, which has room for 4 of 12 files. */
class ColumnCacheTest {
    private static final int ROW_COUNT = 4000;
    private static final int FILE_COUNT = 12;
    private static final int CAPACITY_BYTES = 140_000;
    private static final TableDefinition TABLE = new TableDefinition(
            1, "events", List.of(new Column(1, "value", DataType.BIGINT, false)), List.of(), 2, List.of(), null);

    private Path directory;
    private ArchiveFixture fixture;
    private ArchiveReader reader;
    private List<ArchiveFile> files;

    @BeforeEach
    void writeFiles(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        fixture = new ArchiveFixture(directory);
        reader = new ArchiveReader(fixture.store, 0);
        files = IntStream.range(0, FILE_COUNT)
                .mapToObj(index -> new Random(index)
                        .longs(ROW_COUNT)
                        .mapToObj(value -> List.<Object>of(value))
                        .toList())
                .map(rows -> fixture.writeRows(TABLE, rows, 0).getFirst().file())
                .toList();
    }

    @AfterEach
    void stopStore() {
        fixture.close();
    }

    @Test
    void repeatedScansDoNotEvictTheColumnOfALookup() {
        try (ColumnCache cache = createCache(CAPACITY_BYTES, 0)) {
            checkFile(cache, 0, Access.LOOKUP);
            for (int index = 1; index < FILE_COUNT; index++) {
                for (int repetition = 0; repetition < 6; repetition++) {
                    checkFile(cache, index, Access.SCAN);
                }
            }
            fixture.store.delete(files.getFirst().path());
            checkFile(cache, 0, Access.LOOKUP);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneScanDoesNotEvictAColumnThatWasReadTwice(boolean usesDisk) {
        try (ColumnCache cache = usesDisk ? createCache(0, CAPACITY_BYTES) : createCache(CAPACITY_BYTES, 0)) {
            checkFile(cache, 0, Access.SCAN);
            IntStream.range(0, FILE_COUNT).forEach(index -> checkFile(cache, index, Access.SCAN));
            fixture.store.delete(files.getFirst().path());
            checkFile(cache, 0, Access.SCAN);
        }
    }

    private ColumnCache createCache(long heapBytes, long diskBytes) {
        double heapFraction = (double) heapBytes / Runtime.getRuntime().maxMemory();
        Settings settings = new Settings(Map.of(
                ArchiveSettings.HEAP_CACHE_FRACTION.key(),
                BigDecimal.valueOf(heapFraction).toPlainString(),
                ArchiveSettings.DISK_CACHE_SIZE.key(),
                diskBytes + "B"));
        return new ColumnCache(reader, settings, directory);
    }

    private void checkFile(ColumnCache cache, int index, Access access) {
        ArchiveFile file = files.get(index);
        RowGroup rowGroup = reader.listRowGroups(TABLE, file, ScanBounds.ALL).getFirst();
        reader.clearChunkCache();
        LongVector values = (LongVector) cache.fetchColumns(TABLE, file, rowGroup, List.of(0), access)
                .get()
                .getFirst()
                .getBlock(0, ROW_COUNT)
                .decodeRows(null, ROW_COUNT, ArrayPool.createAllocating());
        assertThat(values.values()).isEqualTo(new Random(index).longs(ROW_COUNT).toArray());
    }
}
