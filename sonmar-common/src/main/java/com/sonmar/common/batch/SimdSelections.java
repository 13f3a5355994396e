package com.sonmar.common.batch;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The {@link SimdKernels} that read some of a batch's rows: those that a filter selected, or those of one code. */
public final class SimdSelections {
    private static final VectorSpecies<Byte> BYTES = SimdKernels.BYTES;
    private static final VectorSpecies<Integer> INTS = SimdKernels.INTS;
    private static final VectorSpecies<Long> LONGS = SimdKernels.LONGS;

    private static final int CODES_PER_PASS = 4;

    private SimdSelections() {}

    /** Returns whether one load nearly always holds the packed values of a vector of rows, if {@code count} of {@code spanSize} are selected. */
    public static boolean isDense(int count, int spanSize, int width, int laneBits) {
        return SimdKernels.getVectorizedEnd(count) > 0 && 3L * spanSize * width <= 2L * count * laneBits;
    }

    /** Writes {@code base} plus the packed value of each of the ascending {@code rows}, for which {@link #isDense} holds. */
    public static void unpackLongs(
            byte[] bytes, int start, int width, long base, int[] rows, long[] values, int count) {
        for (int i = 0; i < count; i++) {
            i = unpackNearLongs(bytes, start, width, base, rows, values, i, count);
            values[i] = base + SimdKernels.unpackValue(bytes, start, width, rows[i]);
        }
    }

    /** Like {@link #unpackLongs}, for values that fit an int. */
    public static void unpackInts(byte[] bytes, int start, int width, int base, int[] rows, int[] values, int count) {
        for (int i = 0; i < count; i++) {
            i = unpackNearInts(bytes, start, width, base, rows, values, i, count);
            values[i] = base + (int) SimdKernels.unpackValue(bytes, start, width, rows[i]);
        }
    }

    /** Adds {@code (value << shift) + increment} of a prefix of the rows to {@code sums[code << slotShift]}, and returns the prefix's length. */
    public static int sumPrefixByCode(
            RowCodes rows, long[] values, int shift, long increment, long[] sums, int slotShift) {
        int end =
                rows.codeCount() > LONGS.length() ? 0 : SimdKernels.getVectorizedEnd(rows.rowCount() - LONGS.length());
        long[] passSums = new long[CODES_PER_PASS];
        for (int code = 0; code < rows.codeCount() && end > 0; code++) {
            if (code % CODES_PER_PASS == 0) {
                sumCodes(rows.codes(), values, end, code, shift, increment, passSums);
            }
            sums[code << slotShift] += passSums[code % CODES_PER_PASS];
        }
        return end;
    }

    /** Stops before the last row, and before a vector of rows that one load does not hold. Returns the index in {@code rows}. */
    private static int unpackNearLongs(
            byte[] bytes, int start, int width, long base, int[] rows, long[] values, int firstIndex, int count) {
        long mask = -1L >>> -width;
        int i = firstIndex;
        for (; i < count - INTS.length(); i += LONGS.length()) {
            long firstBit = (long) rows[i] * width & -Byte.SIZE;
            int offset = start + (int) (firstBit >>> 3);
            if ((long) rows[i + LONGS.length() - 1] * width - firstBit > LONGS.vectorBitSize() - Long.SIZE
                    || offset > bytes.length - BYTES.length()) {
                break;
            }
            LongVector bits = (LongVector) IntVector.fromArray(INTS, rows, i)
                    .mul(width)
                    .sub((int) firstBit)
                    .convertShape(VectorOperators.I2L, LONGS, 0);
            bits.lanewise(VectorOperators.LSHR, 3)
                    .mul(0x0101010101010101L)
                    .add(0x0706050403020100L)
                    .reinterpretAsBytes()
                    .selectFrom(ByteVector.fromArray(BYTES, bytes, offset))
                    .reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHR, bits.and(7))
                    .and(mask)
                    .add(base)
                    .intoArray(values, i);
        }
        return i;
    }

    /** Like {@link #unpackNearLongs}. */
    private static int unpackNearInts(
            byte[] bytes, int start, int width, int base, int[] rows, int[] values, int firstIndex, int count) {
        int mask = -1 >>> -width;
        int i = firstIndex;
        for (; i < count - INTS.length(); i += INTS.length()) {
            long firstBit = (long) rows[i] * width & -Byte.SIZE;
            int offset = start + (int) (firstBit >>> 3);
            if ((long) rows[i + INTS.length() - 1] * width - firstBit > INTS.vectorBitSize() - Integer.SIZE
                    || offset > bytes.length - BYTES.length()) {
                break;
            }
            IntVector bits = IntVector.fromArray(INTS, rows, i).mul(width).sub((int) firstBit);
            bits.lanewise(VectorOperators.LSHR, 3)
                    .mul(0x01010101)
                    .add(0x03020100)
                    .reinterpretAsBytes()
                    .selectFrom(ByteVector.fromArray(BYTES, bytes, offset))
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.LSHR, bits.and(7))
                    .and(mask)
                    .add(base)
                    .intoArray(values, i);
        }
        return i;
    }

    private static void sumCodes(
            int[] codes, long[] values, int end, int firstCode, int shift, long increment, long[] sums) {
        LongVector first = LongVector.zero(LONGS);
        LongVector second = first;
        LongVector third = first;
        LongVector fourth = first;
        for (int i = 0; i < end; i += LONGS.length()) {
            LongVector rowCodes =
                    (LongVector) IntVector.fromArray(INTS, codes, i).convertShape(VectorOperators.I2L, LONGS, 0);
            LongVector addends = LongVector.fromArray(LONGS, values, i)
                    .lanewise(VectorOperators.LSHL, shift)
                    .add(increment);
            first = first.add(addends, rowCodes.eq(firstCode));
            second = second.add(addends, rowCodes.eq(firstCode + 1L));
            third = third.add(addends, rowCodes.eq(firstCode + 2L));
            fourth = fourth.add(addends, rowCodes.eq(firstCode + 3L));
        }
        sums[0] = first.reduceLanes(VectorOperators.ADD);
        sums[1] = second.reduceLanes(VectorOperators.ADD);
        sums[2] = third.reduceLanes(VectorOperators.ADD);
        sums[3] = fourth.reduceLanes(VectorOperators.ADD);
    }
}
