package com.sonmar.common.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The scan's inner loops that the JIT compiler does not vectorize. Each method handles a prefix of its input with the
 * Vector API and the rest with a scalar loop; the prefix is empty on a processor with vectors below 256 bits.
 */
public final class SimdKernels {
    /** The widest value that one unaligned 64-bit load holds at every bit offset. */
    public static final int MAX_UNALIGNED_WIDTH = 56;

    /** The values that {@link #unpackRange} may write after its last one. */
    public static final int MAX_EXCESS_VALUE_COUNT = Byte.SIZE - 1;

    /** The bytes that {@link #unpackRange} may read after its last value. */
    public static final int MAX_EXCESS_BYTE_COUNT = 128;

    private static final int MAX_UNALIGNED_INT_WIDTH = 25;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int VECTOR_BITS =
            Math.min(512, VectorShape.preferredShape().vectorBitSize());
    static final VectorSpecies<Byte> BYTES = VectorShape.forBitSize(VECTOR_BITS).withLanes(byte.class);
    static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
    static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);

    /** A process that decodes only short arrays, such as log entries, never has to compile the vector loops. */
    private static final int MIN_VECTORIZED_COUNT = VECTOR_BITS >= 256 ? 256 : Integer.MAX_VALUE;

    private static final int[] LANE_INDEXES = IntStream.range(0, INTS.length()).toArray();

    /** For each byte value, 8 elements that start with the indexes of its set bits. */
    private static final int[] SET_BIT_INDEXES = IntStream.range(0, 1 << Byte.SIZE)
            .flatMap(bits -> Arrays.stream(
                    Arrays.copyOf(BitSet.valueOf(new long[] {bits}).stream().toArray(), Byte.SIZE)))
            .toArray();

    /** By the width, and then by the first value's offset in its byte. */
    private static final Unpacker[] LONG_UNPACKERS = new Unpacker[Byte.SIZE * (Long.SIZE + 1)];

    private static final Unpacker[] INT_UNPACKERS = new Unpacker[MAX_UNALIGNED_INT_WIDTH + 1];

    static {
        Arrays.setAll(LONG_UNPACKERS, i -> Unpacker.create(i / Byte.SIZE, Long.BYTES, i % Byte.SIZE));
        Arrays.setAll(INT_UNPACKERS, width -> Unpacker.create(width, Integer.BYTES, 0));
    }

    private SimdKernels() {}

    /** The shuffle that moves each packed value's bytes into its lane, and the shift that aligns it there. */
    private record Unpacker(byte[] shuffle, long[] longShifts, int[] intShifts) {
        static Unpacker create(int width, int laneBytes, int firstBit) {
            byte[] shuffle = new byte[BYTES.length()];
            for (int i = 0; i < shuffle.length; i++) {
                shuffle[i] = (byte) ((firstBit + i / laneBytes * width) / Byte.SIZE + i % laneBytes);
            }
            int[] intShifts = new int[shuffle.length / laneBytes];
            long[] longShifts = new long[intShifts.length];
            for (int lane = 0; lane < intShifts.length; lane++) {
                intShifts[lane] = (firstBit + lane * width) % Byte.SIZE;
                longShifts[lane] = intShifts[lane];
            }
            return new Unpacker(shuffle, longShifts, intShifts);
        }
    }

    /** Returns the value at {@code index} of those that are packed from {@code start}, and followed by 8 readable bytes. */
    public static long unpackValue(byte[] bytes, int start, int width, int index) {
        long bit = (long) index * width;
        return (long) WORDS.get(bytes, start + (int) (bit >>> 3)) >>> (bit & 7) & -1L >>> -width;
    }

    /** Writes {@code base} plus each of {@code count} packed values to {@code values}. */
    public static void unpackLongs(byte[] bytes, int start, int width, long base, long[] values, int count) {
        int end = width > MAX_UNALIGNED_WIDTH && width < Long.SIZE
                ? 0
                : getUnpackedEnd(bytes.length - start, width, count);
        for (int lane = 0; lane < Byte.SIZE && end > 0; lane += LONGS.length()) {
            unpackLanes(bytes, start, lane * width, width, base, values, lane, end);
        }
        for (int i = end; i < count; i++) {
            values[i] = base + unpackValue(bytes, start, width, i);
        }
    }

    /**
     * Writes {@code base} plus each value that is packed from {@code firstBit} of {@code bytes} on to {@code values}, from {@code firstIndex} to
     * {@code endIndex}. It has no scalar remainder, so the arrays have {@link #MAX_EXCESS_BYTE_COUNT} and {@link #MAX_EXCESS_VALUE_COUNT} further elements.
     *
     * @param width at most {@link #MAX_UNALIGNED_WIDTH}, or 64 if {@code firstBit} is 0
     */
    public static void unpackRange(
            byte[] bytes, int firstBit, int width, long base, long[] values, int firstIndex, int endIndex) {
        if (width == 0) {
            Arrays.fill(values, firstIndex, endIndex, base);
        } else if (MIN_VECTORIZED_COUNT == Integer.MAX_VALUE) {
            for (int i = firstIndex, bit = firstBit; i < endIndex; i++, bit += width) {
                values[i] = base + ((long) WORDS.get(bytes, bit >>> 3) >>> (bit & 7) & -1L >>> -width);
            }
        } else {
            for (int lane = 0; lane < Byte.SIZE; lane += LONGS.length()) {
                unpackLanes(bytes, 0, firstBit + lane * width, width, base, values, firstIndex + lane, endIndex);
            }
        }
    }

    /** Like {@link #unpackLongs}, for values that fit an int. */
    public static void unpackInts(byte[] bytes, int start, int width, int base, int[] values, int count) {
        int end = width > MAX_UNALIGNED_INT_WIDTH ? 0 : getUnpackedEnd(bytes.length - start, width, count);
        if (end > 0) {
            unpackIntPrefix(bytes, start, width, base, values, end);
        }
        for (int i = end; i < count; i++) {
            values[i] = base + (int) unpackValue(bytes, start, width, i);
        }
    }

    /** Writes the indexes of the values from {@code first} to {@code last}, which may wrap around, and returns their number. */
    public static int selectRange(long[] values, int count, long first, long last, int[] selected) {
        int end = getVectorizedEnd(count);
        int selectedCount = end == 0 ? 0 : selectRangePrefix(values, end, first, last, selected);
        for (int i = end; i < count; i++) {
            selected[selectedCount] = i;
            selectedCount += testRange(values[i], first, last);
        }
        return selectedCount;
    }

    /** Returns 1 if {@code value} is from {@code first} to {@code last}, which may wrap around, and otherwise 0. */
    public static int testRange(long value, long first, long last) {
        long width = last - first;
        long distance = value - first;
        // The borrow of the unsigned subtraction width - distance is 1 outside the range.
        return 1 - (int) (((~width & distance) | (~(width ^ distance) & (width - distance))) >>> 63);
    }

    /** Writes the indexes of the values, all below 32, whose bit in {@code members} is set, and returns their number. */
    public static int selectMembers(int[] values, int count, int members, int[] selected) {
        int end = getVectorizedEnd(count);
        int selectedCount = end == 0 ? 0 : selectMemberPrefix(values, end, members, selected);
        for (int i = end; i < count; i++) {
            selected[selectedCount] = i;
            selectedCount += members >>> values[i] & 1;
        }
        return selectedCount;
    }

    /** Writes element 0, 1 or 2 of {@code outcomes} for each element of {@code left} that is below, equal to or above that of {@code right}. */
    public static void compareLongs(long[] left, long[] right, long[] outcomes, long[] results, int count) {
        int end = getVectorizedEnd(count);
        if (end > 0) {
            comparePrefix(left, right, outcomes, results, end);
        }
        for (int i = end; i < count; i++) {
            results[i] = outcomes[Long.compare(left[i], right[i]) + 1];
        }
    }

    private static void comparePrefix(long[] left, long[] right, long[] outcomes, long[] results, int end) {
        LongVector ifLess = LongVector.broadcast(LONGS, outcomes[0]);
        LongVector ifEqual = LongVector.broadcast(LONGS, outcomes[1]);
        LongVector ifGreater = LongVector.broadcast(LONGS, outcomes[2]);
        for (int i = 0; i < end; i += LONGS.length()) {
            LongVector first = LongVector.fromArray(LONGS, left, i);
            LongVector second = LongVector.fromArray(LONGS, right, i);
            ifEqual.blend(ifLess, first.lt(second))
                    .blend(ifGreater, second.lt(first))
                    .intoArray(results, i);
        }
    }

    /** Writes the indexes of the flags that equal {@code value}, and returns their number. */
    public static int selectFlags(boolean[] flags, int count, boolean value, int[] selected) {
        int end = getVectorizedEnd(count);
        int selectedCount = end == 0 ? 0 : selectFlagPrefix(flags, end, value ? 0 : -1, selected);
        for (int i = end; i < count; i++) {
            selected[selectedCount] = i;
            selectedCount += flags[i] == value ? 1 : 0;
        }
        return selectedCount;
    }

    /** Writes the indexes of the set bits of the first {@code wordCount} words, and returns their number. {@code selected} has 64 elements for each word. */
    public static int selectBits(long[] words, int wordCount, int[] selected) {
        int bitCount = 0;
        for (int word = 0; word < wordCount; word++) {
            bitCount += Long.bitCount(words[word]);
        }
        int count = 0;
        if (getVectorizedEnd(bitCount) > 0) {
            for (int word = 0; word < wordCount; word++) {
                count = appendSetBits(words[word], word * Long.SIZE, selected, count);
            }
            return count;
        }
        for (int word = 0; word < wordCount; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                selected[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }

    /** Writes the first {@code count} bits of {@code bytes} to {@code flags}. */
    public static void unpackFlags(byte[] bytes, boolean[] flags, int count) {
        int end = getVectorizedEnd(count);
        if (end > 0) {
            unpackFlagPrefix(bytes, flags, end);
        }
        for (int i = end; i < count; i++) {
            flags[i] = (bytes[i >>> 3] >>> (i & 7) & 1) != 0;
        }
    }

    private static void unpackFlagPrefix(byte[] bytes, boolean[] flags, int end) {
        for (int i = 0; i < end; i += BYTES.length()) {
            long bits = (long) WORDS.get(bytes, i / Long.SIZE * Long.BYTES) >>> i;
            ByteVector.zero(BYTES)
                    .blend((byte) 1, VectorMask.fromLong(BYTES, bits))
                    .intoBooleanArray(flags, i);
        }
    }

    private static int selectFlagPrefix(boolean[] flags, int end, long invertedBits, int[] selected) {
        int selectedCount = 0;
        for (int start = 0; start < end; start += Long.SIZE) {
            long bits = 0;
            for (int i = 0; i < Long.SIZE; i += BYTES.length()) {
                bits |= VectorMask.fromArray(BYTES, flags, start + i).toLong() << i;
            }
            selectedCount = appendSetBits(bits ^ invertedBits, start, selected, selectedCount);
        }
        return selectedCount;
    }

    static LongSummary summarizeLongs(long[] values, int count) {
        int end = getVectorizedEnd(count);
        LongSummary prefix =
                end == 0 ? new LongSummary(Long.MAX_VALUE, Long.MIN_VALUE, false) : summarizePrefix(values, end);
        long min = prefix.min();
        long max = prefix.max();
        for (int i = end; i < count; i++) {
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        return new LongSummary(min, max, false);
    }

    private static LongSummary summarizePrefix(long[] values, int end) {
        LongVector minimums = LongVector.fromArray(LONGS, values, 0);
        LongVector maximums = minimums;
        for (int i = 0; i < end; i += LONGS.length()) {
            LongVector vector = LongVector.fromArray(LONGS, values, i);
            minimums = minimums.min(vector);
            maximums = maximums.max(vector);
        }
        return new LongSummary(
                minimums.reduceLanes(VectorOperators.MIN), maximums.reduceLanes(VectorOperators.MAX), false);
    }

    static int getVectorizedEnd(int count) {
        return count < MIN_VECTORIZED_COUNT ? 0 : count & -Long.SIZE;
    }

    /** Excludes the last values, whose vector load would pass the end of the array. */
    private static int getUnpackedEnd(int byteCount, int width, int count) {
        return getVectorizedEnd((int) Math.min(count, (long) (byteCount - BYTES.length()) * Byte.SIZE / width));
    }

    /** Unpacks one vector of each 8 values, which take {@code width} bytes. The first is {@code firstBit} bits after {@code start}. */
    private static void unpackLanes(
            byte[] bytes, int start, int firstBit, int width, long base, long[] values, int firstIndex, int end) {
        Unpacker unpacker = LONG_UNPACKERS[Byte.SIZE * width + firstBit % Byte.SIZE];
        ByteVector shuffle = ByteVector.fromArray(BYTES, unpacker.shuffle, 0);
        LongVector shifts = LongVector.fromArray(LONGS, unpacker.longShifts, 0);
        long mask = -1L >>> -width;
        int offset = start + firstBit / Byte.SIZE;
        for (int i = firstIndex; i < end; i += Byte.SIZE) {
            shuffle.selectFrom(ByteVector.fromArray(BYTES, bytes, offset))
                    .reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHR, shifts)
                    .and(mask)
                    .add(base)
                    .intoArray(values, i);
            offset += width;
        }
    }

    private static void unpackIntPrefix(byte[] bytes, int start, int width, int base, int[] values, int end) {
        Unpacker unpacker = INT_UNPACKERS[width];
        ByteVector shuffle = ByteVector.fromArray(BYTES, unpacker.shuffle, 0);
        IntVector shifts = IntVector.fromArray(INTS, unpacker.intShifts, 0);
        int mask = -1 >>> -width;
        int offset = start;
        for (int i = 0; i < end; i += INTS.length()) {
            shuffle.selectFrom(ByteVector.fromArray(BYTES, bytes, offset))
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.LSHR, shifts)
                    .and(mask)
                    .add(base)
                    .intoArray(values, i);
            offset += INTS.length() / Byte.SIZE * width;
        }
    }

    private static int selectRangePrefix(long[] values, int end, long first, long last, int[] selected) {
        // Moving first to Long.MIN_VALUE turns the range test into one signed comparison.
        long shift = Long.MIN_VALUE - first;
        int selectedCount = 0;
        for (int start = 0; start < end; start += Long.SIZE) {
            long bits = 0;
            for (int i = 0; i < Long.SIZE; i += LONGS.length()) {
                bits |= LongVector.fromArray(LONGS, values, start + i)
                                .add(shift)
                                .compare(VectorOperators.LE, last + shift)
                                .toLong()
                        << i;
            }
            selectedCount = appendSetBits(bits, start, selected, selectedCount);
        }
        return selectedCount;
    }

    private static int selectMemberPrefix(int[] values, int end, int members, int[] selected) {
        IntVector reversed = IntVector.broadcast(INTS, Integer.reverse(members));
        int selectedCount = 0;
        for (int start = 0; start < end; start += Long.SIZE) {
            long bits = 0;
            for (int i = 0; i < Long.SIZE; i += INTS.length()) {
                bits |= reversed.lanewise(VectorOperators.LSHL, IntVector.fromArray(INTS, values, start + i))
                                .lt(0)
                                .toLong()
                        << i;
            }
            selectedCount = appendSetBits(bits, start, selected, selectedCount);
        }
        return selectedCount;
    }

    /**
     * Writes at most up to index {@code start + 64}, because {@code selectedCount} never exceeds {@code start}. A second species
     * of an element type would make the compiler allocate its vectors.
     */
    private static int appendSetBits(long bits, int start, int[] selected, int selectedCount) {
        if (bits == 0) {
            return selectedCount;
        }
        int count = selectedCount;
        if (INTS.length() == Byte.SIZE) {
            // AVX2 has no compress instruction, and no mask registers.
            for (int i = 0; i < Long.SIZE; i += Byte.SIZE) {
                int laneBits = (int) (bits >>> i) & 0xFF;
                IntVector.fromArray(INTS, SET_BIT_INDEXES, laneBits * Byte.SIZE)
                        .add(start + i)
                        .intoArray(selected, count);
                count += Integer.bitCount(laneBits);
            }
            return count;
        }
        IntVector indexes = IntVector.fromArray(INTS, LANE_INDEXES, 0);
        for (int i = 0; i < Long.SIZE; i += INTS.length()) {
            long laneBits = (bits >>> i) & ((1L << INTS.length()) - 1);
            indexes.add(start + i).compress(VectorMask.fromLong(INTS, laneBits)).intoArray(selected, count);
            count += Long.bitCount(laneBits);
        }
        return count;
    }
}
