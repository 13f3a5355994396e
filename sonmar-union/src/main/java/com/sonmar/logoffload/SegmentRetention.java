package com.sonmar.logoffload;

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
}
