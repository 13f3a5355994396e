package com.sonmar.logoffload;

/** The positions of one shard that an offloaded segment covers, from {@code start} to the exclusive {@code end}. */
public record SegmentRange(int shard, long start, long end) {
    public boolean overlaps(SegmentRange other) {
        return shard == other.shard && Math.max(start, other.start) < Math.min(end, other.end);
    }
}
