package com.sonmar.archive;

import static com.sonmar.common.batch.BinarySearch.findPartitionPoint;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** One immutable snapshot of a table's archive. Manifests are indexed on first use, and snapshots share the indexes. */
public final class ArchiveSnapshot {
    static final String OFFSETS_PROPERTY = "sonmar.offsets";
    static final String COVERED_TIME_PROPERTY = "sonmar.covered-time";
    static final String COVERED_CONTENT_PROPERTY = "sonmar.covered-content";
    static final String LEDGER_PROPERTY = "sonmar.import-ledger";
    static final String SUMMARIES_PROPERTY = "sonmar.summaries";
    static final String ERASURES_PROPERTY = "sonmar.erasures";
    private static final int ESTIMATED_MANIFEST_BYTES = 600;
    private static final int ESTIMATED_METADATA_BYTES = 16 << 10;
    private static final int MAX_PRELOADED_GROUP_COUNT = 64;

    /** A planned file takes about 400 bytes with its split. */
    private static final long MAX_PLANNED_FILE_COUNT = HeapLimit.PLANNED_FILES.getBytes() / 400;

    private final Archive archive;
    private final TableDefinition table;

    /** Null before the table's first commit. */
    private final @Nullable TableMetadata metadata;

    private final ContentVersion contentVersion;
    private final List<FileGroup> groups;
    private final List<List<FileGroup>> groupsBySpec = List.of(new ArrayList<>(), new ArrayList<>());

    ArchiveSnapshot(Archive archive, TableDefinition table, @Nullable TableMetadata metadata, List<FileGroup> groups) {
        this.archive = archive;
        this.table = table;
        this.metadata = metadata;
        this.groups = groups;
        contentVersion = ContentVersion.fromSummary(
                metadata == null ? Map.of() : metadata.currentSnapshot().summary());
        groups.forEach(group ->
                groupsBySpec.get(group.getDataManifest().partitionSpecId()).add(group));
    }

    /**
     * Returns the files that may have a row within {@code bounds}, or throws SQLSTATE 53200 if they are too many for the
     * heap. It does no I/O once their manifests are indexed.
     */
    public List<ArchiveFile> planFiles(ScanBounds bounds) {
        return planFiles(groups, bounds);
    }

    private List<ArchiveFile> planFiles(List<FileGroup> candidates, ScanBounds bounds) {
        List<ArchiveFile> files = new ArrayList<>();
        findFiles(
                candidates.stream()
                        .filter(group -> group.overlaps(table, bounds))
                        .toList(),
                bounds,
                Long.MAX_VALUE,
                (_, file) -> {
                    if (files.size() == MAX_PLANNED_FILE_COUNT) {
                        throw SqlState.OUT_OF_MEMORY.toException(
                                "the scan of table \"%s\" selects more than %d archive files, the limit for this node's heap; select a shorter time range",
                                table.name(), MAX_PLANNED_FILE_COUNT);
                    }
                    files.add(file);
                });
        return files;
    }

    /** Returns those of {@link #planFiles(ScanBounds)} that have no {@link ArchiveFile#day}. Only they can have a NULL time. */
    public List<ArchiveFile> planUnpartitionedFiles(ScanBounds bounds) {
        return planFiles(groupsBySpec.get(IcebergSchemas.UNPARTITIONED_SPEC_ID), bounds);
    }

    /** Returns the files that may have an imported row of {@code rowIdentities}. It reads every data manifest. */
    public List<ArchiveFile> findImportedFiles(RangeSet<Long> rowIdentities) {
        return groups.stream()
                .gather(Gatherers.mapConcurrent(
                        Manifests.PARALLELISM, group -> findImportedFiles(group, rowIdentities)))
                .flatMap(List::stream)
                .toList();
    }

    private List<ArchiveFile> findImportedFiles(FileGroup group, RangeSet<Long> rowIdentities) {
        Set<String> paths = new HashSet<>();
        getManifests().readFiles(group.getDataManifest(), Manifests.ALL_FIELDS, file -> {
            IntegerRange range = IcebergSchemas.decodeRange((DataFile) file, StoredColumns.IMPORT_IDENTITY);
            if (!range.equals(IntegerRange.EMPTY) && rowIdentities.intersects(Range.closed(range.min(), range.max()))) {
                paths.add(file.location());
            }
        });
        return paths.isEmpty()
                ? List.of()
                : listFiles(group, Long.MAX_VALUE).stream()
                        .filter(file -> paths.contains(file.path()))
                        .toList();
    }

