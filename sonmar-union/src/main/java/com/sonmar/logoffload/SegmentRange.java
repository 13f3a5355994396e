package com.sonmar.logoffload;

import com.google.common.collect.Range;
import java.util.List;

/** The positions of one shard that an offloaded segment covers, from {@code start} to the exclusive {@code end}. */
public record SegmentRange(int shard, long start, long end) {
    /** Returns the first position from {@code position} on that none of {@code ranges} covers, which are in order of their start. */
    public static long findFirstGap(List<SegmentRange> ranges, long position) {
        long end = position;
        for (SegmentRange range : ranges) {
            if (range.start <= end) {
                end = Math.max(end, range.end);
            }
        }
        return end;
    }

    Range<Long> toPositions() {
        return Range.closedOpen(start, end);
    }

    public boolean overlaps(SegmentRange other) {
        return shard == other.shard && Math.max(start, other.start) < Math.min(end, other.end);
    }
}
