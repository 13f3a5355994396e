package com.sonmar.archive;

import com.sonmar.archive.erasure.ErasureLog;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;

/** Loads and caches the metadata of all tables' archives. Methods block and are thread-safe. */
public final class Archive {
    private static final long ESTIMATED_ERASURE_BYTES = 512;

    private final ObjectStore store;
    private final MemoryAccount manifestMemory = MemoryTree.PROCESS.getAccount(MemoryUse.MANIFESTS);
    private final FileIO fileIo;
    private final SummaryStore summaryStore;
    private final LruCache<DecodedObject, ArchiveSnapshot> snapshots =
            new LruCache<>(HeapLimit.SNAPSHOTS, ArchiveSnapshot::estimateSizeInBytes);
    private final LruCache<String, LogCoverage> coverages = new LruCache<>(
            HeapLimit.LOG_COVERAGES,
            coverage -> Long.BYTES
                    * (coverage.offsets().length + 4L * coverage.positions().size() + 64));
    private final LruCache<String, ErasureLog> erasureLogs = new LruCache<>(
            HeapLimit.ERASURE_LOGS,
            log -> ESTIMATED_ERASURE_BYTES * log.entries().size());
    private final LruCache<DecodedObject, ManifestIndex> indexes =
            new LruCache<>(HeapLimit.MANIFEST_INDEXES, ManifestIndex::estimateSizeInBytes);

    /** Snapshots and manifest indexes refer to columns by index, so each list of columns has its own. */
    private record DecodedObject(String location, List<Column> columns) {}

    public Archive(ObjectStore store) {
        this.store = store;
        fileIo = new IcebergFileIo(store);
        summaryStore = new SummaryStore(store);
    }

    /** Returns the entry's snapshot, which has no files before the table's first commit. */
    public ArchiveSnapshot loadSnapshot(TableEntry entry) {
        ArchivePointer pointer = entry.archive();
        if (pointer == null) {
            return new ArchiveSnapshot(this, entry.definition(), null, List.of());
        }
        String location = pointer.metadataLocation();
        return Futures.getResult(snapshots.loadValue(
                new DecodedObject(location, entry.definition().columns()), () -> {
                    TableMetadata metadata = TableMetadataParser.read(fileIo, location);
                    if (metadata.currentSnapshot().snapshotId() != pointer.snapshotId()) {
                        throw SqlState.DATA_CORRUPTED.toException(
                                "%s has snapshot %d, but the catalog expects %d",
                                location, metadata.currentSnapshot().snapshotId(), pointer.snapshotId());
                    }
                    return new ArchiveSnapshot(
                            this,
                            entry.definition(),
                            metadata,
                            ManifestList.readGroups(metadata.currentSnapshot(), fileIo));
                }));
    }

    /** Returns the log prefix that the entry's snapshot holds. It reads only the offsets file. */
    public LogCoverage loadCoverage(TableEntry entry) {
        ArchivePointer pointer = entry.archive();
        if (pointer == null) {
            return new LogCoverage(
                    entry.startPositions(), new long[entry.definition().bucketCount()]);
        }
        LogCoverage stored = Futures.getResult(coverages.loadValue(
                pointer.offsetsLocation(), () -> JsonFiles.read(store, pointer.offsetsLocation(), LogCoverage.class)));
        return new LogCoverage(entry.clampPositions(stored.positions()), stored.offsets());
    }

    /** Returns the summaries of the entry's snapshot. A damaged or outdated index counts as empty. */
    public SummaryIndex loadSummaries(TableEntry entry) {
        return loadSnapshot(entry)
                .findSummaryLocation()
                .map(summaryStore::loadIndex)
                .orElse(SummaryIndex.EMPTY);
    }

    public SummaryStore getSummaryStore() {
        return summaryStore;
    }

    public ErasureLog loadErasures(TableEntry entry) {
        return loadSnapshot(entry)
                .findErasureLocation()
                .map(location -> Futures.getResult(
                        erasureLogs.loadValue(location, () -> JsonFiles.read(store, location, ErasureLog.class))))
                .orElse(ErasureLog.EMPTY);
    }

    /** Writes the snapshot that applies {@code change} to that of {@code parent}. The caller commits it, in place of exactly that one. */
    public ArchivePointer writeSnapshot(
            ObjectLocations locations, TableEntry parent, SnapshotChange change, DeletionVectorWriter vectorWriter) {
        return new SnapshotWriter(this, locations, parent).writeSnapshot(change, vectorWriter);
    }

    public ImportLedger loadLedger(TableEntry entry) {
        return loadSnapshot(entry)
                .findLedgerLocation()
                .map(location -> JsonFiles.read(store, location, ImportLedger.class))
                .orElse(ImportLedger.EMPTY);
    }

    /** Returns the location of every object that one of {@code entries} refers to. */
    public Set<String> findReferencedLocations(List<TableEntry> entries) {
        Set<String> locations = ConcurrentHashMap.newKeySet();
        entries.forEach(entry -> new SnapshotObjects(this, entry).forEachLocation(locations::add, locations::add));
        return locations;
    }

    public ObjectStore getStore() {
        return store;
    }

    FileIO getFileIo() {
        return fileIo;
    }

    /** Saves the writer of the snapshot at {@code metadataLocation} from decoding its own manifest list. */
    void cacheSnapshot(TableDefinition table, String metadataLocation, List<FileGroup> groups) {
        snapshots.putValue(
                new DecodedObject(metadataLocation, table.columns()),
                new ArchiveSnapshot(this, table, TableMetadataParser.read(fileIo, metadataLocation), groups));
    }

    boolean hasIndex(TableDefinition table, ManifestFile manifest) {
        return indexes.containsKey(new DecodedObject(manifest.path(), table.columns()));
    }

    Future<ManifestIndex> loadIndex(Manifests manifests, ManifestFile manifest) {
        return indexes.loadValue(
                new DecodedObject(manifest.path(), manifests.table().columns()),
                () -> ManifestIndex.read(manifests, manifest));
    }

    /** Returns the bound on the manifests that all commits rewrite at once. */
    MemoryAccount getManifestMemory() {
        return manifestMemory;
    }
}
