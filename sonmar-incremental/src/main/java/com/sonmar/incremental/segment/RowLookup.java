package com.sonmar.incremental.segment;

import com.sonmar.common.schema.ScanBounds;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Finds the rows of segments that may be within some bounds. Used by one thread. */
final class RowLookup {
    private final ScanBounds bounds;
    private final Map<Integer, Optional<ClusterKeys>> keysByColumn = new HashMap<>();

    RowLookup(ScanBounds bounds) {
        this.bounds = bounds;
    }

    /** Returns the start and the end of each range of rows, in order. */
    int[] findRowRanges(Segment segment) {
        RunDirectory directory = segment.directory();
        Optional<ClusterKeys> keys = keysByColumn.computeIfAbsent(
                segment.layout().clusterColumn(), column -> ClusterKeys.find(bounds, column));
        return directory != null && keys.isPresent()
                ? directory.findRowRanges(keys.get())
                : new int[] {0, segment.rowCount()};
    }
}
