package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.archive.erasure.ErasureRequest;
import com.sonmar.archive.erasure.ErasureWriter;
import com.sonmar.archive.erasure.RowIdentities;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg's own reader sees in every snapshot exactly the log prefix that the snapshot's offsets claim. */
class IcebergReaderTest {
    private static final int KEY_COUNT = 200;
    private static final int ROUND_COUNT = 14;
    private static final int CHANGES_PER_ROUND = 60;

    @Test
    void everySnapshotEqualsTheModelWhileSnapshotIdsRiseAndFall(@TempDir Path directory) throws IOException {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of("cut.retention", "1ms"))) {
            TableDefinition table = fixture.createTable(
                    List.of(
                            new Column(1, "id", DataType.BIGINT, false),
                            new Column(2, "amount", DataType.BIGINT, true)),
                    List.of(0),
                    null);
            Map<Long, Long> model = new HashMap<>();
            Random random = new Random(1);
            long previousSnapshotId = Long.MIN_VALUE;
            int fallingIdCount = 0;
            for (int round = 1; round <= ROUND_COUNT; round++) {
                appendRandomChanges(fixture, table, random, model);
                fixture.tierTable(table);
                long snapshotId = fixture.readHead(table).archive().snapshotId();
                if (snapshotId < previousSnapshotId) {
                    // Neither a restarted task nor expiry may take the parent for the newer snapshot.
                    fallingIdCount++;
                    fixture.stopNode("tiering-1");
                    fixture.startTieringNode("tiering-1");
                    fixture.maintenance.expire(table.id());
                }
                previousSnapshotId = snapshotId;

                TableEntry head = fixture.readHead(table);
                assertThat(Arrays.stream(fixture.archive.loadCoverage(head).offsets())
                                .sum())
                        .isEqualTo((long) round * CHANGES_PER_ROUND);
                assertThat(readWithIceberg(fixture, head)).as("round %d", round).isEqualTo(model);
            }
            assertThat(fallingIdCount)
                    .as("random snapshot IDs below their parent's")
                    .isPositive();
        }
    }

    @Test
    void erasedRowsAreAbsentBeforeAndAfterThePurge(@TempDir Path directory) throws IOException {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            TableDefinition table = fixture.createTable(
                    List.of(
                            new Column(1, "id", DataType.BIGINT, false),
                            new Column(2, "amount", DataType.BIGINT, true)),
                    List.of(),
                    null);
            fixture.appendChanges(table, Batch.of(LongVector.of(1, 2, 3), LongVector.of(10, 20, 30)), null);
            fixture.tierTable(table);
            TableEntry head = fixture.readHead(table);
            RowIdentities rows = new RowIdentities(table);
            ArchiveEraser eraser = ArchiveEraser.create(fixture.metadata, fixture.archive, fixture.maintenance);
            for (ArchiveFile file : fixture.archive.loadSnapshot(head).planFiles(ScanBounds.ALL)) {
                eraser.reader()
                        .readLiveRows(
                                table,
                                file,
                                List.of(0, HiddenColumn.ROW_IDENTITY.getIndex()),
                                batch -> IntStream.range(0, batch.rowCount())
                                        .filter(row -> batch.getColumn(0)
                                                .getObject(row)
                                                .equals(2L))
                                        .forEach(row -> rows.addRow(
                                                (Long) batch.getColumn(1).getObject(row), Long.MIN_VALUE)));
            }
            try (TaskLease lease = eraser.acquireLease(table, Duration.ofMinutes(1))) {
                ErasureWriter writer =
                        new ErasureWriter(eraser, new ErasureRequest(head, List.of(), rows, null), lease);
                writer.writeSnapshot(fixture.metadata.getCatalogStore().readLatest());
                fixture.metadata
                        .getCatalogStore()
                        .commitArchive(
                                table.id(),
                                _ -> true,
                                head.archive(),
                                writer.findPointer(head).orElseThrow(),
                                lease,
                                true);
            }

            assertThat(readWithIceberg(fixture, fixture.readHead(table))).isEqualTo(Map.of(1L, 10L, 3L, 30L));
            fixture.maintenance.compact(table.id());
            assertThat(readWithIceberg(fixture, fixture.readHead(table))).isEqualTo(Map.of(1L, 10L, 3L, 30L));
        }
    }

    private static void appendRandomChanges(
            TieringFixture fixture, TableDefinition table, Random random, Map<Long, Long> model) {
        long[] ids = random.longs(CHANGES_PER_ROUND, 0, KEY_COUNT).toArray();
        long[] amounts = random.longs(CHANGES_PER_ROUND).toArray();
        boolean[] deletes = new boolean[CHANGES_PER_ROUND];
        for (int row = 0; row < ids.length; row++) {
            deletes[row] = random.nextInt(4) == 0;
            if (deletes[row]) {
                model.remove(ids[row]);
            } else {
                model.put(ids[row], amounts[row]);
            }
        }
        fixture.appendChanges(
                table, Batch.of(LongVector.of(ids), new LongVector(amounts, deletes, amounts.length)), deletes);
    }

    private static Map<Long, Long> readWithIceberg(TieringFixture fixture, TableEntry entry) throws IOException {
        Map<Long, Long> rows = new HashMap<>();
        try (InMemoryFileIO files = new InMemoryFileIO()) {
            fixture.archive
                    .findReferencedLocations(List.of(entry))
                    .forEach(location -> files.addFile(location, fixture.store.read(location)));
            BaseTable table =
                    new BaseTable(new StaticTableOperations(entry.archive().metadataLocation(), files), "t");
            try (CloseableIterable<Record> records = IcebergGenerics.read(table).build()) {
                for (Record record : records) {
                    assertThat(rows.put(record.get(0, Long.class), record.get(1, Long.class)))
                            .as("another version of %s", record)
                            .isNull();
                }
            }
        }
        return rows;
    }
}
