package com.sonmar.common.codec;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The integers of a compact batch: {@link PackedLongs} with a short header and no padding. Outliers are stored apart, and low bits
 * that all values share are stored once. Each row can still be read by itself.
 */
final class CompactLongs {
    // A tag up to 64 is the bit width of packed values.
    private static final int SHIFTED = 65;
    private static final int PATCHED = 66;

    private static final int SAMPLE_COUNT = 9;
    private static final int MIN_TRANSFORMED_COUNT = 16;

    /** Outliers are searched only if the middle half of a sample is narrower than all values by this many bits. */
    private static final int MIN_SAMPLE_GAIN_BITS = 5;

    private static final int PATCH_HEADER_BITS = 128;

    private CompactLongs() {}

    @FunctionalInterface
    interface Reader {
        /** See {@link PackedLongs#readLongs}. */
        long[] readLongs(int @Nullable [] rows, int count, ArrayPool pool);
    }

    /** Writes {@code count} values. The value of a row that is flagged in {@code nulls} is unspecified. */
    static void writeLongs(long[] values, boolean @Nullable [] nulls, int count, ByteSink sink) {
        long[] filled = nulls == null ? values : fillNulls(values, nulls, count);
        LongSummary range = findRange(filled, count);
        if (count < MIN_TRANSFORMED_COUNT || range.min() == range.max()) {
            writePacked(filled, count, range, sink);
            return;
        }
        int shift = countSharedLowBits(filled, count);
        if (shift > 0) {
            long[] highBits = new long[count];
            for (int row = 0; row < count; row++) {
                highBits[row] = filled[row] >> shift;
            }
            sink.putByte(SHIFTED);
            sink.putByte(shift);
            sink.putVarint(filled[0] & (1L << shift) - 1);
            writeLongs(highBits, null, count, sink);
        } else if (!tryWritePatched(filled, count, PackedLongs.selectBitWidth(range.min(), range.max()), sink)) {
            writePacked(filled, count, range, sink);
        }
    }

    static void writePacked(long[] values, int count, ByteSink sink) {
        writePacked(values, count, findRange(values, count), sink);
    }

    private static void writePacked(long[] values, int count, LongSummary range, ByteSink sink) {
        long min = count == 0 ? 0 : range.min();
        int width = count == 0 ? 0 : PackedLongs.selectBitWidth(min, range.max());
        sink.putByte(width);
        sink.putVarint(encodeZigzag(min));
        ByteBuffer buffer = sink.reserve(PackedLongs.getByteCount(count, width));
        PackedLongs.packValues(values, count, min, width, buffer.array(), buffer.position());
        buffer.position(buffer.position() + getByteCount(count, width));
    }

    private static LongSummary findRange(long[] values, int count) {
        return LongSummary.of(new LongVector(values, null, count));
    }

    /** A null row gets a neighbor's value, which is seldom an outlier. */
    private static long[] fillNulls(long[] values, boolean[] nulls, int count) {
        int firstRow = 0;
        while (firstRow < count && nulls[firstRow]) {
            firstRow++;
        }
        long[] filled = new long[count];
        long value = firstRow < count ? values[firstRow] : 0;
        for (int row = 0; row < count; row++) {
            value = nulls[row] ? value : values[row];
            filled[row] = value;
        }
        return filled;
    }

    /** The values are not all equal. */
    private static int countSharedLowBits(long[] values, int count) {
        long differingBits = 0;
        for (int row = 1; row < count && (differingBits & 1) == 0; row++) {
            differingBits |= values[row] ^ values[0];
        }
        return Long.numberOfTrailingZeros(differingBits);
    }

