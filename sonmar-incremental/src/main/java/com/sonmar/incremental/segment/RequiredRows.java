package com.sonmar.incremental.segment;

import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;

/** The rows that a request at {@code nowMicros} reads. Those that are missing are loaded to {@code medium}, and displace others only if {@code isRepeated}. */
record RequiredRows(TimeRanges times, List<Integer> columns, long nowMicros, Medium medium, boolean isRepeated) {
    RequiredRows withTimes(TimeRanges newTimes) {
        return new RequiredRows(newTimes, columns, nowMicros, medium, isRepeated);
    }
}
