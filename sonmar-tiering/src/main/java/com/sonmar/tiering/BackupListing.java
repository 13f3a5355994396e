package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.restore.RecoveredLog;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A backup, what the disks add to it, and one listing of its offloaded log.
 *
 * @param stored the backup as the store has it
 * @param replayedLog null unless {@code disks} continue the backup with commit records
 * @param commits the later catalog commits on {@code disks}
 * @param segments by shard, as {@code offloadStore} has listed them
 * @param corruptIndexes the segments that the listing omits, by the location of their index
 */
record BackupListing(
        CatalogBackup stored,
        LogDisks disks,
        @Nullable RecoveredLog replayedLog,
        List<CommitCopy> commits,
        OffloadStore offloadStore,
        List<List<SegmentRange>> segments,
        Map<String, SegmentRange> corruptIndexes) {
    private static final int MAX_ATTEMPT_COUNT = 200;

    /**
     * Starts with {@code selected}. A backup without a cut takes all segments, and would misread the entries of a later definition
     * of its tables. A running log stores that later backup before such segments, so the listing then starts over with it.
     */
    static BackupListing readListing(
            ObjectStore store, CatalogBackup selected, Function<CatalogBackup, LogDisks> scanDisks) {
        ClusterInfo cluster = selected.cluster();
        CatalogBackup stored = selected;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            BackupListing listing = listSegments(store, stored, scanDisks.apply(stored));
            if (stored.cut() != null) {
                return listing;
            }
            CatalogBackup backup = listing.buildBackup();
            stored = new BackupSelector(store, cluster.clusterId()).getBackup(cluster.logId());
            if (stored.cut() == null
                    && (stored.getVersion() <= backup.getVersion()
                            || hasSameRelations(
                                    backup.buildCatalog(backup.getVersion()),
                                    stored.buildCatalog(stored.getVersion())))) {
                return listing;
            }
        }
        throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                "log %s stored a backup that changes a table or view during each of %d attempts to list its segments;"
                        + " suspend its calls of sonmar.backup(), and repeat the restore",
                cluster.logId(), MAX_ATTEMPT_COUNT);
    }

    CatalogBackup buildBackup() {
        return stored.withCommits(commits);
    }

    private static BackupListing listSegments(ObjectStore store, CatalogBackup stored, LogDisks disks) {
        RecoveredLog replayedLog = disks.replayRecords(stored).orElse(null);
        List<CommitCopy> commits = new ArrayList<>(disks.listLegacyCommits());
        if (replayedLog != null) {
            commits.addAll(replayedLog.commits());
        }
        OffloadStore allSegments = new OffloadStore(store, stored.cluster());
        if (stored.cut() == null) {
            allSegments =
                    allSegments.forLegacyBackup(stored.withCommits(commits).getVersion());
        }
        Map<String, SegmentRange> corruptIndexes = new TreeMap<>();
        while (true) {
            OffloadStore offloadStore = allSegments.withoutIndexes(corruptIndexes.keySet());
            List<List<SegmentRange>> segments =
                    offloadStore.listRangesByShard(stored.cluster().shardCount());
            Map<String, SegmentRange> listedCorruptIndexes =
                    offloadStore.findCorruptIndexes(segments.stream().flatMap(List::stream));
            if (listedCorruptIndexes.isEmpty()) {
                return new BackupListing(stored, disks, replayedLog, commits, offloadStore, segments, corruptIndexes);
            }
            // The next listing may uncover other indexes with the same start.
            corruptIndexes.putAll(listedCorruptIndexes);
        }
    }

    /** Returns whether {@code catalog} has each table and view of {@code earlier}, with the same definition. */
    private static boolean hasSameRelations(Catalog earlier, Catalog catalog) {
        return earlier.getTables().stream()
                        .map(TableEntry::definition)
                        .allMatch(table -> catalog.findTable(table.id())
                                .map(TableEntry::definition)
                                .equals(Optional.of(table)))
                && earlier.getViews().stream()
                        .allMatch(view -> catalog.findView(view.id()).equals(Optional.of(view)));
    }
}
