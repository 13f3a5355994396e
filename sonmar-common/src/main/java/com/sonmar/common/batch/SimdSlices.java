package com.sonmar.common.batch;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The {@link SimdKernels} of bit-sliced values. A slice is the bitmap of the rows whose value has one bit set. All slices of 512 rows are
 * adjacent, so that a pass reads memory in order and skips the rows that are not selected. Every bitmap has {@link #WORD_COUNT} words.
 */
public final class SimdSlices {
    public static final int WORD_COUNT = Batch.TARGET_ROW_COUNT / Long.SIZE;

    private static final VectorSpecies<Byte> BYTES = SimdKernels.BYTES;
    private static final VectorSpecies<Integer> INTS = SimdKernels.INTS;
    private static final VectorSpecies<Long> LONGS = SimdKernels.LONGS;
    private static final boolean IS_VECTORIZED = SimdKernels.getVectorizedEnd(Batch.TARGET_ROW_COUNT) > 0;

    /** The consecutive words of one slice: a cache line. */
    private static final int LINE_WORD_COUNT = 8;

    /** Restores the order of the rows after the bytes of four vectors of ints have been interleaved. */
    private static final byte[] ROW_ORDER = new byte[BYTES.length()];

    static {
        IntStream.range(0, ROW_ORDER.length)
                .forEach(row -> ROW_ORDER[row] = (byte) (row % INTS.length() * Integer.BYTES + row / INTS.length()));
    }

    private SimdSlices() {}

    /** Returns how many words one instruction processes. */
    public static int getLaneCount() {
        return IS_VECTORIZED ? LONGS.length() : 1;
    }

    /**
     * Writes up to 8 of the {@code sliceCount} slices, from {@code firstSlice} on, which must be zero. They get the bits from {@code shift}
     * on of each of {@code count} values less {@code base}.
     */
    public static void transposeValues(
            int[] values, int count, int base, int shift, long[] slices, int sliceCount, int firstSlice) {
        int bitCount = Math.min(Byte.SIZE, sliceCount - firstSlice);
        int end = SimdKernels.getVectorizedEnd(count);
        for (int row = 0; row < end; row += BYTES.length()) {
            int index = findWord(row / Long.SIZE, sliceCount) + firstSlice * LINE_WORD_COUNT;
            transposeVector(values, row, base, shift, slices, index, bitCount);
        }
        for (int row = end; row < count; row++) {
            int index = findWord(row / Long.SIZE, sliceCount) + firstSlice * LINE_WORD_COUNT;
            for (int bit = 0; bit < bitCount; bit++) {
                slices[index + bit * LINE_WORD_COUNT] |= ((values[row] - base) >>> shift >>> bit & 1L) << row;
            }
        }
    }

    /** Adds to {@code target} those rows of {@code source} whose unsigned value is from {@code first} to {@code last}, inclusive. */
    public static void selectRange(long[] slices, int sliceCount, long first, long last, long[] source, long[] target) {
        if (IS_VECTORIZED) {
            selectVectors(slices, sliceCount, first, last, source, target);
            return;
        }
        for (int word = 0; word < WORD_COUNT; word++) {
            long atLeastFirst = -1;
            long aboveLast = 0;
            for (int bit = 0; bit < sliceCount; bit++) {
                long slice = slices[findWord(word, sliceCount) + bit * LINE_WORD_COUNT];
                atLeastFirst = (atLeastFirst & slice) | ((atLeastFirst | slice) & ((first >>> bit & 1) - 1));
                aboveLast = (aboveLast & slice) | ((aboveLast | slice) & ((last >>> bit & 1) - 1));
            }
            target[word] |= source[word] & atLeastFirst & ~aboveLast;
        }
    }

    /** Returns the sum of the values of {@code rows}, modulo 2^64. */
    public static long sumValues(long[] slices, int sliceCount, long[] rows) {
        if (IS_VECTORIZED) {
            return sumVectors(slices, sliceCount, rows);
        }
        long sum = 0;
        for (int word = 0; word < WORD_COUNT; word++) {
            for (int bit = 0; bit < sliceCount; bit++) {
                sum += (long) Long.bitCount(rows[word] & slices[findWord(word, sliceCount) + bit * LINE_WORD_COUNT])
                        << bit;
            }
        }
        return sum;
    }

    /** Returns the sum of the squares of the values of {@code rows}, modulo 2^64. It overwrites the bitmap {@code scratch}. */
    public static long sumSquares(long[] slices, int sliceCount, long[] rows, long[] scratch) {
        long sum = 0;
        for (int bit = 0; bit < sliceCount; bit++) {
            for (int word = 0; word < WORD_COUNT; word++) {
                scratch[word] = rows[word] & slices[findWord(word, sliceCount) + bit * LINE_WORD_COUNT];
            }
            sum += sumValues(slices, sliceCount, scratch) << bit;
        }
        return sum;
    }

    public static int countRows(long[] rows) {
        if (IS_VECTORIZED) {
            LongVector counts = LongVector.zero(LONGS);
            for (int word = 0; word < WORD_COUNT; word += LONGS.length()) {
                counts = counts.add(LongVector.fromArray(LONGS, rows, word).lanewise(VectorOperators.BIT_COUNT));
            }
            return (int) counts.reduceLanes(VectorOperators.ADD);
        }
        int count = 0;
        for (int word = 0; word < WORD_COUNT; word++) {
            count += Long.bitCount(rows[word]);
        }
        return count;
    }

    /** Returns the index of {@code word} of the least significant slice. */
    private static int findWord(int word, int sliceCount) {
        return (word & -LINE_WORD_COUNT) * sliceCount + (word & (LINE_WORD_COUNT - 1));
    }

    private static void transposeVector(
            int[] values, int row, int base, int shift, long[] slices, int index, int bitCount) {
        IntVector interleaved = IntVector.zero(INTS);
        for (int part = Integer.BYTES - 1; part >= 0; part--) {
            interleaved = interleaved
                    .lanewise(VectorOperators.LSHL, Byte.SIZE)
                    .or(IntVector.fromArray(INTS, values, row + part * INTS.length())
                            .sub(base)
                            .lanewise(VectorOperators.LSHR, shift)
                            .and(0xFF));
        }
        IntVector ordered = ByteVector.fromArray(BYTES, ROW_ORDER, 0)
                .selectFrom(interleaved.reinterpretAsBytes())
                .reinterpretAsInts();
        for (int bit = 0; bit < bitCount; bit++) {
            long signs = ordered.lanewise(VectorOperators.LSHL, Byte.SIZE - 1 - bit)
                    .reinterpretAsBytes()
                    .lt((byte) 0)
                    .toLong();
            slices[index + bit * LINE_WORD_COUNT] |= signs << row;
        }
    }

    private static void selectVectors(
            long[] slices, int sliceCount, long first, long last, long[] source, long[] target) {
        // The bits below these change no outcome. A bound at the end of the values' range has no others.
        int firstBit = Long.numberOfTrailingZeros(first);
        int lastBit = Long.numberOfTrailingZeros(~last);
        for (int word = 0; word < WORD_COUNT; word += LONGS.length()) {
            LongVector rows = LongVector.fromArray(LONGS, source, word);
            if (rows.eq(0).allTrue()) {
                continue;
            }
            int index = findWord(word, sliceCount);
            LongVector atLeastFirst = rows;
            for (int bit = firstBit; bit < sliceCount; bit++) {
                LongVector slice = LongVector.fromArray(LONGS, slices, index + bit * LINE_WORD_COUNT);
                atLeastFirst = (first >>> bit & 1) != 0 ? atLeastFirst.and(slice) : atLeastFirst.or(slice);
            }
            LongVector aboveLast = LongVector.zero(LONGS);
            for (int bit = lastBit; bit < sliceCount; bit++) {
                LongVector slice = LongVector.fromArray(LONGS, slices, index + bit * LINE_WORD_COUNT);
                aboveLast = (last >>> bit & 1) != 0 ? aboveLast.and(slice) : aboveLast.or(slice);
            }
            rows.and(atLeastFirst)
                    .and(aboveLast.not())
                    .or(LongVector.fromArray(LONGS, target, word))
                    .intoArray(target, word);
        }
    }

    private static long sumVectors(long[] slices, int sliceCount, long[] rows) {
        LongVector total = LongVector.zero(LONGS);
        for (int word = 0; word < WORD_COUNT; word += LONGS.length()) {
            LongVector mask = LongVector.fromArray(LONGS, rows, word);
            if (mask.eq(0).allTrue()) {
                continue;
            }
            LongVector sums = LongVector.zero(LONGS);
            int index = findWord(word, sliceCount);
            for (int bit = sliceCount - 1; bit >= 0; bit--) {
                sums = sums.add(sums)
                        .add(LongVector.fromArray(LONGS, slices, index + bit * LINE_WORD_COUNT)
                                .and(mask)
                                .lanewise(VectorOperators.BIT_COUNT));
            }
            total = total.add(sums);
        }
        return total.reduceLanes(VectorOperators.ADD);
    }
}
