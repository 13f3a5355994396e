package com.sonmar.archive;

import com.google.common.hash.Hashing;
import com.sonmar.archive.parquet.ColumnStatistics;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Reads and writes the manifests of one table with Iceberg's library. Thread-safe. */
record Manifests(TableDefinition table, TableMetadata metadata, FileIO fileIo) {
    static final Map<String, String> AVRO_PROPERTIES = Map.of(TableProperties.AVRO_COMPRESSION_LEVEL, "1");
    static final List<String> ALL_FIELDS = List.of("*");

    /** Bounds the manifests that one operation has in memory. */
    static final int PARALLELISM = HeapLimit.scaleCount(32 << 20, 4, 64);

    /** Iceberg does not expose the snapshot ID of an entry, which a rewrite must keep, so its sequence number determines it. */
    long getSnapshotId(long sequenceNumber) {
        return Hashing.murmur3_128()
                        .newHasher()
                        .putUnencodedChars(metadata.uuid())
                        .putLong(table.truncateVersion())
                        .putLong(sequenceNumber)
                        .hash()
                        .asLong()
                & Long.MAX_VALUE;
    }

    @Nullable
    Column findSortColumn() {
        Integer index = StoredColumns.findSortColumn(table);
        return index == null ? null : table.columns().get(index);
    }

    /** Passes each {@link DataFile} or {@link DeleteFile} of {@code manifest} to {@code consumer}, with only {@code fields}. */
    void readFiles(ManifestFile manifest, List<String> fields, Consumer<ContentFile<?>> consumer) {
        try (ManifestReader<?> reader = manifest.content() == ManifestContent.DATA
                ? ManifestFiles.read(manifest, fileIo, metadata.specsById())
                : ManifestFiles.readDeleteManifest(manifest, fileIo, metadata.specsById())) {
            reader.select(fields).forEach(consumer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes a manifest of the next snapshot. There is at least one file, and all have the same partition spec. */
    ManifestFile writeDataManifest(String location, List<DataFile> files) {
        return writeEntries(
                files,
                ManifestFiles.write(
                        IcebergSchemas.FORMAT_VERSION,
                        metadata.spec(files.getFirst().specId()),
                        fileIo.newOutputFile(location),
                        getSnapshotId(metadata.nextSequenceNumber()),
                        AVRO_PROPERTIES));
    }

    ManifestFile writeDeleteManifest(String location, List<DeleteFile> files) {
        return writeEntries(
                files,
                ManifestFiles.writeDeleteManifest(
                        IcebergSchemas.FORMAT_VERSION,
                        metadata.spec(files.getFirst().specId()),
                        fileIo.newOutputFile(location),
                        getSnapshotId(metadata.nextSequenceNumber()),
                        AVRO_PROPERTIES));
    }

    private <F extends ContentFile<F>> ManifestFile writeEntries(List<F> files, ManifestWriter<F> writer) {
        try (writer) {
            for (F file : files) {
                Long sequenceNumber = file.fileSequenceNumber();
                if (sequenceNumber == null) {
                    writer.add(file);
                } else {
                    writer.existing(file, getSnapshotId(sequenceNumber), sequenceNumber, sequenceNumber);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toManifestFile();
    }

    DeleteFile toDeleteFile(ArchiveFile file, DeletionVector deletionVector, long puffinBytes) {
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

    /** Returns a file that has the statistics of only the columns with {@code columnIds}. */
    DataFile toDataFile(WrittenFile written, Set<Integer> columnIds) {
        Map<Integer, Long> valueCounts = new HashMap<>();
        Map<Integer, Long> nullCounts = new HashMap<>();
        Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
        Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
        List<Column> columns = written.columns();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (!columnIds.contains(column.id())) {
                continue;
            }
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
        return metadata.spec(file.day() == null ? IcebergSchemas.UNPARTITIONED_SPEC_ID : IcebergSchemas.DAY_SPEC_ID);
    }

    private StructLike getPartition(ArchiveFile file) {
        StructLike partition = GenericRecord.create(getSpec(file).partitionType());
        if (file.day() != null) {
            partition.set(0, file.day());
        }
        return partition;
    }
}
