package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.LongSummary;
import org.jspecify.annotations.Nullable;

/**
 * Where one column of a segment is, and how to read it. A packed column has no NULL, and its blocks are bare {@link PackedLongs}: the
 * values, or their indexes in {@code dictionary}. The blocks of any other column are those of {@link VectorCodec}.
 *
 * @param blockOffsets the start of each block in the segment's data, and then the end of the last
 * @param summary the range of the packed values
 * @param dictionary sorted; equal dictionaries are usually the same object
 */
record SegmentColumn(
        int[] blockOffsets,
        LongSummary summary,
        boolean isPacked,
        @Nullable BytesVector dictionary,
        ColumnIndexes.Index index) {
    SegmentColumn(int[] blockOffsets, LongSummary summary, boolean isPacked, @Nullable BytesVector dictionary) {
        this(blockOffsets, summary, isPacked, dictionary, new ColumnIndexes.Index());
    }

    int getSizeInBytes() {
        return blockOffsets[blockOffsets.length - 1] - blockOffsets[0];
    }
}
