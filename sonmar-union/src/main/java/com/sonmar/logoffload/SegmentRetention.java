package com.sonmar.logoffload;

import com.google.common.collect.RangeSet;
import java.util.Optional;

/** Says which offloaded entries somebody can still ask for. */
public interface SegmentRetention {
    SegmentRetention ALL = new SegmentRetention() {
        @Override
        public boolean isNeeded(SegmentRange range) {
            return true;
        }

        @Override
        public boolean isNeeded(SegmentRange range, long tableId) {
            return true;
        }
    };

    /** Returns whether any table needs a position of {@code range}. */
    boolean isNeeded(SegmentRange range);

    boolean isNeeded(SegmentRange range, long tableId);

    /** Returns the positions that saved cuts read of a table, if nothing else needs its entries in {@code range}. */
    default Optional<RangeSet<Long>> findSavedPositions(SegmentRange range, long tableId) {
        return Optional.empty();
    }
}
