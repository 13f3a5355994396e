package com.sonmar.common.codec;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.SimdSelections;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Frame-of-reference bit packing: the minimum, the bit width, then each value's difference from the minimum. */
public final class PackedLongs {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** With fewer selected rows than one in this many, reading each is faster than unpacking all. */
    private static final int MAX_DENSE_STRIDE = 4;

    /** With fewer selected rows than one in this many, off-heap values are read in place rather than copied. */
    private static final int MAX_COPIED_STRIDE = 64;

    /** Lets the last values be unpacked with a whole vector load. */
    private static final int SCRATCH_PADDING_BYTES = 64;

    private final ByteBuffer buffer;
    private final int size;
    private final long base;
    private final int bitWidth;
    private final int start;

    /** Creates a view of the {@code size} values at the position of {@code buffer}, and moves that past them. */
    PackedLongs(ByteBuffer buffer, int size) {
        this.buffer = buffer;
        this.size = size;
        base = buffer.getLong();
        bitWidth = buffer.get();
        start = buffer.position();
        buffer.position(start + getByteCount(size, bitWidth));
    }

    /** Creates a view of {@code size} values without a header at the offset {@code start}. 8 readable bytes follow them. */
    public PackedLongs(ByteBuffer buffer, int start, int size, int bitWidth) {
        this(buffer, start, size, bitWidth, 0);
    }

    /** Like {@link #PackedLongs(ByteBuffer, int, int, int)}, for differences from {@code base}. */
    public PackedLongs(ByteBuffer buffer, int start, int size, int bitWidth, long base) {
        this.buffer = buffer;
        this.start = start;
        this.size = size;
        this.bitWidth = bitWidth;
        this.base = base;
    }

    /** Returns a view of the {@code size} values that {@link #write} has put at {@code offset} of the little-endian {@code buffer}. */
    public static PackedLongs openAt(ByteBuffer buffer, int offset, int size) {
        return new PackedLongs(
                buffer, offset + Long.BYTES + 1, size, buffer.get(offset + Long.BYTES), buffer.getLong(offset));
    }

    /** Writes {@code count} values, and returns their range. Rows flagged in {@code nulls} do not widen the frame. */
    public static LongSummary write(long[] values, boolean @Nullable [] nulls, int count, ByteSink sink) {
        LongSummary summary = LongSummary.of(new LongVector(values, nulls, count));
        boolean isEmpty = summary.min() > summary.max();
        long min = isEmpty ? 0 : summary.min();
        long max = isEmpty ? 0 : summary.max();
        int width = selectBitWidth(min, max);
        int byteCount = getByteCount(count, width);
        ByteBuffer buffer =
                sink.reserve(Long.BYTES + 1 + byteCount).putLong(min).put((byte) width);
        byte[] bytes = buffer.array();
        int index = buffer.position();
        buffer.position(index + byteCount);
        long[] packed = nulls == null || width == 0 ? values : replaceNulls(values, nulls, count, min);
        packValues(packed, count, min, width, bytes, index);
        return summary;
    }

