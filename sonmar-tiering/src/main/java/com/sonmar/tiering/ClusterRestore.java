package com.sonmar.tiering;

import com.google.common.collect.Maps;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.restore.RecoveredLog;
import com.sonmar.log.restore.RecoveredShard;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.RpcClient;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a cluster's metadata from a log's newest backup in the object store, and from the disks of the log nodes that are running.
 * The backup is one cut, and the disks hold the later commits.
 *
 * <p>The result is a new log with its own key prefix. Nothing under the prefix of the source log is written or deleted, so
 * that log may still run, and can be restored again.
 */
public final class ClusterRestore {
    /** Far more than a catalog gains between backups, so that no version, table ID or cut token is used twice. */
    private static final long VERSION_GAP = 1_000_000;

    private final ObjectStore store;
    private final ZooKeeperMetadataClient metadata;
    private final ClusterInfo.Ancestor source;
    private final BackupListing listing;
    private final LogDisks disks;
    private final CatalogBackup backup;
    private final long maxUsedVersion;
    private final Catalog catalog;
    private final RestoredLog log;
    private final RecoveredLog recovered;
    private final List<SavedCut> incompleteCuts = new ArrayList<>();
    private final List<String> lostObjects;
    private final List<String> lostIndexes;
    private final List<String> laterLogIds;

