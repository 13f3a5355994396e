package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SqlState;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * A backup, and one listing of the offloaded log in which no entry belongs to a later definition of its tables.
 *
 * @param stored the backup as the store has it
 * @param backup {@code stored} with the later commits on {@code disks}
 * @param segments by shard, as {@code offloadStore} has listed them
 * @param corruptIndexes the segments that the listing omits, by the location of their index
 */
record BackupListing(
        CatalogBackup stored,
        LogDisks disks,
        CatalogBackup backup,
        OffloadStore offloadStore,
        List<List<SegmentRange>> segments,
        Map<String, SegmentRange> corruptIndexes) {
    private static final int MAX_ATTEMPT_COUNT = 200;

    /**
     * Starts with {@code selected}, and continues with the newest backup of its log while that changes a table or view. A running
     * log stores a backup before the segments that need it, so a read of the backup after the listing detects all of those.
     */
    static BackupListing readListing(
            ObjectStore store, CatalogBackup selected, Function<CatalogBackup, LogDisks> scanDisks) {
        ClusterInfo cluster = selected.cluster();
        CatalogBackup stored = selected;
        Map<String, SegmentRange> corruptIndexes = new TreeMap<>();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            LogDisks disks = scanDisks.apply(stored);
            CatalogBackup backup = stored.withCommits(disks.listCommits());
            OffloadStore offloadStore = new OffloadStore(store, cluster)
                    .forBackup(backup.getVersion())
                    .withoutIndexes(corruptIndexes.keySet());
            List<List<SegmentRange>> segments = offloadStore.listRangesByShard(cluster.shardCount());
            CatalogBackup newest = new BackupSelector(store, cluster.clusterId()).getBackup(cluster.logId());
            if (newest.getVersion() <= backup.getVersion()
                    || BackupStore.hasSameRelations(
                            backup.buildCatalog(backup.getVersion()), newest.buildCatalog(newest.getVersion()))) {
                Map<String, SegmentRange> listedCorruptIndexes =
                        offloadStore.findCorruptIndexes(segments.stream().flatMap(List::stream));
                if (listedCorruptIndexes.isEmpty()) {
                    return new BackupListing(stored, disks, backup, offloadStore, segments, corruptIndexes);
                }
                // The next listing may uncover other indexes with the same start.
                corruptIndexes.putAll(listedCorruptIndexes);
            } else {
                stored = newest;
            }
        }
        throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                "log %s stored a backup that changes a table or view during each of %d attempts to list its segments;"
                        + " suspend its calls of sonmar.backup(), and repeat the restore",
                cluster.logId(), MAX_ATTEMPT_COUNT);
    }
}
