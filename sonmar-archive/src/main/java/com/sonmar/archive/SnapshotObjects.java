package com.sonmar.archive;

import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/** Lists the objects that one snapshot refers to, in bounded memory and without filling the cache of manifest indexes. */
public final class SnapshotObjects {
    private static final List<String> PATH_FIELD = List.of("file_path");

    /** A compared file takes about 400 bytes with its deletion vector. */
    private static final long MAX_COMPARED_FILE_COUNT = HeapLimit.COMPARED_FILES.getBytes() / 400;

    private final ArchiveSnapshot snapshot;
    private final List<String> rootLocations = new ArrayList<>();
    private final SummaryStore summaryStore;
    private final SummaryIndex summaries;

    public SnapshotObjects(Archive archive, TableEntry entry) {
        snapshot = archive.loadSnapshot(entry);
        summaryStore = archive.getSummaryStore();
        summaries = archive.loadSummaries(entry);
        ArchivePointer pointer = entry.archive();
        if (pointer != null) {
            rootLocations.add(pointer.metadataLocation());
            rootLocations.add(pointer.offsetsLocation());
            rootLocations.add(
                    snapshot.getManifests().metadata().currentSnapshot().manifestListLocation());
            snapshot.findLedgerLocation().ifPresent(rootLocations::add);
            snapshot.findErasureLocation().ifPresent(rootLocations::add);
            rootLocations.addAll(archive.loadErasures(entry).listRetainedLocations(snapshot.getSequenceNumber()));
            snapshot.findSummaryLocation().ifPresent(rootLocations::add);
        }
    }

    /** Passes the objects to {@code consumer}, from several threads. It skips a manifest or a page of a summary, with its files, if {@code isNewManifest} rejects its location. */
    public void forEachLocation(Predicate<String> isNewManifest, Consumer<String> consumer) {
        rootLocations.forEach(consumer);
        summaryStore.listLocations(summaries, isNewManifest).forEach(consumer);
        List<ManifestFile> manifests = listManifests(snapshot.getGroups()).stream()
                .filter(manifest -> isNewManifest.test(manifest.path()))
                .toList();
        readLocations(manifests, 0, consumer);
    }

    /**
     * Passes the objects that neither {@code successor} nor {@code predecessor} refers to, in batches and from several
     * threads. An object is in consecutive snapshots, so no snapshot beyond those two refers to one of them either.
     *
     * @param predecessor an earlier snapshot since the table's last TRUNCATE
     * @param successor a later snapshot before its next TRUNCATE
     * @return false, with nothing passed, if the snapshots differ in too many files to compare in memory
     */
    public boolean findExclusiveLocations(
            @Nullable SnapshotObjects predecessor, SnapshotObjects successor, Consumer<Collection<String>> consumer) {
        Map<String, FileGroup> newGroups = new LinkedHashMap<>();
        successor
                .snapshot
                .getGroups()
                .forEach(group -> newGroups.put(group.getDataManifest().path(), group));
        long minSequenceNumber = predecessor == null ? 0 : predecessor.snapshot.getSequenceNumber() + 1;
        BiConsumer<List<ManifestFile>, List<ManifestFile>> compareManifests = (oldManifests, newManifests) -> {
            Set<String> locations = ConcurrentHashMap.newKeySet();
            readLocations(oldManifests, minSequenceNumber, locations::add);
            successor.readLocations(newManifests, 0, locations::remove);
            consumer.accept(locations);
        };
        List<FileGroup> oldGroups = new ArrayList<>();
        List<Runnable> comparisons = new ArrayList<>();
        for (FileGroup group : snapshot.getGroups()) {
            FileGroup nextVersion = newGroups.remove(group.getDataManifest().path());
            ManifestFile deleteManifest = group.getDeleteManifest();
            if (nextVersion == null) {
                oldGroups.add(group);
            } else if (deleteManifest != null && !nextVersion.getId().equals(group.getId())) {
                comparisons.add(() -> compareManifests.accept(
                        List.of(deleteManifest),
                        List.of(nextVersion.getManifests().getLast())));
            }
        }
        if (oldGroups.stream().mapToLong(FileGroup::getFileCount).sum() > MAX_COMPARED_FILE_COUNT) {
            return false;
        }
        try (TaskGroup tasks = new TaskGroup(Manifests.PARALLELISM)) {
            tasks.submit(() -> compareManifests.accept(listManifests(oldGroups), listManifests(newGroups.values())));
            comparisons.forEach(tasks::submit);
            tasks.awaitCompletion();
        }
        consumer.accept(findExclusiveCells(Stream.concat(Stream.of(successor), Stream.ofNullable(predecessor))
                .toList()));
        consumer.accept(rootLocations.stream()
                .filter(location -> !successor.rootLocations.contains(location)
                        && (predecessor == null || !predecessor.rootLocations.contains(location)))
                .toList());
        return true;
    }

    /** Returns the summaries' files and pages that none of {@code others} has. It reads no page that is shared. */
    private Set<String> findExclusiveCells(List<SnapshotObjects> others) {
        Set<String> ownPages = listPages().collect(Collectors.toSet());
        Set<String> otherPages =
                others.stream().flatMap(SnapshotObjects::listPages).collect(Collectors.toSet());
        Set<String> locations = summaryStore.listLocations(summaries, page -> !otherPages.contains(page));
        others.forEach(other ->
                locations.removeAll(summaryStore.listLocations(other.summaries, page -> !ownPages.contains(page))));
        return locations;
    }

    private Stream<String> listPages() {
        return summaries.listGrains().flatMap(grain -> grain.pages().stream()).map(Summary.Page::location);
    }

    private static List<ManifestFile> listManifests(Collection<FileGroup> groups) {
        return groups.stream().flatMap(group -> group.getManifests().stream()).toList();
    }

    /** Passes those of {@code manifests} and their files that were added at or after {@code minSequenceNumber}. */
    private void readLocations(List<ManifestFile> manifests, long minSequenceNumber, Consumer<String> consumer) {
        try (TaskGroup tasks = new TaskGroup(Manifests.PARALLELISM)) {
            for (ManifestFile manifest : manifests) {
                if (manifest.sequenceNumber() >= minSequenceNumber) {
                    consumer.accept(manifest.path());
                    tasks.submit(() -> snapshot.getManifests().readFiles(manifest, PATH_FIELD, file -> {
                        if (file.fileSequenceNumber() >= minSequenceNumber) {
                            consumer.accept(file.location());
                        }
                    }));
                }
            }
            tasks.awaitCompletion();
        }
    }
}