    /** Returns the files that have a deletion vector. It reads their manifests on demand. */
    public Stream<ArchiveFile> streamFilesWithDeletedRows() {
        return groups.stream()
                .filter(group -> group.getDeleteManifest() != null)
                .flatMap(group -> listFiles(group, Long.MAX_VALUE).stream())
                .filter(file -> file.deletionVector() != null);
    }

    public List<FileGroup> getGroups() {
        return groups;
    }

    /** Returns the files of {@code group} that the snapshot with {@code maxSequenceNumber} already had. */
    public List<ArchiveFile> listFiles(FileGroup group, long maxSequenceNumber) {
        List<ArchiveFile> files = new ArrayList<>();
        findFiles(List.of(group), ScanBounds.ALL, maxSequenceNumber, (_, file) -> files.add(file));
        return files;
    }

    /** Returns the number of commits since the table was created or truncated. */
    public long getSequenceNumber() {
        return metadata == null ? 0 : metadata.lastSequenceNumber();
    }

    public TableDefinition getTable() {
        return table;
    }

    /** Returns the number of rows in the data files, deleted ones included. */
    public long getRowCount() {
        return metadata == null
                ? 0
                : Long.parseLong(
                        requireNonNull(metadata.currentSnapshot().summary().get(SnapshotSummary.TOTAL_RECORDS_PROP)));
    }

    /** Indexes, ahead of the queries, this snapshot's new data manifests and the new deletion vectors of indexed ones. */
    public void loadNewManifests() {
        loadGroups(groups.reversed().stream()
                .filter(group -> group.getSequenceNumber() == getSequenceNumber())
                .filter(group -> group.getDataManifest().sequenceNumber() == getSequenceNumber()
                        || archive.hasIndex(table, group.getDataManifest()))
                .limit(MAX_PRELOADED_GROUP_COUNT)
                .toList());
    }

    /** Indexes the manifests of {@code loadedGroups}, all at once. */
    public void loadGroups(List<FileGroup> loadedGroups) {
        loadedGroups.stream()
                .flatMap(group -> startLoads(group).stream())
                .toList()
                .forEach(Futures::getResult);
    }

    public ContentVersion getContentVersion() {
        return contentVersion;
    }

    /**
     * Returns whether an import, an erasure or retention has changed the rows, and the log may have earlier rows that the snapshot lacks.
     * With such rows, no cut has the content of the snapshot alone.
     */
    public boolean mayBeAheadOfLog() {
        return findLedgerLocation().isPresent() && !findCoveredContentId().equals(Optional.of(contentVersion.id()));
    }

    Optional<Long> findCoveredContentId() {
        return Optional.ofNullable(metadata)
                .map(value -> value.currentSnapshot().summary().get(COVERED_CONTENT_PROPERTY))
                .map(Long::parseLong);
    }

    Optional<String> findLedgerLocation() {
        return Optional.ofNullable(metadata)
                .map(value -> value.currentSnapshot().summary().get(LEDGER_PROPERTY));
    }

    Optional<String> findErasureLocation() {
        return Optional.ofNullable(metadata)
                .map(value -> value.currentSnapshot().summary().get(ERASURES_PROPERTY));
    }

    Optional<String> findSummaryLocation() {
        return Optional.ofNullable(metadata)
                .map(value -> value.currentSnapshot().summary().get(SUMMARIES_PROPERTY));
    }

    /** Returns a time before which every acknowledged write is archived; nothing until tiering has first caught up. */
    public Optional<Instant> findCoveredTime() {
        return Optional.ofNullable(metadata)
                .map(value -> value.currentSnapshot().summary().get(COVERED_TIME_PROPERTY))
                .map(Instant::parse);
    }

    /** Returns nothing before the table's first commit. */
    public Optional<SnapshotTotals> findTotals() {
        return Optional.ofNullable(metadata).map(value -> SnapshotTotals.fromSnapshot(value.currentSnapshot()));
    }

    @Nullable
    TableMetadata getMetadata() {
        return metadata;
    }

    Manifests getManifests() {
        return new Manifests(table, requireNonNull(metadata), archive.getFileIo());
    }

    List<List<FileGroup>> getGroupsBySpec() {
        return groupsBySpec;
    }