    /**
     * Reads the backup and the disks, and changes nothing but to store a missing {@link InitialBackup}.
     *
     * @param metadata is connected to an unused ensemble
     * @param clusterId may be null if the store has only one cluster
     * @param logId may be null if the disks or the store determine the log
     */
    public ClusterRestore(
            ObjectStore store,
            ZooKeeperMetadataClient metadata,
            RpcClient rpc,
            @Nullable String clusterId,
            @Nullable String logId) {
        this.store = store;
        this.metadata = metadata;
        metadata.checkUnused();
        List<Member> nodes = metadata.getMembership().getMembers(Role.LOG);
        BackupSelector backups = new BackupSelector(
                store,
                InitialBackup.writeIfMissing(
                                store, rpc, nodes, metadata.getClusterInfo().shardCount(), clusterId)
                        .orElse(clusterId));
        CatalogBackup stored;
        if (logId != null) {
            stored = backups.getBackup(logId);
        } else if (nodes.isEmpty()) {
            stored = backups.selectWithoutDisks();
        } else {
            stored = backups.selectForDisks(LogDisks.findLogIds(rpc, nodes, backups.getLogIds()));
        }
        if (metadata.getClusterInfo().shardCount() != stored.cluster().shardCount()) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the backup has %d shards; create the metadata nodes with %s=%1$d",
                    stored.cluster().shardCount(), MetadataSettings.SHARD_COUNT.key());
        }
        listing = BackupListing.readListing(store, stored, base -> LogDisks.scanDisks(rpc, nodes, base));
        source = backups.readAncestor(listing.stored());
        laterLogIds = backups.listStartedDescendants(stored);
        disks = listing.disks();
        backup = listing.buildBackup();
        maxUsedVersion = Math.max(backup.getVersion(), backups.getMaxVersion());
        catalog = backup.buildCatalog(backup.getVersion());
        log = new RestoredLog(store, listing, catalog);
        recovered = log.getRecovered();
        log.requireEntries(catalog, recovered.endPositions());
        for (SavedCut cut : catalog.getSavedCuts()) {
            if (isComplete(cut)) {
                log.requireEntries(backup.buildCatalog(cut.catalogVersion()), cut.positions());
            } else {
                incompleteCuts.add(cut);
            }
        }
        lostObjects = log.findLostObjects();
        lostIndexes = List.copyOf(Maps.filterValues(listing.corruptIndexes(), this::mayLackEntries)
                .keySet());
    }

    /** Throws SQLSTATE 55000 unless the disks prove that every acknowledged write and idempotency key is restored. */
    public void checkDisksComplete() {
        List<String> losses = listLosses();
        if (!losses.isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "the restore may lose data. %s Start every log node that has its disk, and restart each that ran before"
                            + " the metadata was lost; or pass --allow-data-loss",
                    String.join(" ", losses));
        }
    }

    /**
     * Restores the cluster, and passes lines of text to {@code report}. After a failure, a new restore can start over.
     *
     * @param isIdle tells whether a Kafka task had no append in progress at a value of its register
     */
    public void restoreCluster(Predicate<RegisterCopy> isIdle, Consumer<String> report) {
        List<Replica> nodes = disks.listNodes();
        boolean isSuperseded = !nodes.isEmpty() && recovered.lossReason() == null;
        ClusterInfo cluster = new ClusterInfo(
                backup.cluster().clusterId(),
                backup.cluster().shardCount(),
                UUID.randomUUID().toString(),
                recovered.endPositions(),
                Stream.concat(
                                backup.cluster().ancestors().stream(),
                                Stream.of(isSuperseded ? source.markSuperseded() : source))
                        .toList());
        CatalogBackup restored = new CatalogBackup(cluster, backup.versions());
        restored = restored.withEdit(maxUsedVersion + VERSION_GAP, CatalogEdit.NONE);
        for (SavedCut cut : incompleteCuts) {
            restored = restored.withEdit(restored.getVersion() + 1, CatalogEdit.forRemoval(cut.id()));
            report.accept("Dropped the saved cut " + cut.name() + ": part of it is lost.");
        }
        List<RegisterCopy> registers =
                new RestoredRegisters(store, listing, log, catalog).selectRegisters(isIdle, report);
        restored = restored.withCut(new CatalogBackup.LogCut(recovered.endPositions(), registers, needsDisks()));

        report.accept(
                "Copying the offloaded log to %s; delete that only if this restore fails, or if you undo it by another."
                        .formatted(store.toLocation(cluster.getObjectPrefix() + "/")));
        // The backup makes the new log a source of later restores, so everything that those read precedes it.
        log.copySegments(new OffloadStore(store, cluster));
        disks.addLogId(cluster.logId());

        new BackupStore(store).writeBackup(restored);
        metadata.restoreCatalog(
                restored,
                registers,
                nodes.isEmpty()
                        ? List.of()
                        : recovered.shards().stream()
                                .map(shard -> shard.toRecord(nodes).encode())
                                .toList());
        if (!nodes.isEmpty()) {
            report.accept("Recovered the log from the disks of %s."
                    .formatted(nodes.stream().map(Replica::name).toList()));
        }
        List<String> losses = listLosses();
        (losses.isEmpty() ? List.of("No acknowledged write is lost.") : losses).forEach(report);
        report.accept("Restored %d tables of cluster %s from catalog version %d of log %s."
                .formatted(catalog.getTables().size(), cluster.clusterId(), backup.getVersion(), source.logId()));
        report.accept("The new log %s writes only under %s and %s."
                .formatted(
                        cluster.logId(),
                        store.toLocation(cluster.getObjectPrefix() + "/"),
                        store.toLocation(BackupName.getLogPrefix(cluster.clusterId(), cluster.logId()))));
    }

    /** Returns one sentence for each kind of possible loss. */
    private List<String> listLosses() {
        List<String> losses = new ArrayList<>();
        if (disks.inventories().isEmpty()) {
            losses.add("No log node is running, so only what the object store holds is restored.");
        } else if (recovered.lossReason() != null) {
            losses.add("Acknowledged writes may be missing from " + recovered.lossReason() + ".");
        }
        List<Integer> shards = recovered.shards().stream()
                .filter(RecoveredShard::hasLostKeys)
                .map(RecoveredShard::shard)
                .toList();
        if (!shards.isEmpty()) {
            losses.add("Idempotency keys of shards " + shards + " are lost, so a retry may be applied again.");
        }
        if (!laterLogIds.isEmpty()) {
            losses.add("The logs " + laterLogIds
                    + " have run since they were restored from this log, and their writes are not restored.");
        }
        if (!lostObjects.isEmpty()) {
            losses.add(
                    "Objects of the offloaded log are missing, so their tables cannot be read: " + lostObjects + ".");
        }
        if (!log.listCoverageErrors().isEmpty()) {
            losses.add("Offsets files are damaged, so these snapshots of tables or saved cuts cannot be read: "
                    + log.listCoverageErrors() + ".");
        }
        if (!lostIndexes.isEmpty()) {
            losses.add("Indexes of the offloaded log are corrupt, so their entries are not restored: " + lostIndexes
                    + ".");
        }
        if (!log.getLostRanges().isEmpty()) {
            losses.add(
                    "Neither the offloaded log nor a disk has these positions, so tables may lack parts of transactions: "
                            + log.getLostRanges() + ".");
        }
        return losses;
    }

    /** Returns whether a table or a dropped saved cut may need an entry of {@code range} that the log lacks. */
    private boolean mayLackEntries(SegmentRange range) {
        return range.start() < recovered.endPositions().get(range.shard())
                && !log.coversRange(range)
                && (!incompleteCuts.isEmpty()
                        || catalog.getTables().stream().anyMatch(table -> !log.coversRange(range, table)));
    }

    private boolean isComplete(SavedCut cut) {
        boolean hasCatalog = listing.commits().stream()
                .filter(commit -> commit.cutVersions() == null)
                .flatMap(commit -> commit.versions().stream())
                .noneMatch(change -> change.edit().id() == cut.id());
        return hasCatalog
                && backup.buildCatalog(cut.catalogVersion()).getTables().stream()
                        .allMatch(table -> log.hasEntries(table, cut.positions()));
    }

    /** Returns whether the restored log has entries that only the disks hold. */
    private boolean needsDisks() {
        return !disks.inventories().isEmpty()
                && !(listing.stored().cut() instanceof CatalogBackup.LogCut cut
                        && !cut.needsDisks()
                        && cut.positions().equals(recovered.endPositions()));
    }
}
