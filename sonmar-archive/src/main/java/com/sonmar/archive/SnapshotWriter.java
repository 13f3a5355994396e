package com.sonmar.archive;

import com.sonmar.archive.parquet.ColumnStatistics;
import com.sonmar.common.schema.Column;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.roaringbitmap.RoaringBitmap;

/** Writes the metadata objects of one new snapshot. They have no effect until the catalog points to them. */
final class SnapshotWriter {
    private static final int MANIFEST_WRITE_PARALLELISM = 4;

    private final Archive archive;
    private final ObjectLocations locations;
    private final TableEntry parent;
    private final StagedTableOperations operations;
    private final Table table;

    SnapshotWriter(Archive archive, ObjectLocations locations, TableEntry parent) {
        this.archive = archive;
        this.locations = locations;
        this.parent = parent;
        TableMetadata metadata = archive.loadSnapshot(parent).getMetadata();
        operations = new StagedTableOperations(
                metadata == null
                        ? IcebergSchemas.createMetadata(parent.definition(), locations.tableLocation())
                        : IcebergSchemas.updateMetadata(metadata, parent.definition()),
                archive.getFileIo(),
                locations);
        table = new BaseTable(operations, parent.definition().name(), report -> {});
    }

    ArchivePointer writeSnapshot(SnapshotChange change) {
        SnapshotUpdate<?> update = switch (change) {
            case SnapshotChange.Tiering tiering when !tiering.deletedRows().isEmpty() -> createRowDelta(tiering);
            case SnapshotChange.Compaction compaction -> createRewrite(compaction);
            case SnapshotChange.Retention retention -> createOverwrite(retention);
            default -> createAppend(change);
        };
        // Iceberg does not inherit summary properties, so every snapshot repeats both.
        String offsetsLocation = writeOffsets(change);
        update.set(ArchiveSnapshot.OFFSETS_PROPERTY, offsetsLocation);
        writeLedger(change).ifPresent(location -> update.set(ArchiveSnapshot.LEDGER_PROPERTY, location));
        update.scanManifestsWith(Caches.IO_EXECUTOR);
        update.writeManifestsWith(Caches.IO_EXECUTOR, MANIFEST_WRITE_PARALLELISM);
        update.commit();

        // Each catalog version names its own metadata file, so that file needs no snapshot but the current one.
        TableMetadata.Builder builder = TableMetadata.buildFrom(operations.current());
        if (parent.archive() != null) {
            builder.removeSnapshots(List.of(parent.archive().snapshotId()));
        }
        TableMetadata metadata = builder.build();
        String metadataLocation = locations.getLocation(
                "%08d-%s.metadata.json".formatted(metadata.lastSequenceNumber(), UUID.randomUUID()));
        TableMetadataParser.write(metadata, archive.getFileIo().newOutputFile(metadataLocation));
        return new ArchivePointer(metadataLocation, metadata.currentSnapshot().snapshotId(), offsetsLocation);
    }

    private String writeOffsets(SnapshotChange change) {
        if (parent.archive() != null && !(change instanceof SnapshotChange.Tiering)) {
            return parent.archive().offsetsLocation();
        }
        String location = locations.createLocation(".offsets.json");
        JsonFiles.write(
                archive.getStore(),
                location,
                change instanceof SnapshotChange.Tiering tiering ? tiering.end() : archive.loadCoverage(parent));
        return location;
    }

    private Optional<String> writeLedger(SnapshotChange change) {
        if (!change.isContentChange()) {
            return archive.loadSnapshot(parent).findLedgerLocation();
        }
        String location = locations.createLocation(".ledger.json");
        List<ImportLedger.Source> sources =
                change instanceof SnapshotChange.Import imported ? imported.sources() : List.of();
        JsonFiles.write(archive.getStore(), location, archive.loadLedger(parent).withSources(sources));
        return Optional.of(location);
    }

    private AppendFiles createAppend(SnapshotChange change) {
        AppendFiles append = table.newAppend();
        change.addedFiles().forEach(file -> append.appendFile(toDataFile(file)));
        return append;
    }

    private RewriteFiles createRewrite(SnapshotChange.Compaction compaction) {
        RewriteFiles rewrite =
                table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
        compaction.addedFiles().forEach(file -> rewrite.addFile(toDataFile(file)));
        for (ArchiveFile file : compaction.removedFiles()) {
            rewrite.deleteFile(createDataFileBuilder(file).build());
            if (file.deletionVector() != null) {
                rewrite.deleteFile(toDeleteFile(file, file.deletionVector(), 0));
            }
        }
        return rewrite;
    }

