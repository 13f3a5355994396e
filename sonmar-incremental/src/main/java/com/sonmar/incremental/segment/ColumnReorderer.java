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
import com.sonmar.common.codec.PackedLongs;
import com.sonmar.common.codec.VectorCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes the columns of some batches in another row order, as blocks. Integers and dictionary indexes are reordered together, as
 * {@link RowWords}. Used once, by one thread.
 */
final class ColumnReorderer {
    private static final int MAX_DICTIONARY_SIZE = 64;

    private final List<EncodedBatch> batches;
    private final int[] targetRows;
    private final ByteSink sink;
    private final ArrayPool pool = ArrayPool.createRecycling();
    private final RowWords words;
    private final long[] blockValues;
    private final List<PendingColumn> pendingColumns = new ArrayList<>();
    private final List<SegmentColumn> writtenColumns = new ArrayList<>();

    /** The null flags of the column that is being read, in the target order. */
    private boolean @Nullable [] openNulls;

    /** A column of {@link #words}. With a {@code dictionary}, its values are indexes into that. */
    private record PendingColumn(
            RowWords.Field field,
            boolean @Nullable [] nulls,
            @Nullable BytesVector dictionary) {}

    ColumnReorderer(List<EncodedBatch> batches, int[] targetRows, ByteSink sink) {
        this.batches = batches;
        this.targetRows = targetRows;
        this.sink = sink;
        words = new RowWords(targetRows);
        blockValues = new long[Math.min(targetRows.length, Batch.TARGET_ROW_COUNT)];
    }

    List<SegmentColumn> writeColumns(List<DataType> types) {
        for (int column = 0; column < types.size(); column++) {
            Futures.checkInterrupted();
            Representation representation = types.get(column).getRepresentation();
            if (representation == Representation.LONG) {
                while (!tryAddLongs(column)) {
                    writePendingColumns();
                }
            } else if (representation != Representation.BYTES || !tryAddIndexes(column)) {
                // An attempt that failed has left its values in the words.
                if (representation == Representation.BYTES || !pendingColumns.isEmpty()) {
                    writePendingColumns();
                }
                writtenColumns.add(gatherColumn(column, types.get(column)));
            }
        }
        if (!pendingColumns.isEmpty()) {
            writePendingColumns();
        }
        return writtenColumns;
    }

    /** Returns false if the range of the column needs more bits than the pending columns leave. */
    private boolean tryAddLongs(int column) {
        openNulls = null;
        LongSummary range = new LongSummary(Long.MAX_VALUE, Long.MIN_VALUE, false);
        int start = 0;
        for (EncodedBatch batch : batches) {
            pool.releaseArrays();
            LongVector part = (LongVector) batch.decodeColumn(column, pool);
            // The arbitrary values of null rows take bits too.
            range = uniteRanges(range, LongSummary.of(new LongVector(part.values(), null, part.size())));
            if (!words.hasSpace(range)) {
                return false;
            }
            words.addValues(part.values(), start, part.size());
            start = scatterNulls(part, start);
        }
        pendingColumns.add(new PendingColumn(words.endField(range), openNulls, null));
        return true;
    }

    /** Returns false if the column has too many values for a dictionary. */
    private boolean tryAddIndexes(int column) {
        if (!words.hasSpace(new LongSummary(0, MAX_DICTIONARY_SIZE - 1, false))) {
            writePendingColumns();
        }
        openNulls = null;
        DictionaryBuilder dictionary = new DictionaryBuilder(MAX_DICTIONARY_SIZE);
        int start = 0;
        for (EncodedBatch batch : batches) {
            pool.releaseArrays();
            BinaryVector part = (BinaryVector) batch.decodeColumn(column, pool);
            DictionaryVector encoded = part instanceof DictionaryVector vector
                            && vector.dictionary().size() <= part.size()
                    ? vector
                    : null;
            BinaryVector entries = encoded == null ? part : encoded.dictionary();
            long[] indexes = pool.takeLongs(entries.size());
            for (int entry = 0; entry < entries.size(); entry++) {
                indexes[entry] = entries.isNull(entry)
                        ? 0
                        : dictionary.findOrAddEntry(entries.data(), entries.getStart(entry), entries.getEnd(entry));
                if (indexes[entry] == DictionaryBuilder.FULL) {
                    return false;
                }
            }
            if (encoded == null) {
                words.addValues(indexes, start, part.size());
            } else {
                words.addEntries(indexes, encoded.indexes(), start, part.size());
            }
            start = scatterNulls(part, start);
        }
        if (dictionary.size() > 0) {
            pendingColumns.add(new PendingColumn(
                    words.endField(new LongSummary(0, dictionary.size() - 1, false)), openNulls, dictionary.build()));
        }
        return dictionary.size() > 0;
    }

