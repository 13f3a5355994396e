package com.sonmar.tiering;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.restore.ChainBuilder;
import com.sonmar.log.restore.RecoveredLog;
import com.sonmar.log.restore.RecoveredShard;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The log that a restore can offer: the offloaded segments, and after them the entries on the log nodes' disks. */
final class RestoredLog {
    /** Each copy holds an object of up to 16 MiB. */
    private static final int COPY_PARALLELISM = 8;

    private static final String DISKS_END_EARLY = "the disks end before the object store does";

    private final Archive archive;
    private final OffloadStore offloadStore;
    private final RecoveredLog recovered;
    /** One listing of each shard's segments, because the source of a rehearsal adds more. */
    private final List<List<SegmentRange>> segments;
    /** The positions that some table lacks and that neither a segment nor a shard holds. */
    private final List<SegmentRange> lostRanges = new ArrayList<>();

    /** By location, the errors of the snapshots' offsets files that are missing or corrupt. */
    private final Map<String, String> coverageErrors = new TreeMap<>();

    private final InheritedSegments neededSegments = new InheritedSegments();
    private final Multimap<SegmentRange, String> missingObjects = HashMultimap.create();

    RestoredLog(ObjectStore store, BackupListing listing, Catalog catalog) {
        archive = new Archive(store);
        offloadStore = listing.offloadStore();
        segments = listing.segments();
        recovered = listing.replayedLog() != null ? listing.replayedLog() : recoverWithoutRecords(listing, catalog);
        for (int shard = 0; shard < segments.size(); shard++) {
            long end = recovered.startPositions().get(shard);
            RangeSet<Long> lost = TreeRangeSet.create(List.of(
                    Range.closedOpen(Math.min(summarizeCoverages(shard, catalog).getMin(), end), end)));
            segments.get(shard).forEach(range -> lost.remove(Range.closedOpen(range.start(), range.end())));
            for (Range<Long> range : lost.asRanges()) {
                lostRanges.add(new SegmentRange(shard, range.lowerEndpoint(), range.upperEndpoint()));
            }
        }
    }

    /** Makes {@link #copySegments} include the entries that {@code catalog} reads up to {@code positions}. */
    void requireEntries(Catalog catalog, List<Long> positions) {
        for (TableEntry table : catalog.getTables()) {
            neededSegments.addEntries(
                    table.definition().id(), findCoveredPositions(table).orElse(table.startPositions()), positions);
        }
    }

    /** Looks for the objects of the required entries, and returns the absent ones whose entries no disk has either. */
    List<String> findLostObjects() {
        for (int shard = 0; shard < segments.size(); shard++) {
            missingObjects.putAll(offloadStore.findMissingObjects(shard, segments.get(shard), neededSegments));
        }
        return missingObjects.entries().stream()
                .filter(missing -> missing.getKey().start()
                        < recovered.startPositions().get(missing.getKey().shard()))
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
        long start = Math.max(
                range.start(),
                findCoveredPositions(table)
                        .map(positions -> positions.get(range.shard()))
                        .orElse(range.end()));
        return start >= range.end() || coversRange(new SegmentRange(range.shard(), start, range.end()));
    }

    List<String> listCoverageErrors() {
        return List.copyOf(coverageErrors.values());
    }

    RecoveredLog getRecovered() {
        return recovered;
    }

    List<SegmentRange> getLostRanges() {
        return lostRanges;
    }

    /** Returns whether the log is complete from the snapshot of {@code table} to {@code positions}. */
    boolean hasEntries(TableEntry table, List<Long> positions) {
        return findCoveredPositions(table).stream()
                .allMatch(starts -> IntStream.range(0, segments.size())
                        .allMatch(shard -> positions.get(shard) <= findEndPosition(shard, starts.get(shard))));
    }

