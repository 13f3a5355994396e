package com.sonmar.tiering;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.log.restore.ChainBuilder;
import com.sonmar.log.restore.RecoveredShard;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/** The log that a restore can offer: the offloaded segments, and after them the entries on the log nodes' disks. */
final class RestoredLog {
    private final Archive archive;
    private final OffloadStore offloadStore;
    private final List<RecoveredShard> shards = new ArrayList<>();
    /** The positions that some table lacks and that neither a segment nor a shard holds. */
    private final List<SegmentRange> lostRanges = new ArrayList<>();

    RestoredLog(ObjectStore store, ClusterInfo cluster, Catalog catalog, LogDisks disks) {
        archive = new Archive(store);
        offloadStore = new OffloadStore(store, cluster);
        for (int shard = 0; shard < cluster.shardCount(); shard++) {
            shards.add(recoverShard(shard, catalog, disks));
        }
    }

    List<RecoveredShard> getShards() {
        return shards;
    }

    List<Long> getEndPositions() {
        return shards.stream().map(RecoveredShard::endPosition).toList();
    }

    /** Returns which shards may lack acknowledged entries and why, or nothing if none can. */
    Optional<String> describeLoss() {
        Map<String, List<Integer>> shardsByReason = new LinkedHashMap<>();
        for (RecoveredShard shard : shards) {
            if (shard.lossReason() instanceof String reason) {
                shardsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(shard.shard());
            }
        }
        return shardsByReason.entrySet().stream()
                .map(group -> "shards " + group.getValue() + ": " + group.getKey())
                .reduce((first, second) -> first + "; " + second);
    }

    /** Returns whether the log is complete from the snapshot of {@code table} to {@code positions}. */
    boolean hasEntries(TableEntry table, List<Long> positions) {
        return shards.stream().allMatch(shard -> {
            long gap = offloadStore.findFirstGap(shard.shard(), getCoveredPosition(table, shard.shard()));
            return positions.get(shard.shard()) <= (gap < shard.trimPosition() ? gap : shard.endPosition());
        });
    }

    /** Declares that the lost positions have no entries. {@link #hasEntries} is invalid afterwards. */
    void fillLostRanges() {
        lostRanges.forEach(offloadStore::writeEmptySegment);
    }

    private RecoveredShard recoverShard(int shard, Catalog catalog, LogDisks disks) {
        LongSummaryStatistics coverages = catalog.getTables().stream()
                .mapToLong(table -> getCoveredPosition(table, shard))
                .summaryStatistics();
        long storedEnd = Math.max(coverages.getMax(), offloadStore.findEnd(shard));
        ChainBuilder builder = new ChainBuilder(shard, disks.inventories());
        long neededPosition = coverages.getCount() == 0
                ? Math.max(storedEnd, builder.getLastEpochStart())
                : offloadStore.findFirstGap(shard, coverages.getMin());
        RecoveredShard recovered = builder.buildChain(neededPosition);
        if (!disks.inventories().isEmpty() && recovered.endPosition() >= storedEnd) {
            return recovered;
        }
        long end = catalog.getSavedCuts().stream()
                .mapToLong(cut -> cut.positions().get(shard))
                .reduce(storedEnd, Math::max);
        if (neededPosition < end) {
            lostRanges.add(new SegmentRange(shard, neededPosition, end));
        }
        return recovered.withoutEntries(end, "the disks end before the object store does");
    }

    private long getCoveredPosition(TableEntry table, int shard) {
        return archive.loadCoverage(table).positions().get(shard);
    }
}
