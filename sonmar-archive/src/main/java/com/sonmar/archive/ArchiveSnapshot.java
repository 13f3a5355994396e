package com.sonmar.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** One immutable snapshot of a table's archive. Manifests are indexed on first use, and snapshots share the indexes. */
public final class ArchiveSnapshot {
    static final String OFFSETS_PROPERTY = "sonmar.offsets";
    static final String LEDGER_PROPERTY = "sonmar.import-ledger";
    private static final int ESTIMATED_MANIFEST_BYTES = 600;
    private static final int ESTIMATED_DELETION_VECTOR_BYTES = 64;
    private static final int ESTIMATED_METADATA_BYTES = 16 << 10;

    private final Archive archive;
    private final TableDefinition table;
    /** Null before the table's first commit. */
    private final @Nullable TableMetadata metadata;

    private final List<ManifestFile> dataManifests;
    private final List<ManifestFile> deleteManifests;
    private volatile @Nullable Map<String, DeletionVector> deletionVectors;

    ArchiveSnapshot(Archive archive, TableDefinition table, @Nullable TableMetadata metadata) {
        this.archive = archive;
        this.table = table;
        this.metadata = metadata;
        dataManifests =
                metadata == null ? List.of() : metadata.currentSnapshot().dataManifests(archive.getFileIo());
        deleteManifests =
                metadata == null ? List.of() : metadata.currentSnapshot().deleteManifests(archive.getFileIo());
    }

    /** Returns the files that may have a row within {@code bounds}. It does no I/O once their manifests are indexed. */
    public List<ArchiveFile> planFiles(ScanBounds bounds) {
        List<ManifestFile> manifests = dataManifests.stream()
                .filter(manifest -> overlapsDays(manifest, bounds))
                .toList();
        if (manifests.isEmpty()) {
            return List.of();
        }
        List<ManifestIndex> indexes = loadIndexes(manifests);
        Map<String, DeletionVector> deletionVectorsByPath = loadDeletionVectors();
        List<ArchiveFile> files = new ArrayList<>();
        for (ManifestIndex index : indexes) {
            index.findDataFiles(bounds, file -> {
                DeletionVector deletionVector = deletionVectorsByPath.get(file.path());
                files.add(deletionVector == null ? file : file.withDeletionVector(deletionVector));
            });
        }
        return files;
    }

    /** Returns the number of rows in the data files, deleted ones included. */
    public long getRowCount() {
        return metadata == null
                ? 0
                : Long.parseLong(
                        requireNonNull(metadata.currentSnapshot().summary().get(SnapshotSummary.TOTAL_RECORDS_PROP)));
    }

    /** Indexes the deletion vectors and the manifests that this snapshot added, ahead of the queries that need them. */
    public void loadNewManifests() {
        if (metadata != null) {
            long snapshotId = metadata.currentSnapshot().snapshotId();
            loadIndexes(dataManifests.stream()
                    .filter(manifest -> manifest.snapshotId() == snapshotId)
                    .toList());
            loadDeletionVectors();
        }
    }

    /** Returns the location of the import ledger, which changes with each import or removal of expired rows, and only then. */
    public Optional<String> findLedgerLocation() {
        return Optional.ofNullable(metadata)
                .map(value -> value.currentSnapshot().summary().get(LEDGER_PROPERTY));
    }

    /** Returns nothing before the table's first commit. */
    public Optional<SnapshotTotals> findTotals() {
        return Optional.ofNullable(metadata).map(value -> SnapshotTotals.fromSnapshot(value.currentSnapshot()));
    }

    /** Returns Iceberg's table metadata as JSON; before the first commit, that of a table with no snapshot. */
    public String formatMetadata(String clusterId) {
        return TableMetadataParser.toJson(
                metadata != null
                        ? metadata
                        : IcebergSchemas.createMetadata(
                                table, ObjectLocations.getTableLocation(archive.getStore(), clusterId, table.id())));
    }

    /** Adds the location of every object that this snapshot refers to. */
    void addLocationsTo(Set<String> locations) {
        addLocationsTo(locations, manifest -> true);
    }

    /** Adds at least the locations that this snapshot refers to and its parent does not. */
    void addNewLocationsTo(Set<String> locations) {
        long snapshotId = requireNonNull(metadata).currentSnapshot().snapshotId();
        addLocationsTo(locations, manifest -> manifest.snapshotId() == snapshotId && manifest.hasAddedFiles());
    }

    private void addLocationsTo(Set<String> locations, Predicate<ManifestFile> isIndexed) {
        Snapshot snapshot = requireNonNull(metadata).currentSnapshot();
        List<ManifestFile> manifests =
                Stream.concat(dataManifests.stream(), deleteManifests.stream()).toList();
        locations.add(metadata.metadataFileLocation());
        locations.add(snapshot.manifestListLocation());
        locations.add(requireNonNull(snapshot.summary().get(OFFSETS_PROPERTY)));
        findLedgerLocation().ifPresent(locations::add);
        manifests.forEach(manifest -> locations.add(manifest.path()));
        loadIndexes(manifests.stream().filter(isIndexed).toList()).forEach(index -> index.addLocationsTo(locations));
    }

    @Nullable
    TableMetadata getMetadata() {
        return metadata;
    }

    long estimateSizeInBytes() {
        long deletionVectorCount = deleteManifests.stream()
                .mapToLong(manifest -> manifest.addedFilesCount() + manifest.existingFilesCount())
                .sum();
        return ESTIMATED_METADATA_BYTES
                + (long) ESTIMATED_MANIFEST_BYTES * (dataManifests.size() + deleteManifests.size())
                + ESTIMATED_DELETION_VECTOR_BYTES * deletionVectorCount;
    }

    private boolean overlapsDays(ManifestFile manifest, ScanBounds bounds) {
        if (!manifest.hasAddedFiles() && !manifest.hasExistingFiles()) {
            return false;
        }
        if (table.timeColumn() == null || manifest.partitionSpecId() != IcebergSchemas.DAY_SPEC_ID) {
            return true;
        }
        ManifestFile.PartitionFieldSummary days = manifest.partitions().getFirst();
        long firstDay = (Long) IcebergSchemas.decodeBound(DataType.DATE, days.lowerBound());
        long lastDay = (Long) IcebergSchemas.decodeBound(DataType.DATE, days.upperBound());
        long unitsPerDay = StoredColumns.getTimeUnitsPerDay(table);
        return bounds.overlaps(
                table.timeColumn(),
                LongMath.saturatedMultiply(firstDay, unitsPerDay),
                LongMath.saturatedAdd(LongMath.saturatedMultiply(lastDay, unitsPerDay), unitsPerDay));
    }

    private Map<String, DeletionVector> loadDeletionVectors() {
        Map<String, DeletionVector> loaded = deletionVectors;
        if (loaded == null) {
            loaded = new HashMap<>();
            for (ManifestIndex index : loadIndexes(deleteManifests)) {
                loaded.putAll(index.getDeletionVectors());
            }
            deletionVectors = loaded;
        }
        return loaded;
    }

    private List<ManifestIndex> loadIndexes(List<ManifestFile> manifests) {
        List<CompletableFuture<ManifestIndex>> loads = manifests.stream()
                .map(manifest -> archive.loadIndex(table, requireNonNull(metadata), manifest))
                .toList();
        return loads.stream().map(Futures::getResult).toList();
    }
}
