package com.sonmar.incremental.segment;

import com.sonmar.common.schema.ScanBounds;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the rows of segments that may be within some bounds. Thread-safe. */
final class RowLookup {
    private final ScanBounds bounds;
    private final Map<Integer, Optional<ClusterKeys>> keysByColumn = new ConcurrentHashMap<>();

    RowLookup(ScanBounds bounds) {
        this.bounds = bounds;
    }

    /** Returns the start and the end of each range of rows, in order. */
    int[] findRowRanges(Segment segment) {
        for (RunDirectory directory : segment.directories()) {
            Optional<ClusterKeys> keys =
                    keysByColumn.computeIfAbsent(directory.column(), column -> ClusterKeys.find(bounds, column));
            if (keys.isPresent()) {
                return directory.findRowRanges(keys.get());
            }
        }
        return new int[] {0, segment.rowCount()};
    }
}