    /** Iceberg drops the deletion vectors of the removed files. */
    private OverwriteFiles createOverwrite(SnapshotChange.Retention retention) {
        OverwriteFiles overwrite = table.newOverwrite();
        retention.addedFiles().forEach(file -> overwrite.addFile(toDataFile(file)));
        retention
                .removedFiles()
                .forEach(
                        file -> overwrite.deleteFile(createDataFileBuilder(file).build()));
        return overwrite;
    }

    private RowDelta createRowDelta(SnapshotChange.Tiering tiering) {
        RowDelta delta =
                table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
        tiering.addedFiles().forEach(file -> delta.addRows(toDataFile(file)));
        String location = locations.createLocation(".puffin");
        Map<ArchiveFile, DeletionVector> deletionVectors = new HashMap<>();
        PuffinWriter writer =
                Puffin.write(archive.getFileIo().newOutputFile(location)).build();
        try (writer) {
            tiering.deletedRows().forEach((file, rows) -> {
                BlobMetadata blob = writer.write(toBlob(file, rows));
                deletionVectors.put(
                        file,
                        new DeletionVector(
                                location, blob.offset(), Math.toIntExact(blob.length()), rows.getCardinality()));
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        deletionVectors.forEach((file, deletionVector) -> {
            delta.addDeletes(toDeleteFile(file, deletionVector, writer.fileSize()));
            if (file.deletionVector() != null) {
                delta.removeDeletes(toDeleteFile(file, file.deletionVector(), 0));
            }
        });
        return delta;
    }

    private static Blob toBlob(ArchiveFile file, RoaringBitmap rows) {
        // The specification requires -1, meaning inherited, as the snapshot ID and the sequence number.
        return new Blob(
                StandardBlobTypes.DV_V1,
                List.of(MetadataColumns.ROW_POSITION.fieldId()),
                -1,
                -1,
                ByteBuffer.wrap(DeletionVectorCodec.encode(rows)),
                null,
                Map.of("referenced-data-file", file.path(), "cardinality", Integer.toString(rows.getCardinality())));
    }

    /** A removal identifies its target by path and range, so {@code puffinBytes} matters only for an addition. */
    private DeleteFile toDeleteFile(ArchiveFile file, DeletionVector deletionVector, long puffinBytes) {
        return FileMetadata.deleteFileBuilder(getSpec(file))
                .ofPositionDeletes()
                .withFormat(FileFormat.PUFFIN)
                .withPath(deletionVector.path())
                .withPartition(getPartition(file))
                .withFileSizeInBytes(puffinBytes)
                .withReferencedDataFile(file.path())
                .withContentOffset(deletionVector.offset())
                .withContentSizeInBytes(deletionVector.length())
                .withRecordCount(deletionVector.cardinality())
                .build();
    }

    private DataFile toDataFile(WrittenFile written) {
        Map<Integer, Long> valueCounts = new HashMap<>();
        Map<Integer, Long> nullCounts = new HashMap<>();
        Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
        Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
        List<Column> columns = written.columns();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            ColumnStatistics statistics = written.statistics().get(index);
            valueCounts.put(column.id(), statistics.valueCount());
            nullCounts.put(column.id(), statistics.nullCount());
            if (statistics.min() != null && statistics.max() != null) {
                lowerBounds.put(column.id(), IcebergSchemas.encodeBound(column, statistics.min()));
                upperBounds.put(column.id(), IcebergSchemas.encodeBound(column, statistics.max()));
            }
        }
        return createDataFileBuilder(written.file())
                .withMetrics(new Metrics(
                        (long) written.file().rowCount(),
                        null,
                        valueCounts,
                        nullCounts,
                        null,
                        lowerBounds,
                        upperBounds))
                .build();
    }

    private DataFiles.Builder createDataFileBuilder(ArchiveFile file) {
        return DataFiles.builder(getSpec(file))
                .withPath(file.path())
                .withFormat(FileFormat.PARQUET)
                .withPartition(getPartition(file))
                .withFileSizeInBytes(file.sizeInBytes())
                .withRecordCount(file.rowCount());
    }

    private PartitionSpec getSpec(ArchiveFile file) {
        return operations
                .current()
                .spec(file.day() == null ? IcebergSchemas.UNPARTITIONED_SPEC_ID : IcebergSchemas.DAY_SPEC_ID);
    }

    private PartitionData getPartition(ArchiveFile file) {
        PartitionData partition = new PartitionData(getSpec(file).partitionType());
        if (file.day() != null) {
            partition.set(0, file.day());
        }
        return partition;
    }
}
