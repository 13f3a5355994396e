package com.sonmar.tiering;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.SnapshotObjects;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the objects of one table that no retained catalog version and no saved cut refers to. Its methods are
 * idempotent, and safe on any number of nodes at once.
 */
public final class ObjectCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectCollector.class);
    private static final int DELETE_PARALLELISM = 32;
    private static final int SWEEP_BATCH_SIZE = 20_000;

    /** More than a commit usually adds. */
    private static final int OBJECTS_PER_SNAPSHOT = 2000;

    private final MetadataClient metadata;
    private final Archive archive;
    private final Supplier<List<TableHistory>> readHistories;
    private final long tableId;
    private final String tableLocation;
    private final Supplier<Optional<String>> awaitIdleLease;

    /**
     * @param readHistories returns the tables' histories, once no restore can need what is expired in them
     * @param awaitIdleLease waits until the caller's writes so far are decided, and returns the ID of their lease
     */
    public ObjectCollector(
            MetadataClient metadata,
            Archive archive,
            Supplier<List<TableHistory>> readHistories,
            long tableId,
            Supplier<Optional<String>> awaitIdleLease) {
        this.metadata = metadata;
        this.archive = archive;
        this.readHistories = readHistories;
        this.tableId = tableId;
        this.awaitIdleLease = awaitIdleLease;
        tableLocation = ObjectLocations.getTableLocation(
                archive.getStore(), metadata.getClusterInfo().getObjectPrefix(), tableId);
    }

    /** Deletes what only expired snapshots refer to. It reads the manifests that their successors replaced, and no others. */
    public synchronized void deleteExpiredObjects() {
        readHistory().ifPresent(this::deleteExpiredObjects);
    }

    /** Like {@link #deleteExpiredObjects()}, for a {@code history} from {@link BackupWriter#readBackedUpHistory}. */
    synchronized void deleteExpiredObjects(TableHistory history) {
        if (history.expired().isEmpty()) {
            return;
        }
        if (tryDeleteReplacedObjects(history)) {
            metadata.getCatalogStore().removeExpired(history);
        } else {
            sweepObjects();
        }
    }

    /** Lists all objects, and so also deletes those that ended leases never committed. Returns how many it deleted. */
    public synchronized long sweepObjects() {
        return readHistory().map(this::sweepObjects).orElse(0L);
    }

    /** Like {@link #sweepObjects()}, for a {@code history} from {@link BackupWriter#readBackedUpHistory}. */
    synchronized long sweepObjects(TableHistory history) {
        return new Sweep(history).deleteUnreferencedObjects();
    }

    private boolean tryDeleteReplacedObjects(TableHistory history) {
        List<String> ownedLocations = listOwnedLocations();
        List<TableEntry> keptEntries = listKeptEntries(history);
        List<TableEntry> expiredEntries = history.expired().values().stream()
                .filter(entry -> entry.archive() != null)
                .toList();
        try {
            return IntStream.range(0, expiredEntries.size())
                    .allMatch(index -> tryDeleteSnapshot(
                            expiredEntries.get(index),
                            Stream.concat(
                                    keptEntries.stream(),
                                    expiredEntries.stream().skip(index + 1L).limit(1)),
                            ownedLocations));
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            LOGGER.info("Sweeping table {}, since an expired snapshot is partly deleted: {}", tableId, e.getMessage());
            return false;
        }
    }

    /** Fails for the last snapshot before a TRUNCATE or a DROP TABLE, which has no successor among {@code otherEntries}. */
    private boolean tryDeleteSnapshot(TableEntry entry, Stream<TableEntry> otherEntries, List<String> ownedLocations) {
        NavigableMap<Long, TableEntry> entriesBySequenceNumber = new TreeMap<>();
        otherEntries
                .filter(other -> other.definition().truncateVersion()
                        == entry.definition().truncateVersion())
                .forEach(other -> entriesBySequenceNumber.put(getSequenceNumber(other), other));
        Map.Entry<Long, TableEntry> predecessor = entriesBySequenceNumber.floorEntry(getSequenceNumber(entry));
        Map.Entry<Long, TableEntry> successor = entriesBySequenceNumber.ceilingEntry(getSequenceNumber(entry));
        return successor != null
                && new SnapshotObjects(archive, entry)
                        .findExclusiveLocations(
                                predecessor == null ? null : new SnapshotObjects(archive, predecessor.getValue()),
                                new SnapshotObjects(archive, successor.getValue()),
                                locations -> deleteObjects(locations.stream()
                                        .filter(location -> ownedLocations.stream()
                                                .anyMatch(owned -> location.startsWith(owned + "/")))
                                        .toList()));
    }

    /** Returns the table's locations under which this log may delete: its own, and those of the ancestors that it has reclaimed. */
    private List<String> listOwnedLocations() {
        ClusterInfo cluster = metadata.getClusterInfo();
        LogMarkers markers = new LogMarkers(archive.getStore(), cluster.clusterId());
        return Stream.concat(
                        Stream.of(tableLocation),
                        cluster.ancestors().stream()
                                .filter(ancestor ->
                                        markers.readSuccessor(ancestor.logId()).equals(Optional.of(cluster.logId())))
                                .map(ancestor -> ObjectLocations.getTableLocation(
                                        archive.getStore(), ancestor.objectPrefix(), tableId)))
                .toList();
    }

    private void deleteObjects(Collection<String> locations) {
        try (TaskGroup deletions = new TaskGroup(DELETE_PARALLELISM)) {
            locations.forEach(
                    location -> deletions.submit(() -> archive.getStore().delete(location)));
            deletions.awaitCompletion();
        }
    }

    private Optional<TableHistory> readHistory() {
        return readHistories.get().stream()
                .filter(table -> table.tableId() == tableId)
                .findFirst();
    }

    private static List<TableEntry> listKeptEntries(TableHistory history) {
        return Stream.concat(
                        history.retained().stream(), history.saved().stream().map(TableHistory.SavedEntry::entry))
                .toList();
    }

    private static long getSequenceNumber(TableEntry entry) {
        return entry.archive() == null ? 0 : ObjectLocations.parseSequenceNumber(entry.archive());
    }

    /** One mark-and-sweep pass, in about 8 bytes of memory for each data file. */
    private final class Sweep {
        private final TableHistory firstHistory;
        private final LocationFilter referencedLocations;
        private final Set<String> markedMetadata = new HashSet<>();
        private final List<String> candidates = new ArrayList<>();
        private long deletedCount;

        Sweep(TableHistory firstHistory) {
            this.firstHistory = firstHistory;
            long fileCount = listKeptEntries(firstHistory).stream()
                    .flatMap(entry -> archive.loadSnapshot(entry).findTotals().stream())
                    .mapToLong(SnapshotTotals::fileCount)
                    .reduce(0, Math::max);
            referencedLocations = new LocationFilter(2 * fileCount
                    + OBJECTS_PER_SNAPSHOT * (listKeptEntries(firstHistory).size() + 1L));
        }

        long deleteUnreferencedObjects() {
            markObjects(firstHistory);
            for (String ownedLocation : listOwnedLocations()) {
                archive.getStore().forEachLocation(ownedLocation + "/", location -> {
                    if (!referencedLocations.mayContain(location)) {
                        candidates.add(location);
                    }
                    if (candidates.size() == SWEEP_BATCH_SIZE) {
                        deleteCandidates(ownedLocation);
                    }
                });
                deleteCandidates(ownedLocation);
            }
            metadata.getCatalogStore().removeExpired(firstHistory);
            return deletedCount;
        }

        /**
         * The order makes this safe. A listed object's writer has finished, or its lease is held or has ended, before the
         * history is read; so if the object is ever committed, either the history has it or it is skipped.
         */
        private void deleteCandidates(String ownedLocation) {
            if (candidates.isEmpty()) {
                return;
            }
            Optional<String> idleLeaseId = awaitIdleLease.get();
            Set<String> activeLeaseIds = new HashSet<>(metadata.getTaskLeases().readLeaseIds());
            idleLeaseId.ifPresent(activeLeaseIds::remove);
            readHistory().ifPresent(this::markObjects);
            candidates.removeIf(location -> referencedLocations.mayContain(location)
                    || activeLeaseIds.contains(ObjectLocations.parseLeaseId(ownedLocation, location)));
            deleteObjects(candidates);
            deletedCount += candidates.size();
            candidates.clear();
        }

        /** Entries that expire during the sweep stay whole, so that the next pass can compare them. */
        private void markObjects(TableHistory history) {
            Collection<TableEntry> newlyExpired = Maps.filterKeys(
                            history.expired(),
                            version -> !firstHistory.expired().containsKey(version))
                    .values();
            for (TableEntry entry : Iterables.concat(listKeptEntries(history), newlyExpired)) {
                if (entry.archive() != null
                        && markedMetadata.add(entry.archive().metadataLocation())) {
                    new SnapshotObjects(archive, entry)
                            .forEachLocation(markedMetadata::add, referencedLocations::addLocation);
                }
            }
        }
    }
}
