package com.sonmar.metadata;

import java.util.List;
import java.util.NavigableMap;

/**
 * The stored entries of one table, oldest first, divided at the horizon.
 *
 * @param expired entries that no version at or above the horizon contains, by the version that wrote them
 * @param retained entries that some version at or above the horizon contains; empty once the table's DROP is at or
 *     behind the horizon
 */
public record TableHistory(long tableId, NavigableMap<Long, TableEntry> expired, List<TableEntry> retained) {}
