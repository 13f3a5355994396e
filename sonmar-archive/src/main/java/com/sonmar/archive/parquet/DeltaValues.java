package com.sonmar.archive.parquet;

import static com.sonmar.archive.parquet.IntegerEncodings.BLOCK_SIZE;
import static com.sonmar.archive.parquet.IntegerEncodings.MINIBLOCK_COUNT;
import static com.sonmar.archive.parquet.IntegerEncodings.MINIBLOCK_SIZE;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.Varints;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@link IntegerEncodings#writeDeltas}. It remembers the value at the start of each miniblock that it has
 * passed, so reads in any order skip over a miniblock's differences at most once.
 */
final class DeltaValues implements PageValues {
    private final ByteBuffer page;
    private final int unusedBits;
    private final int[] offsets;
    private final byte[] bitWidths;
    private final long[] minDeltas;
    private final long[] startValues;

    /** The last miniblock whose element of {@link #startValues} is set. */
    private int lastKnownMiniblock;

    /** {@code valueBits} is 32 or 64. */
    DeltaValues(ByteBuffer page, int valueCount, int valueBits) {
        this.page = page;
        unusedBits = Long.SIZE - valueBits;
        for (int expected : new int[] {BLOCK_SIZE, MINIBLOCK_COUNT, valueCount}) {
            long field = Varints.readUnsigned(page);
            if (field != expected) {
                throw SqlState.DATA_CORRUPTED.toException("the delta header has %d in place of %d", field, expected);
            }
        }
        int miniblockCount = Math.ceilDiv(valueCount, BLOCK_SIZE) * MINIBLOCK_COUNT;
        offsets = new int[miniblockCount];
        bitWidths = new byte[miniblockCount];
        minDeltas = new long[miniblockCount / MINIBLOCK_COUNT];
        startValues = new long[miniblockCount + 1];
        startValues[0] = readZigZag(page);
        for (int miniblock = 0; miniblock * MINIBLOCK_SIZE < valueCount - 1; miniblock++) {
            if (miniblock % MINIBLOCK_COUNT == 0) {
                minDeltas[miniblock / MINIBLOCK_COUNT] = readZigZag(page);
                page.get(bitWidths, miniblock, MINIBLOCK_COUNT);
            }
            offsets[miniblock] = page.position();
            page.position(page.position() + MINIBLOCK_SIZE / Byte.SIZE * bitWidths[miniblock]);
        }
    }

    @Override
    public synchronized Vector decodeValues(
            int first, int @Nullable [] indexes, int count, boolean @Nullable [] nulls, ArrayPool pool) {
        long[] values = pool.takeLongs(count);
        long[] scratch = pool.getScratchLongs(MINIBLOCK_SIZE);
        int position = 0;
        while (position < count) {
            int start = (indexes == null ? position : indexes[position]) & -MINIBLOCK_SIZE;
            decodeMiniblock((first + start) / MINIBLOCK_SIZE, scratch);
            if (indexes == null) {
                System.arraycopy(scratch, 0, values, position, Math.min(MINIBLOCK_SIZE, count - position));
                position += MINIBLOCK_SIZE;
            } else {
                for (; position < count && indexes[position] < start + MINIBLOCK_SIZE; position++) {
                    values[position] = scratch[indexes[position] - start];
                }
            }
        }
        if (unusedBits > 0) {
            for (int i = 0; i < count; i++) {
                values[i] = values[i] << unusedBits >> unusedBits;
            }
        }
        return new LongVector(values, nulls, count);
    }

    private void decodeMiniblock(int miniblock, long[] values) {
        for (; lastKnownMiniblock < miniblock; lastKnownMiniblock++) {
            startValues[lastKnownMiniblock + 1] =
                    startValues[lastKnownMiniblock] + sumDeltas(lastKnownMiniblock, values);
        }
        unpackDeltas(miniblock, values);
        long value = startValues[miniblock];
        for (int i = 0; i < MINIBLOCK_SIZE; i++) {
            long delta = values[i];
            values[i] = value;
            value += delta;
        }
        startValues[miniblock + 1] = value;
        lastKnownMiniblock = Math.max(lastKnownMiniblock, miniblock + 1);
    }

    private long sumDeltas(int miniblock, long[] scratch) {
        unpackDeltas(miniblock, scratch);
        long sum = 0;
        for (int i = 0; i < MINIBLOCK_SIZE; i++) {
            sum += scratch[i];
        }
        return sum;
    }

    private void unpackDeltas(int miniblock, long[] deltas) {
        int width = bitWidths[miniblock];
        long minDelta = minDeltas[miniblock / MINIBLOCK_COUNT];
        if (width == 0) {
            Arrays.fill(deltas, 0, MINIBLOCK_SIZE, minDelta);
        } else if (width <= SimdKernels.MAX_UNALIGNED_WIDTH) {
            SimdKernels.unpackLongs(page.array(), offsets[miniblock], width, minDelta, deltas, MINIBLOCK_SIZE);
        } else {
            // A value of this width may extend into a ninth byte.
            for (int i = 0; i < MINIBLOCK_SIZE; i++) {
                int offset = offsets[miniblock] + i * width / Byte.SIZE;
                int shift = i * width % Byte.SIZE;
                long bits = page.getLong(offset) >>> shift | page.getLong(offset + 1) << (Byte.SIZE - shift);
                deltas[i] = minDelta + (bits & -1L >>> -width);
            }
        }
    }

    private static long readZigZag(ByteBuffer page) {
        long value = Varints.readUnsigned(page);
        return value >>> 1 ^ -(value & 1);
    }
}
