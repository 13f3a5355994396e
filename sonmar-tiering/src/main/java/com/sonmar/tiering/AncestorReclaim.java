package com.sonmar.tiering;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableHistory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Makes a restored log the owner of the objects of the logs that it was restored from, and deletes those that it cannot
 * need. Until then it deletes none of them, because a restore may be a rehearsal or a mistake. After a failure it can be repeated.
 */
public final class AncestorReclaim {
    private final ObjectStore store;
    private final MetadataClient metadata;
    private final ClusterInfo cluster;
    private final Duration heartbeatInterval;

    public AncestorReclaim(ObjectStore store, MetadataClient metadata, Settings settings) {
        this.store = store;
        this.metadata = metadata;
        cluster = metadata.getClusterInfo();
        heartbeatInterval = TieringNode.getExpiryInterval(settings);
    }

    /**
     * Throws SQLSTATE 55000, and changes nothing, if another log may still use the objects. It passes lines of text to {@code report}.
     *
     * @param lostLogIds the logs that the operator declares permanently lost
     */
    public void reclaimObjects(Set<String> lostLogIds, Consumer<String> report) {
        if (cluster.ancestors().isEmpty()) {
            report.accept("Log " + cluster.logId() + " has inherited no objects.");
            return;
        }
        checkOtherLogsUnused();
        checkNoUnfinishedRestore();
        LogMarkers markers = new LogMarkers(store, cluster.clusterId());
        checkAncestorsEnded(markers, lostLogIds);
        report.accept("Waiting %d s for a heartbeat of the former logs.".formatted(2 * heartbeatInterval.toSeconds()));
        Futures.sleep(heartbeatInterval.multipliedBy(2));
        checkOtherLogsUnused();

        if (new BackupSelector(store, cluster.clusterId())
                                .getBackup(cluster.logId())
                                .cut()
                        instanceof CatalogBackup.LogCut cut
                && cut.needsDisks()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot reclaim objects before log %s has a backup of its own; call sonmar.backup() first",
                    cluster.logId());
        }
        BackupStore backups = new BackupStore(store);
        for (ClusterInfo.Ancestor ancestor : cluster.ancestors()) {
            backups.listBackups(cluster.clusterId(), ancestor.logId())
                    .forEach(name -> store.delete(name.getLocation(store)));
            markers.writeSuccessor(ancestor.logId(), cluster.logId());
        }
        // Expiry sweeps the inherited objects of every table that it still knows after the markers were written.
        // It forgets a table only after a backup without that table.
        Set<Long> tableIds = metadata.getCatalogStore().readHistory().stream()
                .map(TableHistory::tableId)
                .collect(Collectors.toSet());
        cluster.ancestors().forEach(ancestor -> deleteUnusedObjects(ancestor.objectPrefix(), tableIds));
        report.accept("Log %s has reclaimed the objects of %s.".formatted(cluster.logId(), getAncestorLogIds()));
    }

    /** A missing heartbeat proves nothing: a log takes writes while its tiering nodes are down, and a stopped one starts again. */
    private void checkAncestorsEnded(LogMarkers markers, Set<String> lostLogIds) {
        for (ClusterInfo.Ancestor ancestor : cluster.ancestors()) {
            if (!ancestor.isSuperseded()
                    && !lostLogIds.contains(ancestor.logId())
                    && markers.readSuccessor(ancestor.logId()).isEmpty()) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "cannot reclaim the objects of log %s: the restore did not take over its disks, so its cluster may"
                                + " still exist, as in a rehearsal. If that cluster is permanently lost, pass --lost-log-id %1$s",
                        ancestor.logId());
            }
        }
    }

    private void checkOtherLogsUnused() {
        BackupSelector backups = new BackupSelector(store, cluster.clusterId());
        // Fails on a store that lacks this log.
        backups.getBackup(cluster.logId());
        for (ClusterInfo.Ancestor ancestor : cluster.ancestors()) {
            if (backups.getLogIds().contains(ancestor.logId())
                    && !backups.readAncestor(backups.getBackup(ancestor.logId()))
                            .activityToken()
                            .equals(ancestor.activityToken())) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "cannot reclaim the objects of log %s: it has run since log %s was restored from it",
                        ancestor.logId(), cluster.logId());
            }
        }
        for (String logId : Sets.difference(backups.getLogIds(), Set.copyOf(getAncestorLogIds()))) {
            CatalogBackup other = backups.getBackup(logId);
            if (!logId.equals(cluster.logId()) && !other.cluster().ancestors().isEmpty()) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "cannot reclaim objects that the restored log %s also inherits. If it is obsolete, delete %s and %s",
                        logId,
                        store.toLocation(BackupName.getLogPrefix(cluster.clusterId(), logId)),
                        store.toLocation(other.cluster().getObjectPrefix() + "/"));
            }
        }
    }

    /** A restore that has not stored its backup has copied rows that no erasure would remove. It may still be running. */
    private void checkNoUnfinishedRestore() {
        String restoresLocation = store.toLocation(cluster.getRestoresPrefix());
        Set<String> logIds = new TreeSet<>();
        store.forEachLocation(
                restoresLocation,
                location -> logIds.add(Splitter.on('/')
                        .splitToList(location.substring(restoresLocation.length()))
                        .getFirst()));
        logIds.remove(cluster.logId());
        getAncestorLogIds().forEach(logIds::remove);
        if (!logIds.isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot reclaim objects while the bucket has the copies of restores that have no backup. Unless they are still running, delete %s",
                    logIds.stream().map(logId -> restoresLocation + logId + "/").toList());
        }
    }

    private List<String> getAncestorLogIds() {
        return cluster.ancestors().stream().map(ClusterInfo.Ancestor::logId).toList();
    }

    private void deleteUnusedObjects(String objectPrefix, Set<Long> tableIds) {
        for (String directory : List.of("/log/", "/registers/", "/views/")) {
            store.deleteObjects(store.toLocation(objectPrefix + directory), _ -> true);
        }
        String tablesLocation = store.toLocation(objectPrefix + "/tables/");
        store.deleteObjects(tablesLocation, location -> {
            int end = location.indexOf('/', tablesLocation.length());
            return end > 0
                    && Longs.tryParse(location.substring(tablesLocation.length(), end)) instanceof Long tableId
                    && !tableIds.contains(tableId);
        });
    }
}
