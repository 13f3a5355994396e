package com.sonmar.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.schema.Column;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;

/**
 * Applies one commit's changes to the {@link FileGroup}s that they concern, and reads no other. Iceberg's own commit
 * merges manifests by age, which mixes late files with recent ones, and reads every manifest that may hold a removed file.
 */
final class GroupRewriter {
    private static final int MAX_FILE_COUNT = 2048;
    private static final int SPLIT_PARALLELISM = Manifests.PARALLELISM / 4;

    /** A group that shrinks below this joins its predecessor. */
    private static final int MIN_FILE_COUNT = MAX_FILE_COUNT / 4;

    private static final int FILE_BYTES = 1024;
    private static final int COLUMN_STATISTICS_BYTES = 400;

    private final ArchiveSnapshot parent;
    private final Manifests manifests;
    private final ObjectLocations locations;
    private final MemoryAccount memory;
    private final Set<Integer> manifestColumnIds;

    /** The groups of one edit that are written at once. */
    private final int splitParallelism;

    /** For each partition spec, an edit for each of the parent's groups, or one if it has none. */
    private final List<List<Edit>> editsBySpec = new ArrayList<>();

    private final Set<String> addedPaths = new HashSet<>();
    private final Set<String> removedPaths = new HashSet<>();

    /** By the path of the data file. */
    private final Map<String, DeleteFile> newDeletionVectors = new HashMap<>();

    /** Iceberg's object for a file takes several KiB, so that of an added file is built only when its group is written. */
    private record SortedFile(long minSortValue, Supplier<DataFile> dataFile) {}

    /** The changes of adjacent groups. */
    private static final class Edit {
        private final List<FileGroup> groups = new ArrayList<>();
        private final List<WrittenFile> addedFiles = new ArrayList<>();
        private final Set<String> pathsWithNewDeletes = new HashSet<>();
        private int removedFileCount;

        boolean changesFiles() {
            return removedFileCount > 0 || !addedFiles.isEmpty();
        }

        int countFiles() {
            return groups.stream().mapToInt(FileGroup::getFileCount).sum() + addedFiles.size() - removedFileCount;
        }
    }

    GroupRewriter(ArchiveSnapshot parent, Manifests manifests, ObjectLocations locations, MemoryAccount memory) {
        this.parent = parent;
        this.manifests = manifests;
        this.locations = locations;
        this.memory = memory;
        manifestColumnIds = StoredColumns.getManifestColumnIds(manifests.table());
        splitParallelism =
                Math.clamp(memory.getLimitBytes() / getFileBytes() / MAX_FILE_COUNT - 1, 1, SPLIT_PARALLELISM);
        for (List<FileGroup> groups : parent.getGroupsBySpec()) {
            List<Edit> edits =
                    Stream.generate(Edit::new).limit(Math.max(1, groups.size())).toList();
            Streams.forEachPair(edits.stream(), groups.stream(), (edit, group) -> edit.groups.add(group));
            editsBySpec.add(edits);
        }
    }

    void addFile(WrittenFile written) {
        ArchiveFile file = written.file();
        addedPaths.add(file.path());
        getEdit(file, Math.max(0, parent.findLastPossibleGroup(file)))
                .addedFiles
                .add(written);
        DeletionVector deletionVector = file.deletionVector();
        if (deletionVector != null) {
            newDeletionVectors.put(
                    file.path(),
                    manifests.toDeleteFile(file, deletionVector, deletionVector.offset() + deletionVector.length()));
        }
    }

    /** Removes files of the parent, with their deletion vectors. */
    void removeFiles(Collection<ArchiveFile> files) {
        findEdits(files).values().forEach(edit -> edit.removedFileCount++);
        files.forEach(file -> removedPaths.add(file.path()));
    }

    /** Sets or replaces the deletion vectors of files of the parent, and of files that have been added. */
    void setDeletionVectors(Map<ArchiveFile, DeleteFile> deletionVectors) {
        findEdits(Sets.filter(deletionVectors.keySet(), file -> !addedPaths.contains(file.path())))
                .forEach((file, edit) -> edit.pathsWithNewDeletes.add(file.path()));
        deletionVectors.forEach((file, deletionVector) -> newDeletionVectors.put(file.path(), deletionVector));
    }

    /** Writes the changed manifests, and returns all groups of the new snapshot. */
    List<FileGroup> writeGroups() {
        List<Edit> edits = editsBySpec.stream()
                .flatMap(specEdits -> joinSmallGroups(specEdits).stream())
                .toList();
        try (TaskGroup tasks = new TaskGroup(Manifests.PARALLELISM)) {
            edits.stream()
                    .filter(edit -> edit.changesFiles() || !edit.pathsWithNewDeletes.isEmpty())
                    .forEach(edit -> tasks.submit(() -> {
                        try (var _ = memory.reserveBytes(countLoadedFiles(edit) * getFileBytes())) {
                            applyEdit(edit);
                        }
                    }));
            tasks.awaitCompletion();
        }
        return edits.stream().flatMap(edit -> edit.groups.stream()).toList();
    }

    /** Returns the heap that Iceberg's object for a data file takes. */
    private long getFileBytes() {
        return FILE_BYTES + (long) COLUMN_STATISTICS_BYTES * manifestColumnIds.size();
    }

    /** Returns how many data files {@link #applyEdit} has on the heap at once, at most. */
    private long countLoadedFiles(Edit edit) {
        return edit.changesFiles()
                ? edit.groups.stream().mapToLong(FileGroup::getFileCount).sum()
                        + Math.min(edit.addedFiles.size(), splitParallelism * MAX_FILE_COUNT)
                : 0;
    }

