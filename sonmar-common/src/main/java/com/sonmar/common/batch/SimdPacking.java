package com.sonmar.common.batch;

import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The {@link SimdKernels} that find the range of narrow values, and bit-pack them. */
public final class SimdPacking {
    /** The bytes that {@link #packInts} may overwrite after the packed values. */
    public static final int MAX_EXCESS_BYTE_COUNT = 64;

    /** From this width on, a byte has bits of at most two values. */
    private static final int MIN_WIDTH = Byte.SIZE;

    /** A value of this width fits an int at every bit offset. */
    private static final int MAX_WIDTH = 25;

    private static final VectorSpecies<Byte> BYTES = SimdKernels.BYTES;
    private static final VectorSpecies<Integer> INTS = SimdKernels.INTS;
    private static final LongSummary EMPTY = new LongSummary(Long.MAX_VALUE, Long.MIN_VALUE, false);

    /** By the width, from {@link #MIN_WIDTH} on. */
    private static final List<Packer> PACKERS =
            IntStream.rangeClosed(MIN_WIDTH, MAX_WIDTH).mapToObj(Packer::create).toList();

    private SimdPacking() {}

    /**
     * The shifts that align each lane's value within its first byte, and the shuffles that then move its bytes to the output.
     *
     * @param shuffles one vector for the even lanes, and one for the odd lanes
     * @param masks like {@code shuffles}; zero for the bytes to which those lanes add nothing
     */
    private record Packer(int[] shifts, byte[] shuffles, byte[] masks) {
        static Packer create(int width) {
            Packer packer =
                    new Packer(new int[INTS.length()], new byte[2 * BYTES.length()], new byte[2 * BYTES.length()]);
            for (int lane = 0; lane < INTS.length(); lane++) {
                int firstBit = lane * width;
                packer.shifts[lane] = firstBit % Byte.SIZE;
                for (int part = 0; part * Byte.SIZE < packer.shifts[lane] + width; part++) {
                    int index = lane % 2 * BYTES.length() + firstBit / Byte.SIZE + part;
                    packer.shuffles[index] = (byte) (lane * Integer.BYTES + part);
                    packer.masks[index] = -1;
                }
            }
            return packer;
        }
    }

    /**
     * Packs the distances from {@code min} of a prefix of the {@code count} {@code values} from {@code start} on, at {@code offset} of
     * {@code bytes}. Returns the length of the prefix, which is a multiple of 8.
     */
    public static int packInts(int[] values, int start, int count, int min, int width, byte[] bytes, int offset) {
        int packedCount = width < MIN_WIDTH || width > MAX_WIDTH ? 0 : SimdKernels.getVectorizedEnd(count);
        if (packedCount > 0) {
            packIntPrefix(values, start, start + packedCount, min, width, bytes, offset);
        }
        return packedCount;
    }

    /** Returns the range of the {@code count} elements of {@code values} from {@code start} on. */
    public static LongSummary summarizeInts(int[] values, int start, int count) {
        int end = start + SimdKernels.getVectorizedEnd(count);
        LongSummary prefix = end == start ? EMPTY : summarizeIntPrefix(values, start, end);
        long min = prefix.min();
        long max = prefix.max();
        for (int i = end; i < start + count; i++) {
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        return new LongSummary(min, max, false);
    }

    /** Like {@link #summarizeInts}. */
    public static LongSummary summarizeBytes(byte[] values, int start, int count) {
        int end = start + SimdKernels.getVectorizedEnd(count);
        LongSummary prefix = end == start ? EMPTY : summarizeBytePrefix(values, start, end);
        long min = prefix.min();
        long max = prefix.max();
        for (int i = end; i < start + count; i++) {
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        return new LongSummary(min, max, false);
    }

    private static void packIntPrefix(
            int[] values, int start, int end, int min, int width, byte[] bytes, int firstOffset) {
        Packer packer = PACKERS.get(width - MIN_WIDTH);
        IntVector shifts = IntVector.fromArray(INTS, packer.shifts, 0);
        ByteVector evenShuffle = ByteVector.fromArray(BYTES, packer.shuffles, 0);
        ByteVector oddShuffle = ByteVector.fromArray(BYTES, packer.shuffles, BYTES.length());
        ByteVector evenMask = ByteVector.fromArray(BYTES, packer.masks, 0);
        ByteVector oddMask = ByteVector.fromArray(BYTES, packer.masks, BYTES.length());
        int offset = firstOffset;
        for (int i = start; i < end; i += INTS.length()) {
            ByteVector aligned = IntVector.fromArray(INTS, values, i)
                    .sub(min)
                    .lanewise(VectorOperators.LSHL, shifts)
                    .reinterpretAsBytes();
            evenShuffle
                    .selectFrom(aligned)
                    .and(evenMask)
                    .or(oddShuffle.selectFrom(aligned).and(oddMask))
                    .intoArray(bytes, offset);
            offset += INTS.length() / Byte.SIZE * width;
        }
    }

    private static LongSummary summarizeIntPrefix(int[] values, int start, int end) {
        IntVector minimums = IntVector.fromArray(INTS, values, start);
        IntVector maximums = minimums;
        for (int i = start; i < end; i += INTS.length()) {
            IntVector vector = IntVector.fromArray(INTS, values, i);
            minimums = minimums.min(vector);
            maximums = maximums.max(vector);
        }
        return new LongSummary(
                minimums.reduceLanes(VectorOperators.MIN), maximums.reduceLanes(VectorOperators.MAX), false);
    }

    private static LongSummary summarizeBytePrefix(byte[] values, int start, int end) {
        ByteVector minimums = ByteVector.fromArray(BYTES, values, start);
        ByteVector maximums = minimums;
        for (int i = start; i < end; i += BYTES.length()) {
            ByteVector vector = ByteVector.fromArray(BYTES, values, i);
            minimums = minimums.min(vector);
            maximums = maximums.max(vector);
        }
        return new LongSummary(
                minimums.reduceLanes(VectorOperators.MIN), maximums.reduceLanes(VectorOperators.MAX), false);
    }
}
