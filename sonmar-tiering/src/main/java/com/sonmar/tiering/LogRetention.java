package com.sonmar.tiering;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SonmarException;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.logoffload.SegmentRetention;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log positions that the catalog versions from the horizon on and the saved cuts need. They only shrink, so an old value is safe. */
final class LogRetention implements SegmentRetention {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRetention.class);

    private final long horizon;

    /** The coverage of each table's oldest retained entry. */
    private final Map<Long, List<Long>> positionsByTable = new HashMap<>();

    private final ListMultimap<Long, SegmentRange> savedRangesByTable = ArrayListMultimap.create();

    /** @param histories read after {@code horizon} */
    LogRetention(long horizon, List<TableHistory> histories, Archive archive) {
        this.horizon = horizon;
        for (TableHistory history : histories) {
            for (TableHistory.SavedEntry saved : history.saved()) {
                List<Long> starts = loadPositions(saved.entry(), archive);
                for (int shard = 0; shard < starts.size(); shard++) {
                    savedRangesByTable.put(
                            history.tableId(),
                            new SegmentRange(
                                    shard,
                                    starts.get(shard),
                                    saved.endPositions().get(shard)));
                }
            }
            if (!history.retained().isEmpty()) {
                TableEntry oldest = history.retained().getFirst();
                positionsByTable.put(
                        history.tableId(), history.isIdle() ? oldest.startPositions() : loadPositions(oldest, archive));
            }
        }
    }

    @Override
    public boolean isNeeded(SegmentRange range) {
        return findFirstNeededPosition(range.shard(), range.start()) < range.end();
    }

    @Override
    public boolean isNeeded(SegmentRange range, long tableId) {
        return getFirstRetainedPosition(tableId, range.shard()) < range.end()
                || savedRangesByTable.get(tableId).stream().anyMatch(range::overlaps);
    }

    /** Returns the first position from {@code fromPosition} on that any table or saved cut needs. */
    long findFirstNeededPosition(int shard, long fromPosition) {
        SegmentRange remainder = new SegmentRange(shard, fromPosition, Long.MAX_VALUE);
        long position = savedRangesByTable.values().stream()
                .filter(remainder::overlaps)
                .mapToLong(SegmentRange::start)
                .reduce(getFirstRetainedPosition(shard), Math::min);
        return Math.max(fromPosition, position);
    }

    /** An unknown table was dropped behind the horizon if it was created there, and is new otherwise. */
    private long getFirstRetainedPosition(long tableId, int shard) {
        List<Long> positions = positionsByTable.get(tableId);
        if (positions == null) {
            return tableId <= horizon ? Long.MAX_VALUE : 0;
        }
        return positions.get(shard);
    }

    /**
     * Returns the lowest position that any table needs.
     *
     * <p>A CREATE TABLE in progress pins a version and then takes its start positions, so they are not below the
     * coverage of a table at or behind the horizon. Without such a table they could be below everything.
     */
    private long getFirstRetainedPosition(int shard) {
        if (positionsByTable.keySet().stream().noneMatch(tableId -> tableId <= horizon)) {
            return 0;
        }
        return positionsByTable.values().stream()
                .mapToLong(positions -> positions.get(shard))
                .min()
                .orElseThrow();
    }

    /** A damaged offsets file must not stop the other tables' retention, so its table keeps all that it has. */
    static List<Long> loadPositions(TableEntry entry, Archive archive) {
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
