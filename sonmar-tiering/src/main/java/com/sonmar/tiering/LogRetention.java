package com.sonmar.tiering;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SonmarException;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log positions that the catalog versions from the horizon on need. They only rise, so an old value is safe. */
final class LogRetention {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRetention.class);

    private final long horizon;

    /** The coverage of each table's oldest retained entry. */
    private final Map<Long, List<Long>> positionsByTable = new HashMap<>();

    /** @param histories read after {@code horizon} */
    LogRetention(long horizon, List<TableHistory> histories, Archive archive) {
        this.horizon = horizon;
        for (TableHistory history : histories) {
            if (!history.retained().isEmpty()) {
                positionsByTable.put(
                        history.tableId(), loadPositions(history.retained().getFirst(), archive));
            }
        }
    }

    /** An unknown table was dropped behind the horizon if it was created there, and is new otherwise. */
    long getFirstNeededPosition(long tableId, int shard) {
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
    long getFirstNeededPosition(int shard) {
        if (positionsByTable.keySet().stream().noneMatch(tableId -> tableId <= horizon)) {
            return 0;
        }
        return positionsByTable.values().stream()
                .mapToLong(positions -> positions.get(shard))
                .min()
                .orElseThrow();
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
