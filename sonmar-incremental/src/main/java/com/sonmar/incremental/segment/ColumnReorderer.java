package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.ColumnConcatenator;
import com.sonmar.common.batch.DictionaryBuilder;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.NarrowPacker;
import com.sonmar.common.codec.PackedLongs;
import com.sonmar.common.codec.VectorCodec;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the columns of some batches in another row order, as blocks. It scatters each decoded batch to its rows' targets,
 * which keeps one cache line a run in use, whereas gathering would miss the cache for most rows. Used by one thread.
 */
final class ColumnReorderer {
    private static final int MAX_DICTIONARY_SIZE = 64;

    /** Values within this distance of a column's first one are scattered as ints, which halves the cache misses. */
    private static final long MAX_NARROW_DISTANCE = 1L << 30;

    private final List<EncodedBatch> batches;
    private final int rowCount;
    private final int[] targetRows;
    private final ByteSink sink;

    private final ArrayPool pool;
    private final long[] values;
    private final int[] distances;
    private final byte[] indexes;
    private final long[] blockValues;
    private boolean @Nullable [] nulls;

    /** What {@link #distances} are measured from. */
    private long origin;

    /** The order is that of {@link SegmentScratch#targetRows}. It overwrites the other arrays. */
    ColumnReorderer(List<EncodedBatch> batches, int rowCount, SegmentScratch scratch, ByteSink sink) {
        this.batches = batches;
        this.rowCount = rowCount;
        this.sink = sink;
        targetRows = scratch.targetRows;
        pool = scratch.batchPool;
        values = scratch.values;
        distances = scratch.runsByRow;
        indexes = scratch.indexes;
        blockValues = scratch.blockValues;
    }

    SegmentColumn writeColumn(int column, DataType type) {
        nulls = null;
        if (type.getRepresentation() == Representation.LONG) {
            if (tryScatterDistances(column)) {
                return packBlocks(
                        start -> NarrowPacker.writeInts(origin, distances, start, countBlockRows(start), sink), null);
            }
            scatterLongs(column);
            IntFunction<LongVector> blocks = start -> {
                System.arraycopy(values, start, blockValues, 0, countBlockRows(start));
                return createBlock(start);
            };
            return nulls == null
                    ? packBlocks(
                            start -> PackedLongs.write(blocks.apply(start).values(), null, countBlockRows(start), sink),
                            null)
                    : encodeBlocks(
                            start -> VectorCodec.write(blocks.apply(start), VectorCodec.Layout.TRANSIENT, sink),
                            LongSummary.of(new LongVector(values, nulls, rowCount)));
        }
        return type.getRepresentation() == Representation.BYTES
                        && scatterIndexes(column) instanceof BytesVector dictionary
                ? writeIndexes(dictionary)
                : gatherColumn(column, type);
    }

    /** Returns the values of the last column, which are small, and neither negative nor NULL. */
    BitSet listDistinctValues(LongSummary summary) {
        boolean[] isPresent = new boolean[Math.toIntExact(summary.max() + 1)];
        for (int row = 0; row < rowCount; row++) {
            isPresent[(int) origin + distances[row]] = true;
        }
        BitSet distinct = new BitSet();
        IntStream.range(0, isPresent.length).filter(value -> isPresent[value]).forEach(distinct::set);
        return distinct;
    }

    private SegmentColumn writeIndexes(BytesVector dictionary) {
        List<ByteString> entries = SegmentDictionaries.listEntries(dictionary);
        List<ByteString> sortedEntries = entries.stream().sorted().toList();
        BytesVector sorted = SegmentDictionaries.internDictionary(sortedEntries);
        if (!entries.equals(sortedEntries)) {
            byte[] ranks = new byte[entries.size()];
            for (int entry = 0; entry < ranks.length; entry++) {
                ranks[entry] = (byte) Collections.binarySearch(sortedEntries, entries.get(entry));
            }
            replaceIndexes(ranks);
        }
        if (nulls == null && sorted.getSizeInBytes() <= SegmentDictionaries.MAX_SHARED_BYTES) {
            return packBlocks(start -> NarrowPacker.writeBytes(indexes, start, countBlockRows(start), sink), sorted);
        }
        return encodeBlocks(
                start -> {
                    int count = countBlockRows(start);
                    for (int row = 0; row < count; row++) {
                        blockValues[row] = indexes[start + row];
                    }
                    VectorCodec.writeIndexes(sorted, createBlock(start), sink);
                },
                LongSummary.UNKNOWN);
    }

    private void replaceIndexes(byte[] newIndexes) {
        for (int row = 0; row < rowCount; row++) {
            indexes[row] = newIndexes[indexes[row]];
        }
    }

    /** Returns false as soon as a batch has a NULL, or a value that is too far from the first. */
    private boolean tryScatterDistances(int column) {
        int start = 0;
        for (EncodedBatch batch : batches) {
            LongVector part = (LongVector) batch.decodeColumn(column, pool);
            // No distance from such an origin overflows into the narrow range.
            origin = start == 0 ? Math.clamp(part.values()[0], Long.MIN_VALUE / 2, Long.MAX_VALUE / 2) : origin;
            boolean isNarrow = (part.nulls() == null || !LongSummary.of(part).hasNulls())
                    && scatterDistances(part.values(), start, part.size());
            pool.releaseArrays();
            if (!isNarrow) {
                return false;
            }
            start += part.size();
        }
        return true;
    }

