package com.sonmar.metadata;

import java.util.List;
import java.util.NavigableMap;

/**
 * The stored entries of one table, oldest first, divided at the horizon.
 *
 * @param expired entries that no version at or above the horizon and no saved cut contains, by the version that wrote them
 * @param retained entries that some version at or above the horizon contains; empty once the table's DROP is at or
 *     behind the horizon
 * @param saved the entry in each saved cut that has the table
 * @param isIdle whether the start positions of the first retained entry are its coverage
 * @param existsAtHorizon whether the catalog version of the horizon has the table
 */
public record TableHistory(
        long tableId,
        NavigableMap<Long, TableEntry> expired,
        List<TableEntry> retained,
        List<SavedEntry> saved,
        boolean isIdle,
        boolean existsAtHorizon) {
    /** What a saved cut reads of a table: the snapshot of {@code entry}, and the log from there to {@code endPositions}. */
    public record SavedEntry(TableEntry entry, List<Long> endPositions) {}
}