    static int selectBitWidth(long min, long max) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        return width > SimdKernels.MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
    }

    /** Writes at most {@link #getByteCount} bytes from {@code start} on. Those after the last value are zeros. */
    static void packValues(long[] values, int count, long min, int width, byte[] bytes, int start) {
        if (width > 0) {
            int end = width <= Byte.SIZE ? count & -Byte.SIZE : 0;
            packOctets(values, end, min, width, bytes, start);
            packWords(values, end, count, min, width, bytes, start + end / Byte.SIZE * width);
        }
    }

    private static long[] replaceNulls(long[] values, boolean[] nulls, int count, long replacement) {
        long[] replaced = new long[count];
        for (int i = 0; i < count; i++) {
            replaced[i] = nulls[i] ? replacement : values[i];
        }
        return replaced;
    }

    /** Packs each 8 values of at most 8 bits into {@code width} bytes, independently of the others. */
    private static void packOctets(long[] values, int end, long min, int width, byte[] bytes, int start) {
        int index = start;
        for (int i = 0; i < end; i += Byte.SIZE) {
            long word = 0;
            for (int lane = Byte.SIZE - 1; lane >= 0; lane--) {
                word = (word << width) | (values[i + lane] - min);
            }
            LONG.set(bytes, index, word);
            index += width;
        }
    }

    /** It has no rare branch, whose first use would leave the loop in the interpreter until it is compiled again. */
    private static void packWords(
            long[] values, int firstIndex, int count, long min, int width, byte[] bytes, int start) {
        int index = start;
        long word = 0;
        int bitCount = 0;
        for (int i = firstIndex; i < count; i++) {
            long difference = values[i] - min;
            word |= difference << bitCount;
            bitCount += width;
            if (bitCount >= Long.SIZE) {
                LONG.set(bytes, index, word);
                index += Long.BYTES;
                bitCount -= Long.SIZE;
                word = difference >>> 1 >>> (width - 1 - bitCount);
            }
        }
        LONG.set(bytes, index, word);
    }

    public int getSize() {
        return size;
    }

    /** Returns the least value. */
    public long getBase() {
        return base;
    }

    /** Returns a number of bits that hold each value's difference from the base. */
    public int getBitWidth() {
        return bitWidth;
    }

    public long getValue(int row) {
        long bit = (long) row * bitWidth;
        return bitWidth == 0
                ? base
                : base + (buffer.getLong(start + (int) (bit >>> 3)) >>> (bit & 7) & -1L >>> -bitWidth);
    }

    /** The arguments are those of {@link EncodedColumn#decodeRows}, except that a row may repeat. */
    public long[] readLongs(int @Nullable [] rows, int count, ArrayPool pool) {
        long[] values = pool.takeLongs(count);
        if (bitWidth == 0 || count == 0) {
            Arrays.fill(values, 0, count, base);
            return values;
        }
        Span span = findSpan(rows, count);
        if (rows == null) {
            SimdKernels.unpackLongs(loadBytes(span, pool), getArrayStart(span), bitWidth, base, values, count);
        } else if (SimdSelections.isDense(count, span.size, bitWidth, Long.SIZE)) {
            SimdSelections.unpackLongs(
                    loadBytes(span, pool), getRowZeroStart(span), bitWidth, base, rows, values, count);
        } else if (count > span.size / MAX_DENSE_STRIDE) {
            long[] allValues = pool.getScratchLongs(span.size);
            SimdKernels.unpackLongs(loadBytes(span, pool), getArrayStart(span), bitWidth, base, allValues, span.size);
            for (int i = 0; i < count; i++) {
                values[i] = allValues[rows[i] - span.firstRow];
            }
        } else {
            readSparseRows(span, rows, count, values, pool);
        }
        return values;
    }

    public int[] readInts(int @Nullable [] rows, int count, ArrayPool pool) {
        int[] values = pool.takeInts(count);
        if (bitWidth == 0 || count == 0) {
            Arrays.fill(values, 0, count, (int) base);
            return values;
        }
        Span span = findSpan(rows, count);
        if (rows == null) {
            SimdKernels.unpackInts(loadBytes(span, pool), getArrayStart(span), bitWidth, (int) base, values, count);
        } else if (SimdSelections.isDense(count, span.size, bitWidth, Integer.SIZE)) {
            SimdSelections.unpackInts(
                    loadBytes(span, pool), getRowZeroStart(span), bitWidth, (int) base, rows, values, count);
        } else if (count > span.size / MAX_DENSE_STRIDE / 2) {
            int[] allValues = pool.getScratchInts(span.size);
            SimdKernels.unpackInts(
                    loadBytes(span, pool), getArrayStart(span), bitWidth, (int) base, allValues, span.size);
            for (int i = 0; i < count; i++) {
                values[i] = allValues[rows[i] - span.firstRow];
            }
        } else {
            long[] longs = pool.getScratchLongs(count);
            readSparseRows(span, rows, count, longs, pool);
            for (int i = 0; i < count; i++) {
                values[i] = (int) longs[i];
            }
        }
        return values;
    }

    /** The consecutive rows around a selection. The first starts at a byte boundary. */
    private record Span(int firstRow, int size) {}

    private Span findSpan(int @Nullable [] rows, int count) {
        int firstRow = rows == null ? 0 : rows[0] & -Byte.SIZE;
        return new Span(firstRow, rows == null ? size : rows[count - 1] + 1 - firstRow);
    }

    private void readSparseRows(Span span, int[] rows, int count, long[] values, ArrayPool pool) {
        if (buffer.hasArray() || count > span.size / MAX_COPIED_STRIDE) {
            byte[] bytes = loadBytes(span, pool);
            int arrayStart = getArrayStart(span);
            for (int i = 0; i < count; i++) {
                values[i] = base + SimdKernels.unpackValue(bytes, arrayStart, bitWidth, rows[i] - span.firstRow);
            }
            return;
        }
        gatherLongs(rows, 0, count, values);
    }

    /** Sets {@code values[i]} to the value of {@code rows[i]}, for each {@code i} from {@code startIndex} to {@code endIndex}, exclusive. */
    public void gatherLongs(int[] rows, int startIndex, int endIndex, long[] values) {
        for (int i = startIndex; i < endIndex; i++) {
            values[i] = getValue(rows[i]);
        }
    }

    /** Off-heap values are copied, so that the kernels are compiled for arrays alone. */
    private byte[] loadBytes(Span span, ArrayPool pool) {
        if (buffer.hasArray()) {
            return buffer.array();
        }
        int byteCount = getByteCount(span.size, bitWidth);
        byte[] bytes = pool.getScratchBytes(byteCount + SCRATCH_PADDING_BYTES);
        buffer.get(getBufferStart(span), bytes, 0, byteCount);
        return bytes;
    }

    private int getArrayStart(Span span) {
        return buffer.hasArray() ? buffer.arrayOffset() + getBufferStart(span) : 0;
    }

    /** Returns where row 0 would be in the array of {@link #loadBytes}, which may be before its start. */
    private int getRowZeroStart(Span span) {
        return getArrayStart(span) - (getBufferStart(span) - start);
    }

    private int getBufferStart(Span span) {
        return start + span.firstRow / Byte.SIZE * bitWidth;
    }

    /** Includes the padding that lets the last value be read with a 64-bit load. */
    static int getByteCount(int count, int width) {
        return width == 0 ? 0 : Math.toIntExact((long) count * width / Byte.SIZE + Long.BYTES);
    }
}
