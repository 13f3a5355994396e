package com.sonmar.tiering;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a cluster from the object store alone: the newest backup's tables, their archives and the offloaded log. The
 * new log starts after all of that. Rows that only the log nodes had are not recovered.
 */
public final class ClusterRestore {
    /** Far more than a catalog gains between backups, so that no version, table ID or cut token is used twice. */
    private static final long VERSION_GAP = 1_000_000;

    private final Archive archive;
    private final BackupStore backups;
    private final CatalogBackup backup;
    private final Catalog catalog;
    private final OffloadStore offloadStore;

    /** Reads the newest backup of {@code clusterId}, which may be null if the store has only one cluster. */
    public ClusterRestore(ObjectStore store, @Nullable String clusterId) {
        archive = new Archive(store);
        backups = new BackupStore(store);
        backup = backups.readNewestBackup(clusterId);
        catalog = backup.buildCatalog(backup.getVersion());
        offloadStore = new OffloadStore(store, backup.cluster());
    }

    /** Restores into an unused ensemble, and passes lines of text to {@code report}. A failed call can be repeated. */
    public void restoreCluster(ZooKeeperMetadataClient metadata, Consumer<String> report) {
        int shardCount = backup.cluster().shardCount();
        if (metadata.getClusterInfo().shardCount() != shardCount) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the backup has %d shards; create the metadata nodes with %s=%1$d",
                    shardCount, MetadataSettings.SHARD_COUNT.key());
        }
        metadata.checkUnused();
        List<SegmentRange> lostRanges =
                IntStream.range(0, shardCount).mapToObj(this::findLostRange).toList();
        CatalogBackup restored = new CatalogBackup(
                new ClusterInfo(
                        backup.cluster().clusterId(),
                        shardCount,
                        UUID.randomUUID().toString(),
                        lostRanges.stream().map(SegmentRange::end).toList()),
                backup.versions());
        for (SavedCut cut : catalog.getSavedCuts()) {
            if (!isOffloaded(cut)) {
                restored = restored.withEdit(restored.getVersion() + 1, CatalogEdit.forRemoval(cut.id()));
                report.accept("Dropped the saved cut " + cut.name() + ": only the log nodes had some of its rows.");
            }
        }
        restored = restored.withEdit(restored.getVersion() + VERSION_GAP, CatalogEdit.NONE);
        // The empty segments would make the dropped cuts look complete to a repeated restore, so the backup comes
        // first.
        backups.writeBackup(restored);
        lostRanges.stream().filter(range -> range.start() < range.end()).forEach(offloadStore::writeEmptySegment);
        metadata.restoreCatalog(restored);
        report.accept("Restored %d tables of cluster %s from catalog version %d."
                .formatted(catalog.getTables().size(), backup.cluster().clusterId(), backup.getVersion()));
    }

    /** Returns the positions that some table lacks and that no segment holds, up to the last position in any use. */
    private SegmentRange findLostRange(int shard) {
        LongSummaryStatistics coverages = catalog.getTables().stream()
                .mapToLong(table -> getCoveredPosition(table, shard))
                .summaryStatistics();
        long end = catalog.getSavedCuts().stream()
                .mapToLong(cut -> cut.positions().get(shard))
                .reduce(Math.max(coverages.getMax(), offloadStore.findEnd(shard)), Math::max);
        return new SegmentRange(shard, offloadStore.findFirstGap(shard, Math.min(coverages.getMin(), end)), end);
    }

    private boolean isOffloaded(SavedCut cut) {
        return backup.buildCatalog(cut.catalogVersion()).getTables().stream()
                .allMatch(table -> IntStream.range(0, cut.positions().size())
                        .allMatch(shard -> offloadStore.findFirstGap(shard, getCoveredPosition(table, shard))
                                >= cut.positions().get(shard)));
    }

    private long getCoveredPosition(TableEntry table, int shard) {
        return archive.loadCoverage(table).positions().get(shard);
    }
}
