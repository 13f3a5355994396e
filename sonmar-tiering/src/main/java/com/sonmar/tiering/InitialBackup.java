package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.rpc.RpcClient;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backup of catalog version 0, for a cluster that lost its metadata before its first backup. Its disks have all later commits. */
final class InitialBackup {
    private InitialBackup() {}

    /**
     * Stores it if the disks of {@code nodes} belong to a cluster without a backup, and then returns the ID of that cluster. A disk's
     * identity has only a hash of the ID, so the candidates are {@code requestedClusterId}, or else the clusters with a heartbeat
     * and those that the nodes name.
     */
    static Optional<String> writeIfMissing(
            ObjectStore store, RpcClient rpc, List<Member> nodes, int shardCount, @Nullable String requestedClusterId) {
        List<BackupName> names = BackupName.listNames(store, null);
        List<String> startedClusterIds = LogMarkers.listStartedClusterIds(store);
        Set<String> candidates =
                new HashSet<>(requestedClusterId == null ? startedClusterIds : List.of(requestedClusterId));
        if (requestedClusterId == null) {
            candidates.addAll(LogDisks.readClusterIds(rpc, nodes));
        }
        names.forEach(name -> candidates.remove(name.clusterId()));
        if (nodes.isEmpty() || candidates.isEmpty()) {
            return Optional.empty();
        }
        // A disk with a corrupt identity belongs to every log, so the match must be unique.
        Set<String> logIds = new HashSet<>(candidates);
        names.forEach(name -> logIds.add(Objects.requireNonNullElse(name.logId(), name.clusterId())));
        LogDisks.findLogIds(rpc, nodes, logIds).values().forEach(logIds::retainAll);
        if (logIds.size() != 1 || !candidates.containsAll(logIds)) {
            return Optional.empty();
        }
        CatalogBackup backup =
                new CatalogBackup(new ClusterInfo(logIds.iterator().next(), shardCount), List.of());
        LogDisks disks = LogDisks.scanDisks(rpc, nodes, backup);
        if (!startedClusterIds.contains(backup.cluster().clusterId())) {
            checkStoreUnreached(store, disks, backup.cluster(), requestedClusterId == null && !names.isEmpty());
        }
        checkDisks(disks, backup);
        new BackupStore(store).writeBackup(backup);
        return Optional.of(backup.cluster().clusterId());
    }

    /** Throws if {@code store}, which has no trace of {@code cluster}, is probably not its store. Only a tiering node trims the log. */
    private static void checkStoreUnreached(
            ObjectStore store, LogDisks disks, ClusterInfo cluster, boolean needsClusterId) {
        boolean isTrimmed = disks.inventories().stream()
                .flatMap(disk -> disk.records().stream())
                .anyMatch(record -> record.trimPosition() > 0);
        if (isTrimmed || needsClusterId) {
            throw SqlState.UNDEFINED_FILE.toException(
                    "there is no backup under %s of cluster %s, to which the disks belong. Check the object-store settings%s",
                    store.toLocation(BackupName.ROOT_PREFIX),
                    cluster.clusterId(),
                    isTrimmed ? "" : ", or pass that ID as --cluster-id if the cluster has never reached its store");
        }
    }

    /** Throws unless {@code disks} have the start of the log of {@code cluster}, and no other shard. */
    private static void checkDisks(LogDisks disks, CatalogBackup backup) {
        ClusterInfo cluster = backup.cluster();
        Optional<Integer> commitShard = disks.inventories().stream()
                .flatMap(disk -> Stream.ofNullable(disk.commitShard()))
                .findAny();
        if (commitShard.isEmpty()) {
            checkLegacyDisks(disks, cluster);
        } else if (commitShard.get() != CommitRecord.getCommitShard(cluster.shardCount())
                || disks.replayRecords(backup).isEmpty()) {
            throw SqlState.UNDEFINED_FILE.toException(
                    "there is no backup of cluster %s, and the disks lack the first commit record of a log with %s=%d; theirs has %d shards",
                    cluster.clusterId(), MetadataSettings.SHARD_COUNT.key(), cluster.shardCount(), commitShard.get());
        }
    }

    /** Without a commit shard, each shard has a barrier from the first table on. */
    private static void checkLegacyDisks(LogDisks disks, ClusterInfo cluster) {
        List<EntryRange> ranges = disks.inventories().stream()
                .flatMap(disk -> disk.ranges().stream())
                .toList();
        Set<Integer> untrimmedShards = ranges.stream()
                .filter(range -> range.startPosition() == 0)
                .map(EntryRange::shard)
                .collect(Collectors.toSet());
        if (untrimmedShards.size() != cluster.shardCount()
                || ranges.stream().anyMatch(range -> range.shard() >= cluster.shardCount())) {
            throw SqlState.UNDEFINED_FILE.toException(
                    "there is no backup of cluster %s, and the disks have position 0 of %d shards, with %s=%d",
                    cluster.clusterId(),
                    untrimmedShards.size(),
                    MetadataSettings.SHARD_COUNT.key(),
                    cluster.shardCount());
        }
    }
}