    /** Scatters the null flags of the batch at {@code start}, and returns its end. */
    private int scatterNulls(Vector part, int start) {
        for (int row = 0; part.nulls() != null && row < part.size(); row++) {
            if (part.isNull(row)) {
                openNulls = openNulls == null ? new boolean[targetRows.length] : openNulls;
                openNulls[targetRows[start + row]] = true;
            }
        }
        return start + part.size();
    }

    private void writePendingColumns() {
        words.reorderFields();
        for (PendingColumn column : pendingColumns) {
            writtenColumns.add(
                    column.dictionary instanceof BytesVector dictionary
                            ? writeIndexes(column, dictionary)
                            : writeLongs(column));
        }
        pendingColumns.clear();
    }

    private SegmentColumn writeLongs(PendingColumn column) {
        if (column.nulls == null) {
            return packBlocks(start -> readBlock(column, start), null);
        }
        List<LongSummary> ranges = new ArrayList<>();
        int[] offsets = writeBlocks(start -> {
            LongVector block = readBlock(column, start);
            ranges.add(LongSummary.of(block));
            VectorCodec.write(block, VectorCodec.Layout.TRANSIENT, sink);
        });
        return new SegmentColumn(offsets, uniteRanges(ranges), false, null);
    }

    private SegmentColumn writeIndexes(PendingColumn column, BytesVector dictionary) {
        List<ByteString> entries = SegmentDictionaries.listEntries(dictionary);
        List<ByteString> sortedEntries = entries.stream().sorted().toList();
        BytesVector sorted = SegmentDictionaries.internDictionary(sortedEntries);
        long[] ranks = entries.stream()
                .mapToLong(entry -> Collections.binarySearch(sortedEntries, entry))
                .toArray();
        IntFunction<LongVector> blocks = start -> {
            LongVector block = readBlock(column, start);
            replaceIndexes(block.values(), block.size(), ranks);
            return block;
        };
        return column.nulls == null && sorted.getSizeInBytes() <= SegmentDictionaries.MAX_SHARED_BYTES
                ? packBlocks(blocks, sorted)
                : encodeBlocks(start -> VectorCodec.writeIndexes(sorted, blocks.apply(start), sink));
    }

    private static void replaceIndexes(long[] indexes, int count, long[] replacements) {
        for (int row = 0; row < count; row++) {
            indexes[row] = replacements[(int) indexes[row]];
        }
    }

    private int countBlockRows(int start) {
        return Math.min(blockValues.length, targetRows.length - start);
    }

    private LongVector readBlock(PendingColumn column, int start) {
        int count = countBlockRows(start);
        words.readField(column.field, start, count, blockValues);
        return new LongVector(
                blockValues,
                column.nulls instanceof boolean[] nulls ? Arrays.copyOfRange(nulls, start, start + count) : null,
                count);
    }

    private SegmentColumn packBlocks(IntFunction<LongVector> blocks, @Nullable BytesVector dictionary) {
        List<LongSummary> ranges = new ArrayList<>();
        int[] offsets = writeBlocks(start -> {
            LongVector block = blocks.apply(start);
            ranges.add(PackedLongs.write(block.values(), null, block.size(), sink));
        });
        return new SegmentColumn(offsets, uniteRanges(ranges), true, dictionary);
    }

    private SegmentColumn encodeBlocks(IntConsumer blockWriter) {
        return new SegmentColumn(writeBlocks(blockWriter), LongSummary.UNKNOWN, false, null);
    }

    private static LongSummary uniteRanges(List<LongSummary> ranges) {
        return ranges.stream().reduce(ColumnReorderer::uniteRanges).orElseThrow();
    }

    private static LongSummary uniteRanges(LongSummary left, LongSummary right) {
        return new LongSummary(
                Math.min(left.min(), right.min()),
                Math.max(left.max(), right.max()),
                left.hasNulls() || right.hasNulls());
    }

    /** {@code blockWriter} receives the first row of each block. Returns {@link SegmentColumn#blockOffsets}. */
    private int[] writeBlocks(IntConsumer blockWriter) {
        int[] offsets = new int[Math.ceilDiv(targetRows.length, Batch.TARGET_ROW_COUNT) + 1];
        offsets[0] = sink.size();
        for (int block = 1; block < offsets.length; block++) {
            blockWriter.accept((block - 1) * Batch.TARGET_ROW_COUNT);
            offsets[block] = sink.size();
        }
        return offsets;
    }

    private SegmentColumn gatherColumn(int column, DataType type) {
        Vector vector = new ColumnConcatenator().readColumn(batches, column, type);
        int[] sourceRows = new int[targetRows.length];
        for (int row = 0; row < targetRows.length; row++) {
            sourceRows[targetRows[row]] = row;
        }
        return encodeBlocks(start -> {
            int[] rows = Arrays.copyOfRange(sourceRows, start, start + countBlockRows(start));
            VectorCodec.write(vector.select(rows, rows.length), VectorCodec.Layout.TRANSIENT, sink);
        });
    }
}
