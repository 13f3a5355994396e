package com.sonmar.archive;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.TableEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;

/** Loads and caches the metadata of all tables' archives. Methods block and are thread-safe. */
public final class Archive {
    private static final double INDEX_CACHE_FRACTION = 0.15;
    private static final double SMALL_CACHE_FRACTION = 0.02;

    private final ObjectStore store;
    private final FileIO fileIo;
    private final AsyncCache<DecodedObject, ArchiveSnapshot> snapshots =
            Caches.create(SMALL_CACHE_FRACTION, ArchiveSnapshot::estimateSizeInBytes);
    private final AsyncCache<String, LogCoverage> coverages = Caches.create(
            SMALL_CACHE_FRACTION,
            coverage -> Long.BYTES
                    * (coverage.offsets().length + 4L * coverage.positions().size() + 64));
    private final AsyncCache<DecodedObject, ManifestIndex> indexes =
            Caches.create(INDEX_CACHE_FRACTION, ManifestIndex::estimateSizeInBytes);

    /** Snapshots and manifest indexes refer to columns by index, so each list of columns has its own. */
    private record DecodedObject(String location, List<Column> columns) {}

    public Archive(ObjectStore store) {
        this.store = store;
        fileIo = new IcebergFileIo(store);
    }

    /** Returns the entry's snapshot, which has no files before the table's first commit. */
    public ArchiveSnapshot loadSnapshot(TableEntry entry) {
        ArchivePointer pointer = entry.archive();
        if (pointer == null) {
            return new ArchiveSnapshot(this, entry.definition(), null);
        }
        String location = pointer.metadataLocation();
        return Futures.getResult(snapshots.get(
                new DecodedObject(location, entry.definition().columns()), _ -> {
                    TableMetadata metadata = TableMetadataParser.read(fileIo, location);
                    if (metadata.currentSnapshot().snapshotId() != pointer.snapshotId()) {
                        throw SqlState.DATA_CORRUPTED.toException(
                                "%s has snapshot %d, but the catalog expects %d",
                                location, metadata.currentSnapshot().snapshotId(), pointer.snapshotId());
                    }
                    return new ArchiveSnapshot(this, entry.definition(), metadata);
                }));
    }

    /** Returns the log prefix that the entry's snapshot holds. It reads only the offsets file. */
    public LogCoverage loadCoverage(TableEntry entry) {
        ArchivePointer pointer = entry.archive();
        if (pointer == null) {
            return new LogCoverage(
                    entry.startPositions(), new long[entry.definition().bucketCount()]);
        }
        return Futures.getResult(coverages.get(
                pointer.offsetsLocation(), location -> JsonFiles.read(store, location, LogCoverage.class)));
    }

    public ImportLedger loadLedger(TableEntry entry) {
        return loadSnapshot(entry)
                .findLedgerLocation()
                .map(location -> JsonFiles.read(store, location, ImportLedger.class))
                .orElse(ImportLedger.EMPTY);
    }

    /** Returns the location of every object that one of {@code entries}, a table's consecutive versions, refers to. */
    public Set<String> findReferencedLocations(List<TableEntry> entries) {
        Set<String> locations = new HashSet<>();
        for (TableEntry entry : entries) {
            if (entry.archive() == null) {
                continue;
            }
            if (locations.isEmpty()) {
                loadSnapshot(entry).addLocationsTo(locations);
            } else {
                loadSnapshot(entry).addNewLocationsTo(locations);
            }
        }
        return locations;
    }

    public ObjectStore getStore() {
        return store;
    }

    FileIO getFileIo() {
        return fileIo;
    }

    CompletableFuture<ManifestIndex> loadIndex(TableDefinition table, TableMetadata metadata, ManifestFile manifest) {
        return indexes.get(
                new DecodedObject(manifest.path(), table.columns()),
                _ -> ManifestIndex.read(table, metadata, manifest, fileIo));
    }
}
