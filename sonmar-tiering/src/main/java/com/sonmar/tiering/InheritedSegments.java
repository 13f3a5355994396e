package com.sonmar.tiering;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.logoffload.SegmentRetention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The offloaded entries that a restore copies: those that a restored table or saved cut reads. */
final class InheritedSegments implements SegmentRetention {
    private final SetMultimap<Long, SegmentRange> rangesByTable = HashMultimap.create();
    private final Map<Integer, RangeSet<Long>> positionsByShard = new HashMap<>();

    /** Adds the entries of a table from {@code starts} to the exclusive {@code ends}, which have one position for each shard. */
    void addEntries(long tableId, List<Long> starts, List<Long> ends) {
        for (int shard = 0; shard < starts.size(); shard++) {
            if (starts.get(shard) < ends.get(shard)) {
                rangesByTable.put(tableId, new SegmentRange(shard, starts.get(shard), ends.get(shard)));
                positionsByShard
                        .computeIfAbsent(shard, _ -> TreeRangeSet.create())
                        .add(Range.closedOpen(starts.get(shard), ends.get(shard)));
            }
        }
    }

    @Override
    public boolean isNeeded(SegmentRange range) {
        RangeSet<Long> positions = positionsByShard.get(range.shard());
        return positions != null && positions.intersects(Range.closedOpen(range.start(), range.end()));
    }

    @Override
    public boolean isNeeded(SegmentRange range, long tableId) {
        return rangesByTable.get(tableId).stream().anyMatch(range::overlaps);
    }
}
