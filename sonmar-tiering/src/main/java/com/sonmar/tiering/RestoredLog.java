package com.sonmar.tiering;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.log.restore.ChainBuilder;
import com.sonmar.log.restore.RecoveredShard;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/** The log that a restore can offer: the offloaded segments, and after them the entries on the log nodes' disks. */
final class RestoredLog {
    /** Each copy holds an object of up to 16 MiB. */
    private static final int COPY_PARALLELISM = 8;

    private final Archive archive;
    private final OffloadStore offloadStore;
    private final List<RecoveredShard> shards = new ArrayList<>();
    /** One listing of each shard's segments, because the source of a rehearsal adds more. */
    private final List<List<SegmentRange>> segments;
    /** The positions that some table lacks and that neither a segment nor a shard holds. */
    private final List<SegmentRange> lostRanges = new ArrayList<>();

    private final InheritedSegments neededSegments = new InheritedSegments();
    private final Multimap<SegmentRange, String> missingObjects = HashMultimap.create();

    RestoredLog(ObjectStore store, BackupListing listing, Catalog catalog) {
        archive = new Archive(store);
        offloadStore = listing.offloadStore();
        segments = listing.segments();
        for (int shard = 0; shard < segments.size(); shard++) {
            shards.add(recoverShard(shard, catalog, listing.disks()));
        }
    }

    /** Makes {@link #copySegments} include the entries that {@code catalog} reads up to {@code positions}. */
    void requireEntries(Catalog catalog, List<Long> positions) {
        for (TableEntry table : catalog.getTables()) {
            neededSegments.addEntries(
                    table.definition().id(), archive.loadCoverage(table).positions(), positions);
        }
    }

    /** Looks for the objects of the required entries, and returns the absent ones whose entries no disk has either. */
    List<String> findLostObjects() {
        for (int shard = 0; shard < shards.size(); shard++) {
            missingObjects.putAll(offloadStore.findMissingObjects(shard, segments.get(shard), neededSegments));
        }
        return missingObjects.entries().stream()
                .filter(missing -> missing.getKey().start()
                        < shards.get(missing.getKey().shard()).trimPosition())
                .map(Map.Entry::getValue)
                .sorted()
                .toList();
    }

    /** Returns whether the segments or the disks hold all of {@code range}. */
    boolean coversRange(SegmentRange range) {
        return range.end() <= findEndPosition(range.shard(), range.start());
    }

    /** Returns whether the log has the part of {@code range} that the snapshot of {@code table} lacks. */
    boolean coversRange(SegmentRange range, TableEntry table) {
        long start = Math.max(range.start(), getCoveredPosition(table, range.shard()));
        return start >= range.end() || coversRange(new SegmentRange(range.shard(), start, range.end()));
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
        return shards.stream()
                .map(RecoveredShard::shard)
                .allMatch(shard -> positions.get(shard) <= findEndPosition(shard, getCoveredPosition(table, shard)));
    }

    /** Copies the required segments to {@code target}, and declares there that the lost positions have no entries. */
    void copySegments(OffloadStore target) {
        try (TaskGroup copies = new TaskGroup(COPY_PARALLELISM)) {
            segments.stream()
                    .flatMap(List::stream)
                    .filter(neededSegments::isNeeded)
                    .forEach(range -> copies.submit(
                            () -> offloadStore.copySegment(range, neededSegments, missingObjects.get(range), target)));
            copies.awaitCompletion();
        }
        lostRanges.forEach(target::writeEmptySegment);
    }

    private RecoveredShard recoverShard(int shard, Catalog catalog, LogDisks disks) {
        LongSummaryStatistics coverages = catalog.getTables().stream()
                .mapToLong(table -> getCoveredPosition(table, shard))
                .summaryStatistics();
        long storedEnd = segments.get(shard).stream()
                .mapToLong(SegmentRange::end)
                .reduce(Math.max(0, coverages.getMax()), Math::max);
        ChainBuilder builder = new ChainBuilder(shard, disks.inventories());
        long neededPosition = coverages.getCount() == 0
                ? Math.max(storedEnd, builder.getLastEpochStart())
                : findFirstGap(shard, coverages.getMin());
        RecoveredShard recovered = builder.buildChain(neededPosition);
        if (!disks.inventories().isEmpty() && recovered.endPosition() >= storedEnd) {
            return recovered;
        }
        long end = catalog.getSavedCuts().stream()
                .mapToLong(cut -> cut.positions().get(shard))
                .reduce(storedEnd, Math::max);
        RangeSet<Long> lost = TreeRangeSet.create(List.of(Range.closedOpen(Math.min(neededPosition, end), end)));
        segments.get(shard).forEach(range -> lost.remove(Range.closedOpen(range.start(), range.end())));
        lost.asRanges()
                .forEach(
                        range -> lostRanges.add(new SegmentRange(shard, range.lowerEndpoint(), range.upperEndpoint())));
        return recovered.withoutEntries(end, "the disks end before the object store does");
    }

    /** Returns the position up to which the log is complete from {@code position} on. */
    private long findEndPosition(int shard, long position) {
        long gap = findFirstGap(shard, position);
        return gap < shards.get(shard).trimPosition() ? gap : shards.get(shard).endPosition();
    }

    private long findFirstGap(int shard, long position) {
        return SegmentRange.findFirstGap(segments.get(shard), position);
    }

    private long getCoveredPosition(TableEntry table, int shard) {
        return archive.loadCoverage(table).positions().get(shard);
    }
}
