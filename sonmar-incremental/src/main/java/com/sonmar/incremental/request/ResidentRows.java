package com.sonmar.incremental.request;

import com.sonmar.incremental.time.TimeRanges;
import java.util.Map;

/**
 * What one of a worker's segment stores holds, so that another worker can load the same for its own shards.
 *
 * @param agesByColumn how far back from {@code now} each column is read; both have the unit of the table's time column
 * @param filterBitmaps the statistics that choose the cluster column, by field ID
 */
public record ResidentRows(
        TableCut cut, TimeRanges times, Map<Integer, Long> agesByColumn, long now, Map<Integer, long[]> filterBitmaps) {
    public ResidentRows withTimes(TimeRanges newTimes) {
        return new ResidentRows(cut, newTimes, agesByColumn, now, filterBitmaps);
    }
}
