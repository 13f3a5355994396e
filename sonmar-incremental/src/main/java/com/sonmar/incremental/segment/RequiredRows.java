package com.sonmar.incremental.segment;

import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;

/** The rows that a request at {@code nowMicros} reads. Those that are missing are loaded to {@code medium}. */
record RequiredRows(TimeRanges times, List<Integer> columns, long nowMicros, Medium medium) {
    RequiredRows withTimes(TimeRanges newTimes) {
        return new RequiredRows(newTimes, columns, nowMicros, medium);
    }
}
