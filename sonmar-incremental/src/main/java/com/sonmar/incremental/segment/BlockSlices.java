package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.SimdSlices;
import com.sonmar.common.codec.PackedLongs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tests and sums the packed columns of one block of a segment after another, on their {@link BitSlices}. Those come from the shared
 * {@link ColumnIndexes}, or are built for one use. A column is named by its index in the segment. Used by one thread.
 */
final class BlockSlices {
    private final Segment segment;
    private final ColumnIndexes indexes;
    private final ArrayPool pool;
    private final BitSet readColumns = new BitSet();
    private final List<@Nullable AtomicReferenceArray<@Nullable BitSlices>> sharedBlocksByColumn;
    private final @Nullable BitSlices[] slicesByColumn;
    private final long[] outerRows = createBitmap();
    private final long[] innerRows = createBitmap();
    private int block;

    /** Temporary slices are taken from {@code pool}, and must stay valid until the next {@link #openBlock}. */
    BlockSlices(Segment segment, ColumnIndexes indexes, ArrayPool pool) {
        this.segment = segment;
        this.indexes = indexes;
        this.pool = pool;
        slicesByColumn = new BitSlices[segment.columns().size()];
        sharedBlocksByColumn = new ArrayList<>(Collections.nCopies(slicesByColumn.length, null));
    }

    static long[] createBitmap() {
        return new long[SimdSlices.WORD_COUNT];
    }

    /** Returns the rows of a bitmap, without columns. */
    static EncodedBatch listRows(long[] words, ArrayPool pool) {
        int[] rows = pool.takeInts(Batch.TARGET_ROW_COUNT);
        return new EncodedBatch(List.of(), rows, SimdKernels.selectBits(words, SimdSlices.WORD_COUNT, rows));
    }

    void openBlock(int newBlock) {
        block = newBlock;
        Arrays.fill(slicesByColumn, null);
    }

    /** Returns a bitmap without rows that is valid until the next {@link #openBlock}. */
    long[] takeBitmap() {
        return takeZeros(SimdSlices.WORD_COUNT);
    }

    BitSlices getSlices(int column) {
        if (slicesByColumn[column] instanceof BitSlices known) {
            return known;
        }
        if (!readColumns.get(column)) {
            readColumns.set(column);
            sharedBlocksByColumn.set(column, indexes.findBlocks(segment, column));
        }
        AtomicReferenceArray<@Nullable BitSlices> sharedBlocks = sharedBlocksByColumn.get(column);
        BitSlices slices = sharedBlocks == null ? createSlices(column, this::takeZeros) : sharedBlocks.get(block);
        if (slices == null) {
            slices = createSlices(column, long[]::new);
            requireNonNull(sharedBlocks).set(block, slices);
        }
        slicesByColumn[column] = slices;
        return slices;
    }

    /** Adds to {@code target} those rows of {@code source} whose value is from {@code first} to {@code last}, inclusive. */
    void selectRange(int column, long first, long last, long[] source, long[] target) {
        BitSlices slices = getSlices(column);
        if (first > last || first > slices.max() || last < slices.min()) {
            return;
        }
        if (first <= slices.min() && last >= slices.max()) {
            for (int word = 0; word < SimdSlices.WORD_COUNT; word++) {
                target[word] |= source[word];
            }
        } else if (slices.shift() == 0) {
            SimdSlices.selectRange(
                    slices.words(),
                    slices.sliceCount(),
                    slices.toSlicedValue(first),
                    slices.toSlicedValue(last),
                    source,
                    target);
        } else {
            selectByHighBits(column, first, last, source, target);
        }
    }

    /** Returns the sum of the distances from {@code origin} of the values of the {@code rowCount} {@code rows}. The column has all its slices. */
    long sumDistances(int column, long origin, long[] rows, int rowCount) {
        BitSlices slices = getSlices(column);
        return SimdSlices.sumValues(slices.words(), slices.sliceCount(), rows) + rowCount * (slices.min() - origin);
    }

    /** Like {@link #sumDistances}, for their squares. {@code distanceSum} is the result of that method. */
    long sumSquaredDistances(int column, long origin, long[] rows, int rowCount, long distanceSum) {
        BitSlices slices = getSlices(column);
        long offset = slices.min() - origin;
        return SimdSlices.sumSquares(slices.words(), slices.sliceCount(), rows, outerRows)
                + offset * (2 * distanceSum - rowCount * offset);
    }

    /** Only the rows that share their high bits with a bound are read from the segment. */
    private void selectByHighBits(int column, long first, long last, long[] source, long[] target) {
        BitSlices slices = getSlices(column);
        long outerFirst = slices.toSlicedValue(first);
        long outerLast = slices.toSlicedValue(last);
        long innerFirst = first <= slices.min() ? outerFirst : outerFirst + 1;
        long innerLast = last >= slices.max() ? outerLast : outerLast - 1;
        Arrays.fill(outerRows, 0);
        Arrays.fill(innerRows, 0);
        SimdSlices.selectRange(slices.words(), slices.sliceCount(), outerFirst, outerLast, source, outerRows);
        if (innerFirst <= innerLast) {
            SimdSlices.selectRange(slices.words(), slices.sliceCount(), innerFirst, innerLast, outerRows, innerRows);
        }
        for (int word = 0; word < SimdSlices.WORD_COUNT; word++) {
            target[word] |= innerRows[word];
            outerRows[word] ^= innerRows[word];
        }
        // The loads of one loop without unpredictable branches miss the cache together.
        int[] rows = pool.getScratchInts(SimdSlices.WORD_COUNT * Long.SIZE);
        int count = SimdKernels.selectBits(outerRows, SimdSlices.WORD_COUNT, rows);
        if (count == 0) {
            return;
        }
        PackedLongs values = segment.openPackedBlock(column, block);
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            target[row / Long.SIZE] |= (long) SimdKernels.testRange(values.getValue(row), first, last) << row;
        }
    }

    private BitSlices createSlices(int column, IntFunction<long[]> allocator) {
        return BitSlices.create(
                segment.openPackedBlock(column, block),
                segment.columns().get(column).summary().max(),
                ColumnIndexes.countSlices(segment, column),
                allocator,
                pool);
    }

    private long[] takeZeros(int length) {
        long[] words = pool.takeLongs(length);
        Arrays.fill(words, 0, length, 0);
        return words;
    }
}
