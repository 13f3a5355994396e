package com.sonmar.tiering;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.log.LogClient;
import com.sonmar.log.ShardPositions;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.logoffload.SegmentRetention;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log positions that the catalog versions from the horizon on and the saved cuts need. They only shrink, so an old value is safe.
 *
 * @param firstPositions the lowest coverage of any table that exists or is being created
 * @param positionsByTable the lowest coverage among each table's retained entries
 * @param newTablePositions a cut that follows every entry of a dropped table, and precedes every entry of a table that is still unknown
 */
record LogRetention(
        List<Long> firstPositions,
        Map<Long, List<Long>> positionsByTable,
        List<Long> newTablePositions,
        Map<Long, List<SavedRange>> savedRangesByTable)
        implements SegmentRetention {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRetention.class);

    /** The log that a saved cut reads of one table. */
    record SavedRange(List<Long> starts, List<Long> ends) {
        static SavedRange load(TableHistory.SavedEntry saved, Archive archive) {
            return new SavedRange(loadPositions(saved.entry(), archive), saved.endPositions());
        }

        /** Returns a new set of the positions of {@code shard} that any of {@code ranges} has. */
        static RangeSet<Long> getPositions(List<SavedRange> ranges, int shard) {
            return TreeRangeSet.create(ranges.stream()
                    .filter(range -> range.starts.get(shard) < range.ends.get(shard))
                    .map(range -> Range.closedOpen(range.starts.get(shard), range.ends.get(shard)))
                    .toList());
        }

        boolean overlaps(SegmentRange range) {
            return range.overlaps(new SegmentRange(range.shard(), starts.get(range.shard()), ends.get(range.shard())));
        }
    }

    static LogRetention readRetention(CatalogStore catalogStore, LogClient log, Archive archive) {
        List<Long> newTablePositions = Futures.getResult(log.runCutRound()).positions();
        List<TableHistory> histories = catalogStore.readHistory();
        Map<Long, List<Long>> positionsByTable = new HashMap<>();
        Map<Long, List<SavedRange>> savedRangesByTable = new HashMap<>();
        for (TableHistory history : histories) {
            for (TableHistory.SavedEntry saved : history.saved()) {
                savedRangesByTable
                        .computeIfAbsent(history.tableId(), _ -> new ArrayList<>())
                        .add(SavedRange.load(saved, archive));
            }
            // Coverage only grows, except at a TRUNCATE, which starts at the cut of its statement and may commit much
            // later.
            TableEntry previous = null;
            for (TableEntry entry : history.retained()) {
                if (previous == null
                        || previous.definition().truncateVersion()
                                != entry.definition().truncateVersion()) {
                    positionsByTable.merge(
                            history.tableId(),
                            previous == null && history.isIdle()
                                    ? entry.startPositions()
                                    : loadPositions(entry, archive),
                            ShardPositions::getMin);
                }
                previous = entry;
            }
        }
        // A CREATE TABLE in progress pins a version and then takes its start positions, so they are not below the
        // coverage
        // of a table at the horizon. Without such a table they could be below everything.
        List<Long> firstPositions = histories.stream().anyMatch(TableHistory::existsAtHorizon)
                ? positionsByTable.values().stream().reduce(newTablePositions, ShardPositions::getMin)
                : Collections.nCopies(newTablePositions.size(), 0L);
        return new LogRetention(firstPositions, positionsByTable, newTablePositions, savedRangesByTable);
    }

    @Override
    public boolean isNeeded(SegmentRange range) {
        return findFirstNeededPosition(range.shard(), range.start()) < range.end();
    }

    @Override
    public boolean isNeeded(SegmentRange range, long tableId) {
        return positionsByTable.getOrDefault(tableId, newTablePositions).get(range.shard()) < range.end()
                || savedRangesByTable.getOrDefault(tableId, List.of()).stream()
                        .anyMatch(saved -> saved.overlaps(range));
    }

    @Override
    public Optional<RangeSet<Long>> findSavedPositions(SegmentRange range, long tableId) {
        return Optional.ofNullable(savedRangesByTable.get(tableId))
                .filter(_ -> positionsByTable
                                .getOrDefault(tableId, newTablePositions)
                                .get(range.shard())
                        >= range.end())
                .map(saved -> SavedRange.getPositions(saved, range.shard()));
    }

    /** Returns the first position from {@code fromPosition} on that any table or saved cut needs. */
    long findFirstNeededPosition(int shard, long fromPosition) {
        SegmentRange remainder = new SegmentRange(shard, fromPosition, Long.MAX_VALUE);
        return Math.max(
                fromPosition,
                streamSavedRanges()
                        .filter(saved -> saved.overlaps(remainder))
                        .mapToLong(saved -> saved.starts().get(shard))
                        .reduce(firstPositions.get(shard), Math::min));
    }

    /** Returns the last cut before which nothing from the cut with {@code fromPositions} on is needed. */
    List<Long> findFirstNeededCut(List<Long> fromPositions) {
        return ShardPositions.getMax(
                fromPositions,
                streamSavedRanges()
                        .filter(saved -> !ShardPositions.isAtLeast(
                                ShardPositions.getMax(fromPositions, saved.starts()), saved.ends()))
                        .map(SavedRange::starts)
                        .reduce(firstPositions, ShardPositions::getMin));
    }

    private Stream<SavedRange> streamSavedRanges() {
        return savedRangesByTable.values().stream().flatMap(List::stream);
    }

    /** A damaged offsets file must not stop the other tables' retention, so its table keeps all that it has. */
    private static List<Long> loadPositions(TableEntry entry, Archive archive) {
        try {
            return archive.loadCoverage(entry).positions();
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            LOGGER.warn("Keeping the log of table {}: {}", entry.definition().name(), e.getMessage());
            return entry.startPositions();
        }
    }
}