    /** Copies the required segments to {@code target}, and declares there that the lost positions have no entries. */
    void copySegments(OffloadStore target) {
        try (TaskGroup copies = new TaskGroup(COPY_PARALLELISM)) {
            segments.stream()
                    .flatMap(List::stream)
                    .filter(neededSegments::isNeeded)
                    .forEach(range -> copies.submit(() -> offloadStore.copySegment(
                            range,
                            recovered.endPositions().get(range.shard()),
                            neededSegments,
                            missingObjects.get(range),
                            target)));
            copies.awaitCompletion();
        }
        lostRanges.forEach(target::writeEmptySegment);
    }

    /** The log ends at the backup's cut, unless it was written without a commit shard. */
    private RecoveredLog recoverWithoutRecords(BackupListing listing, Catalog catalog) {
        List<Inventory> disks = listing.disks().inventories();
        CatalogBackup.LogCut cut = listing.stored().cut();

        RecoveredLog log = RecoveredLog.withoutRecords(
                IntStream.range(0, segments.size())
                        .mapToObj(shard -> cut != null && !cut.needsDisks()
                                ? new ChainBuilder(shard, disks)
                                        .buildChain(0)
                                        .withoutEntries(cut.positions().get(shard), DISKS_END_EARLY)
                                : recoverLegacyShard(shard, catalog, listing.disks()))
                        .toList(),
                disks);
        if (cut != null
                && cut.needsDisks()
                && (disks.isEmpty() || !log.endPositions().equals(cut.positions()))) {
            ClusterInfo cluster = listing.stored().cluster();
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "log %s has stored no backup since it was restored from disks. Start the log nodes that have those disks, or"
                            + " restore the earlier backup with --log-id %s",
                    cluster.logId(), cluster.ancestors().getLast().logId());
        }
        return log;
    }

    /** Without a commit shard, each shard ends where the store or the disks end. */
    private RecoveredShard recoverLegacyShard(int shard, Catalog catalog, LogDisks disks) {
        LongSummaryStatistics coverages = summarizeCoverages(shard, catalog);
        long storedEnd = segments.get(shard).stream()
                .mapToLong(SegmentRange::end)
                .reduce(Math.max(0, coverages.getMax()), Math::max);
        ChainBuilder builder = new ChainBuilder(shard, disks.inventories());
        long neededPosition = coverages.getCount() == 0
                ? Math.max(storedEnd, builder.getLastEpochStart())
                : findFirstGap(shard, coverages.getMin());
        long firstPartIndex = disks.findFirstPartIndex(shard);
        RecoveredShard chain = builder.buildChain(neededPosition, firstPartIndex);
        if (!disks.inventories().isEmpty()
                && storedEnd <= chain.endPosition()
                && chain.endPosition() <= firstPartIndex) {
            return chain;
        }
        long end = catalog.getSavedCuts().stream()
                .mapToLong(cut -> cut.positions().get(shard))
                .reduce(storedEnd, Math::max);
        return chain.withoutEntries(end, DISKS_END_EARLY);
    }

    private LongSummaryStatistics summarizeCoverages(int shard, Catalog catalog) {
        return catalog.getTables().stream()
                .flatMap(table -> findCoveredPositions(table).stream())
                .mapToLong(positions -> positions.get(shard))
                .summaryStatistics();
    }

    /** Returns the position up to which the log is complete from {@code position} on. */
    private long findEndPosition(int shard, long position) {
        long gap = findFirstGap(shard, position);
        return gap < recovered.startPositions().get(shard)
                ? gap
                : recovered.endPositions().get(shard);
    }

    private long findFirstGap(int shard, long position) {
        return SegmentRange.findFirstGap(segments.get(shard), position);
    }

    /** Returns nothing if the offsets file is damaged. No query can read that snapshot, so it must not stop the other tables' restore. */
    private Optional<List<Long>> findCoveredPositions(TableEntry table) {
        if (table.archive() != null
                && coverageErrors.containsKey(table.archive().offsetsLocation())) {
            return Optional.empty();
        }
        try {
            return Optional.of(archive.loadCoverage(table).positions());
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            coverageErrors.put(
                    requireNonNull(table.archive()).offsetsLocation(),
                    "table \"%s\": %s".formatted(table.definition().name(), e.getMessage()));
            return Optional.empty();
        }
    }
}