    long estimateSizeInBytes() {
        return ESTIMATED_METADATA_BYTES + 2L * ESTIMATED_MANIFEST_BYTES * groups.size();
    }

    /** Returns the index, within its partition spec, of the last group that does not start after {@code file}, or -1. */
    int findLastPossibleGroup(ArchiveFile file) {
        return countLeadingGroups(file, min -> min <= file.sortRange().min()) - 1;
    }

    /** Returns the group index of each of {@code files} that this snapshot has with the same deletion vector. */
    Map<ArchiveFile, Integer> locateFiles(Collection<ArchiveFile> files) {
        Map<ArchiveFile, Integer> groupIndexes = locatePaths(files);
        groupIndexes.keySet().retainAll(new HashSet<>(files));
        return groupIndexes;
    }

    /** Returns, by path, those of {@code files} that this snapshot has, with its own deletion vectors. */
    public Map<String, ArchiveFile> findCurrentFiles(Collection<ArchiveFile> files) {
        return Maps.uniqueIndex(locatePaths(files).keySet(), ArchiveFile::path);
    }

    /** Returns the group index of each file of this snapshot that has the path of one of {@code files}. */
    private Map<ArchiveFile, Integer> locatePaths(Collection<ArchiveFile> files) {
        Map<FileGroup, Integer> possibleGroups = new LinkedHashMap<>();
        Set<String> paths = new HashSet<>();
        for (ArchiveFile file : files) {
            paths.add(file.path());
            int firstIndex = Math.max(
                    0, countLeadingGroups(file, min -> min < file.sortRange().min()) - 1);
            for (int index = findLastPossibleGroup(file); index >= firstIndex; index--) {
                possibleGroups.put(
                        groupsBySpec.get(IcebergSchemas.getSpecId(file)).get(index), index);
            }
        }
        // A table with no sort column may have a file in any group, but mostly changes its last ones.
        Map<ArchiveFile, Integer> groupIndexes = new HashMap<>();
        for (List<FileGroup> batch : Iterables.partition(possibleGroups.keySet(), Manifests.PARALLELISM)) {
            if (groupIndexes.size() < files.size()) {
                findFiles(batch, ScanBounds.ALL, Long.MAX_VALUE, (group, file) -> {
                    if (paths.contains(file.path())) {
                        groupIndexes.put(file, requireNonNull(possibleGroups.get(group)));
                    }
                });
            }
        }
        return groupIndexes;
    }

    /** Returns how many groups of the partition spec of {@code file} have a minimum that satisfies {@code isLeading}. */
    private int countLeadingGroups(ArchiveFile file, LongPredicate isLeading) {
        List<FileGroup> specGroups = groupsBySpec.get(IcebergSchemas.getSpecId(file));
        Column sortColumn = specGroups.isEmpty() ? null : getManifests().findSortColumn();
        return findPartitionPoint(
                0,
                specGroups.size(),
                index -> isLeading.test(specGroups.get(index).getMinSortValue(sortColumn)));
    }

    /** Loads a bounded number of groups ahead of the one whose files it passes to {@code consumer}. */
    private void findFiles(
            List<FileGroup> selectedGroups,
            ScanBounds bounds,
            long maxSequenceNumber,
            BiConsumer<FileGroup, ArchiveFile> consumer) {
        Deque<List<Future<ManifestIndex>>> loads = new ArrayDeque<>();
        Iterator<FileGroup> unloadedGroups = selectedGroups.iterator();
        for (FileGroup group : selectedGroups) {
            while (loads.size() < Manifests.PARALLELISM && unloadedGroups.hasNext()) {
                loads.addLast(startLoads(unloadedGroups.next()));
            }
            List<Future<ManifestIndex>> indexes = loads.removeFirst();
            Map<String, DeletionVector> deletionVectors =
                    Futures.getResult(indexes.getLast()).getDeletionVectors();
            Futures.getResult(indexes.getFirst()).findDataFiles(bounds, maxSequenceNumber, file -> {
                DeletionVector deletionVector = deletionVectors.get(file.path());
                consumer.accept(group, deletionVector == null ? file : file.withDeletionVector(deletionVector));
            });
        }
    }

    private List<Future<ManifestIndex>> startLoads(FileGroup group) {
        return group.getManifests().stream()
                .map(manifest -> archive.loadIndex(getManifests(), manifest))
                .toList();
    }
}