    /** Returns whether all distances were narrow. */
    private boolean scatterDistances(long[] source, int start, int count) {
        long shiftedBits = 0;
        for (int row = 0; row < count; row++) {
            long distance = source[row] - origin;
            distances[targetRows[start + row]] = (int) distance;
            shiftedBits |= distance + MAX_NARROW_DISTANCE;
        }
        return Long.compareUnsigned(shiftedBits, 2 * MAX_NARROW_DISTANCE) < 0;
    }

    private void scatterLongs(int column) {
        int start = 0;
        for (EncodedBatch batch : batches) {
            LongVector part = (LongVector) batch.decodeColumn(column, pool);
            scatterValues(part.values(), start, part.size());
            start = finishBatch(part, start);
        }
    }

    private void scatterValues(long[] source, int start, int count) {
        for (int row = 0; row < count; row++) {
            values[targetRows[start + row]] = source[row];
        }
    }

    /** Returns the dictionary of the scattered indexes, or null if the column has too many values for one. */
    private @Nullable BytesVector scatterIndexes(int column) {
        DictionaryBuilder dictionary = new DictionaryBuilder(MAX_DICTIONARY_SIZE);
        int start = 0;
        for (EncodedBatch batch : batches) {
            BinaryVector part = (BinaryVector) batch.decodeColumn(column, pool);
            int[] entryIndexes = part instanceof DictionaryVector encoded
                            && encoded.dictionary().size() <= part.size()
                    ? encoded.indexes()
                    : null;
            BinaryVector entries = entryIndexes == null ? part : ((DictionaryVector) part).dictionary();
            byte[] newIndexes = new byte[entries.size()];
            boolean keepsIndexes = true;
            for (int entry = 0; entry < newIndexes.length; entry++) {
                int index = entries.isNull(entry)
                        ? 0
                        : dictionary.findOrAddEntry(entries.data(), entries.getStart(entry), entries.getEnd(entry));
                if (index == DictionaryBuilder.FULL) {
                    return null;
                }
                newIndexes[entry] = (byte) index;
                keepsIndexes &= index == entry;
            }
            scatterEntries(
                    keepsIndexes ? null : newIndexes,
                    entryIndexes == null ? IntStream.range(0, part.size()).toArray() : entryIndexes,
                    start,
                    part.size());
            start = finishBatch(part, start);
        }
        return dictionary.size() == 0 ? null : dictionary.build();
    }

    /** Null {@code entries} stand for their own indexes. */
    private void scatterEntries(byte @Nullable [] entries, int[] entryIndexes, int start, int count) {
        if (entries == null) {
            for (int row = 0; row < count; row++) {
                indexes[targetRows[start + row]] = (byte) entryIndexes[row];
            }
            return;
        }
        for (int row = 0; row < count; row++) {
            indexes[targetRows[start + row]] = entries[entryIndexes[row]];
        }
    }

    /** Scatters the null flags of the batch at {@code start}, and returns its end. */
    private int finishBatch(Vector part, int start) {
        for (int row = 0; part.nulls() != null && row < part.size(); row++) {
            if (part.isNull(row)) {
                nulls = nulls == null ? new boolean[rowCount] : nulls;
                nulls[targetRows[start + row]] = true;
            }
        }
        pool.releaseArrays();
        return start + part.size();
    }

    private int countBlockRows(int start) {
        return Math.min(Batch.TARGET_ROW_COUNT, rowCount - start);
    }

    private LongVector createBlock(int start) {
        int count = countBlockRows(start);
        return new LongVector(
                blockValues, nulls == null ? null : Arrays.copyOfRange(nulls, start, start + count), count);
    }

    /** {@code blockWriter} receives the first row of each block, and returns the range of its values. */
    private SegmentColumn packBlocks(IntFunction<LongSummary> blockWriter, @Nullable BytesVector dictionary) {
        long[] range = {Long.MAX_VALUE, Long.MIN_VALUE};
        int[] offsets = writeBlocks(start -> {
            LongSummary summary = blockWriter.apply(start);
            range[0] = Math.min(range[0], summary.min());
            range[1] = Math.max(range[1], summary.max());
        });
        return SegmentColumn.create(
                sink.reserve(0), offsets, new LongSummary(range[0], range[1], false), true, dictionary);
    }

    private SegmentColumn encodeBlocks(IntConsumer blockWriter, LongSummary summary) {
        int[] offsets = writeBlocks(blockWriter);
        return SegmentColumn.create(sink.reserve(0), offsets, summary, false, null);
    }

    /** {@code blockWriter} receives the first row of each block. Returns {@link SegmentColumn#blockOffsets}. */
    private int[] writeBlocks(IntConsumer blockWriter) {
        int[] offsets = new int[Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT) + 1];
        offsets[0] = sink.size();
        for (int block = 1; block < offsets.length; block++) {
            blockWriter.accept((block - 1) * Batch.TARGET_ROW_COUNT);
            offsets[block] = sink.size();
        }
        return offsets;
    }

    private SegmentColumn gatherColumn(int column, DataType type) {
        Vector vector = new ColumnConcatenator().readColumn(batches, column, type);
        int[] sourceRows = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            sourceRows[targetRows[row]] = row;
        }
        return encodeBlocks(
                start -> {
                    int[] rows = Arrays.copyOfRange(sourceRows, start, start + countBlockRows(start));
                    VectorCodec.write(vector.select(rows, rows.length), VectorCodec.Layout.TRANSIENT, sink);
                },
                LongSummary.UNKNOWN);
    }
}