    /** Writes nothing and returns false, unless storing the values far from the median apart saves space. */
    private static boolean tryWritePatched(long[] values, int count, int fullWidth, ByteSink sink) {
        if (fullWidth <= Byte.SIZE) {
            return false;
        }
        long[] sample = new long[SAMPLE_COUNT];
        Arrays.setAll(sample, index -> values[(int) ((long) index * (count - 1) / (SAMPLE_COUNT - 1))]);
        Arrays.sort(sample);
        if (countBits(sample[3 * SAMPLE_COUNT / 4] - sample[SAMPLE_COUNT / 4]) + MIN_SAMPLE_GAIN_BITS > fullWidth) {
            return false;
        }
        long median = sample[SAMPLE_COUNT / 2];
        int[] countsByWidth = new int[Long.SIZE + 1];
        for (int row = 0; row < count; row++) {
            countsByWidth[countBits(encodeZigzag(values[row] - median))]++;
        }
        long minBitCount = (long) count * (fullWidth - 1) - PATCH_HEADER_BITS;
        int selectedWidth = -1;
        int selectedOutlierCount = 0;
        for (int width = 0, outlierCount = count; width < fullWidth; width++) {
            outlierCount -= countsByWidth[width];
            long bitCount = (long) count * width + (long) outlierCount * (fullWidth + countBits(count));
            if (bitCount < minBitCount) {
                minBitCount = bitCount;
                selectedWidth = width;
                selectedOutlierCount = outlierCount;
            }
        }
        if (selectedWidth < 0) {
            return false;
        }
        long[] inliers = Arrays.copyOf(values, count);
        long[] outlierRows = new long[selectedOutlierCount];
        long[] outliers = new long[selectedOutlierCount];
        for (int row = 0, index = 0; index < selectedOutlierCount; row++) {
            if (encodeZigzag(values[row] - median) >>> selectedWidth != 0) {
                outlierRows[index] = row;
                outliers[index++] = values[row];
                inliers[row] = median;
            }
        }
        sink.putByte(PATCHED);
        sink.putVarint(selectedOutlierCount);
        writePacked(outlierRows, selectedOutlierCount, sink);
        writePacked(outliers, selectedOutlierCount, sink);
        writePacked(inliers, count, sink);
        return true;
    }

    /** Returns a view of the result of {@link #writeLongs} at the position of {@code buffer}, and moves that past it. */
    static Reader openLongs(ByteBuffer buffer, int size) {
        int tag = buffer.get(buffer.position());
        if (tag != SHIFTED && tag != PATCHED) {
            return openPacked(buffer, size)::readLongs;
        }
        buffer.position(buffer.position() + 1);
        return tag == SHIFTED ? openShifted(buffer, size) : openPatched(buffer, size);
    }

    /** Is like {@link #openLongs}, for {@link #writePacked}. At least 8 bytes of {@code buffer} follow the values. */
    static PackedLongs openPacked(ByteBuffer buffer, int size) {
        int width = buffer.get();
        if (width < 0 || width > Long.SIZE) {
            throw SqlState.DATA_CORRUPTED.toException("packed integers have bit width %d; expected 0 to 64", width);
        }
        long zigzagBase = Varints.readUnsigned(buffer);
        int start = buffer.position();
        buffer.position(start + getByteCount(size, width));
        return new PackedLongs(buffer, start, size, width, zigzagBase >>> 1 ^ -(zigzagBase & 1));
    }

    private static Reader openShifted(ByteBuffer buffer, int size) {
        int shift = buffer.get();
        long lowBits = Varints.readUnsigned(buffer);
        Reader highBits = openLongs(buffer, size);
        return (rows, count, pool) -> {
            long[] values = highBits.readLongs(rows, count, pool);
            for (int i = 0; i < count; i++) {
                values[i] = values[i] << shift | lowBits;
            }
            return values;
        };
    }

    private static Reader openPatched(ByteBuffer buffer, int size) {
        int outlierCount = Math.toIntExact(Varints.readUnsigned(buffer));
        PackedLongs outlierRows = openPacked(buffer, outlierCount);
        PackedLongs outliers = openPacked(buffer, outlierCount);
        PackedLongs inliers = openPacked(buffer, size);
        return (rows, count, pool) -> {
            long[] values = inliers.readLongs(rows, count, pool);
            if (rows == null) {
                for (int index = 0; index < outlierCount; index++) {
                    values[(int) outlierRows.getValue(index)] = outliers.getValue(index);
                }
            } else if (count > 0) {
                patchSelection(outlierRows, outliers, rows, count, values);
            }
            return values;
        };
    }

    private static void patchSelection(
            PackedLongs outlierRows, PackedLongs outliers, int[] rows, int count, long[] values) {
        int i = 0;
        for (int index = findLowerBound(outlierRows, rows[0]); index < outlierRows.getSize() && i < count; index++) {
            long outlierRow = outlierRows.getValue(index);
            for (; i < count && rows[i] <= outlierRow; i++) {
                if (rows[i] == outlierRow) {
                    values[i] = outliers.getValue(index);
                }
            }
        }
    }

    /** Returns the index of the first of the ascending {@code values} that is at least {@code minValue}, or their count. */
    private static int findLowerBound(PackedLongs values, long minValue) {
        int start = 0;
        for (int end = values.getSize(); start < end; ) {
            int middle = (start + end) >>> 1;
            if (values.getValue(middle) < minValue) {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        return start;
    }

    private static long encodeZigzag(long value) {
        return value << 1 ^ value >> (Long.SIZE - 1);
    }

    private static int countBits(long unsignedValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
    }

    private static int getByteCount(int count, int width) {
        return Math.toIntExact(Math.ceilDiv((long) count * width, Byte.SIZE));
    }
}