    private Map<ArchiveFile, Edit> findEdits(Collection<ArchiveFile> files) {
        Map<ArchiveFile, Integer> groupIndexes = parent.locateFiles(files);
        checkArgument(
                groupIndexes.size() == files.size(),
                "the parent snapshot has only %s of the %s changed files",
                groupIndexes.size(),
                files.size());
        return Maps.transformEntries(groupIndexes, this::getEdit);
    }

    private Edit getEdit(ArchiveFile file, int groupIndex) {
        return editsBySpec.get(IcebergSchemas.getSpecId(file)).get(groupIndex);
    }

    private static List<Edit> joinSmallGroups(List<Edit> edits) {
        List<Edit> joinedEdits = new ArrayList<>();
        for (Edit edit : edits) {
            int fileCount = edit.removedFileCount == 0 ? MAX_FILE_COUNT : edit.countFiles();
            if (fileCount == 0) {
                continue;
            }
            if (fileCount >= MIN_FILE_COUNT || joinedEdits.isEmpty()) {
                joinedEdits.add(edit);
            } else {
                Edit predecessor = joinedEdits.getLast();
                predecessor.groups.addAll(edit.groups);
                predecessor.addedFiles.addAll(edit.addedFiles);
                predecessor.removedFileCount += edit.removedFileCount;
            }
        }
        return joinedEdits;
    }

    /** Replaces the groups of {@code edit} with their successors. */
    private void applyEdit(Edit edit) {
        Map<String, DeleteFile> oldDeletionVectors = new HashMap<>();
        List<DataFile> files = new ArrayList<>();
        for (FileGroup group : edit.groups) {
            ManifestFile deleteManifest = group.getDeleteManifest();
            if (deleteManifest != null) {
                manifests.readFiles(
                        deleteManifest,
                        Manifests.ALL_FIELDS,
                        file -> oldDeletionVectors.put(((DeleteFile) file).referencedDataFile(), (DeleteFile) file));
            }
            if (edit.changesFiles()) {
                // A manifest of layout version 1 has statistics of all columns.
                manifests.readFiles(
                        group.getDataManifest(),
                        Manifests.ALL_FIELDS,
                        file -> files.add((DataFile) file.copyWithStats(manifestColumnIds)));
            }
        }
        if (!edit.changesFiles()) {
            FileGroup group = edit.groups.getFirst();
            Stream<String> paths = Sets.union(oldDeletionVectors.keySet(), edit.pathsWithNewDeletes).stream();
            edit.groups.set(0, createGroup(group.getDataManifest(), paths, oldDeletionVectors));
            return;
        }
        Column sortColumn = manifests.findSortColumn();
        List<SortedFile> sortedFiles = Stream.concat(
                        files.stream()
                                .filter(file -> !removedPaths.contains(file.location()))
                                .map(file -> new SortedFile(
                                        IcebergSchemas.decodeRange(file, sortColumn)
                                                .min(),
                                        () -> file)),
                        edit.addedFiles.stream()
                                .map(added -> new SortedFile(
                                        added.file().sortRange().min(),
                                        () -> manifests.toDataFile(added, manifestColumnIds))))
                .sorted(Comparator.comparingLong(SortedFile::minSortValue))
                .toList();
        int fileCount = sortedFiles.size();
        checkState(
                fileCount == edit.countFiles(),
                "the rewritten groups have %s files, but %s were expected",
                fileCount,
                edit.countFiles());
        int groupCount = fileCount <= MAX_FILE_COUNT ? 1 : fileCount / (MAX_FILE_COUNT / 2);
        List<List<SortedFile>> filesByGroup = Lists.partition(sortedFiles, Math.ceilDiv(fileCount, groupCount));
        FileGroup[] groups = new FileGroup[filesByGroup.size()];
        try (TaskGroup tasks = new TaskGroup(splitParallelism)) {
            IntStream.range(0, groups.length)
                    .forEach(index -> tasks.submit(
                            () -> groups[index] = writeGroup(filesByGroup.get(index), oldDeletionVectors)));
            tasks.awaitCompletion();
        }
        edit.groups.clear();
        Collections.addAll(edit.groups, groups);
    }

    private FileGroup writeGroup(List<SortedFile> sortedFiles, Map<String, DeleteFile> oldDeletionVectors) {
        List<DataFile> files =
                sortedFiles.stream().map(file -> file.dataFile().get()).toList();
        ManifestFile manifest =
                manifests.writeDataManifest(locations.createLocation(formatBounds(files) + ".avro"), files);
        return createGroup(manifest, files.stream().map(DataFile::location), oldDeletionVectors);
    }

    private FileGroup createGroup(
            ManifestFile dataManifest, Stream<String> paths, Map<String, DeleteFile> oldDeletionVectors) {
        List<DeleteFile> deletionVectors = paths.flatMap(
                        path -> Stream.ofNullable(newDeletionVectors.getOrDefault(path, oldDeletionVectors.get(path))))
                .toList();
        return new FileGroup(
                dataManifest,
                deletionVectors.isEmpty()
                        ? null
                        : manifests.writeDeleteManifest(locations.createLocation(".deletes.avro"), deletionVectors));
    }

    private String formatBounds(List<DataFile> files) {
        return StoredColumns.listBoundedColumns(manifests.table()).stream()
                .map(manifests.table().columns()::get)
                .map(column -> FileGroup.formatBounds(
                        column,
                        files.stream()
                                .map(file -> IcebergSchemas.decodeRange(file, column))
                                .reduce(IntegerRange.EMPTY, IntegerRange::merge)))
                .collect(Collectors.joining());
    }
}
