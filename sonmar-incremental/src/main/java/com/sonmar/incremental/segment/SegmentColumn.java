package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.codec.PackedLongs;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where one column of a segment is, and how to read it. A packed column has no NULL, and its blocks are bare {@link PackedLongs}: the
 * values, or their indexes in {@code dictionary}. The blocks of any other column are those of {@link VectorCodec}.
 *
 * @param blockOffsets the start of each block in the segment's data, and then the end of the last
 * @param blockHeaders of a packed column, two for each block: its base, and the offset and the bit width of its values
 * @param summary the range of the packed values
 * @param dictionary sorted; equal dictionaries are usually the same object
 */
record SegmentColumn(
        int[] blockOffsets,
        long[] blockHeaders,
        LongSummary summary,
        boolean isPacked,
        @Nullable BytesVector dictionary,
        ColumnIndexes.Index index) {
    private static final int HEADER_BYTES = Long.BYTES + 1;

    /** {@code data} is the segment's. The headers are copied to the heap, so that a read of a few rows touches only their bytes. */
    static SegmentColumn create(
            ByteBuffer data,
            int[] blockOffsets,
            LongSummary summary,
            boolean isPacked,
            @Nullable BytesVector dictionary) {
        long[] headers = new long[isPacked ? 2 * (blockOffsets.length - 1) : 0];
        for (int block = 0; block < headers.length / 2; block++) {
            PackedLongs values = PackedLongs.openAt(data, blockOffsets[block], 0);
            headers[2 * block] = values.getBase();
            headers[2 * block + 1] = (long) (blockOffsets[block] + HEADER_BYTES) << Integer.SIZE | values.getBitWidth();
        }
        return new SegmentColumn(blockOffsets, headers, summary, isPacked, dictionary, new ColumnIndexes.Index());
    }

    long getBase(int block) {
        return blockHeaders[2 * block];
    }

    int getBitWidth(int block) {
        return (int) blockHeaders[2 * block + 1];
    }

    /** Returns where the packed values of {@code block} start in the segment's data. */
    int getValuesOffset(int block) {
        return (int) (blockHeaders[2 * block + 1] >>> Integer.SIZE);
    }

    int getSizeInBytes() {
        return blockOffsets[blockOffsets.length - 1] - blockOffsets[0];
    }
}
