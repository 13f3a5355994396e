package com.sonmar.common.batch;

/** A column as blocks of {@link Batch#TARGET_ROW_COUNT} rows, which may be read in any order. Thread-safe. */
@FunctionalInterface
public interface ColumnBlocks {
    /** {@code rowCount} is the size of the block, which is smaller only for the last. */
    EncodedColumn getBlock(int block, int rowCount);

    /** Returns a range that contains the block's values. */
    default LongSummary getSummary(int block) {
        return LongSummary.UNKNOWN;
    }
}
