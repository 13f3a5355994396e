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
import com.sonmar.common.codec.VectorCodec;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the columns of some batches in another row order, as blocks. It scatters each decoded batch to its rows' targets,
 * which keeps one cache line a run in use, whereas gathering would miss the cache for most rows. Used by one thread.
 */
final class ColumnReorderer {
    private static final int MAX_DICTIONARY_SIZE = 64;

    private final List<EncodedBatch> batches;
    private final int[] targetRows;
    private final ByteSink sink;
    private final IntConsumer blockListener;
    private final ArrayPool pool = ArrayPool.createRecycling();
    private final long[] values;
    private final long[] blockValues;
    private boolean @Nullable [] nulls;

    /** {@code blockListener} receives the offset in {@code sink} of each block. */
    ColumnReorderer(List<EncodedBatch> batches, int[] targetRows, ByteSink sink, IntConsumer blockListener) {
        this.batches = batches;
        this.targetRows = targetRows;
        this.sink = sink;
        this.blockListener = blockListener;
        values = new long[targetRows.length];
        blockValues = new long[Math.min(targetRows.length, Batch.TARGET_ROW_COUNT)];
    }

    LongSummary writeColumn(int column, DataType type) {
        nulls = null;
        if (type.getRepresentation() == Representation.LONG) {
            scatterLongs(column);
            writeBlocks(block -> VectorCodec.write(block, VectorCodec.Layout.TRANSIENT, sink));
            return LongSummary.of(new LongVector(values, nulls, values.length));
        }
        if (type.getRepresentation() == Representation.BYTES
                && scatterIndexes(column) instanceof BytesVector dictionary) {
            writeBlocks(block -> VectorCodec.writeIndexes(dictionary, block, sink));
        } else {
            gatherColumn(column, type);
        }
        return LongSummary.UNKNOWN;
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
            int[] indexes = part instanceof DictionaryVector encoded
                            && encoded.dictionary().size() <= part.size()
                    ? encoded.indexes()
                    : null;
            BinaryVector entries = indexes == null ? part : ((DictionaryVector) part).dictionary();
            long[] newIndexes = new long[entries.size()];
            for (int entry = 0; entry < newIndexes.length; entry++) {
                newIndexes[entry] = entries.isNull(entry)
                        ? 0
                        : dictionary.findOrAddEntry(entries.data(), entries.getStart(entry), entries.getEnd(entry));
                if (newIndexes[entry] == DictionaryBuilder.FULL) {
                    return null;
                }
            }
            if (indexes == null) {
                scatterValues(newIndexes, start, part.size());
            } else {
                scatterEntries(newIndexes, indexes, start, part.size());
            }
            start = finishBatch(part, start);
        }
        return dictionary.size() == 0 ? null : dictionary.build();
    }

    private void scatterEntries(long[] entries, int[] indexes, int start, int count) {
        for (int row = 0; row < count; row++) {
            values[targetRows[start + row]] = entries[indexes[row]];
        }
    }

    /** Scatters the null flags of the batch at {@code start}, and returns its end. */
    private int finishBatch(Vector part, int start) {
        for (int row = 0; part.nulls() != null && row < part.size(); row++) {
            if (part.isNull(row)) {
                nulls = nulls == null ? new boolean[values.length] : nulls;
                nulls[targetRows[start + row]] = true;
            }
        }
        pool.releaseArrays();
        return start + part.size();
    }

    private void writeBlocks(Consumer<LongVector> encoder) {
        for (int start = 0; start < values.length; start += blockValues.length) {
            int count = Math.min(blockValues.length, values.length - start);
            System.arraycopy(values, start, blockValues, 0, count);
            blockListener.accept(sink.size());
            encoder.accept(new LongVector(
                    blockValues, nulls == null ? null : Arrays.copyOfRange(nulls, start, start + count), count));
        }
    }

    private void gatherColumn(int column, DataType type) {
        Vector vector = new ColumnConcatenator().readColumn(batches, column, type);
        int[] sourceRows = new int[targetRows.length];
        for (int row = 0; row < targetRows.length; row++) {
            sourceRows[targetRows[row]] = row;
        }
        for (int start = 0; start < sourceRows.length; start += blockValues.length) {
            int[] rows = Arrays.copyOfRange(sourceRows, start, Math.min(sourceRows.length, start + blockValues.length));
            blockListener.accept(sink.size());
            VectorCodec.write(vector.select(rows, rows.length), VectorCodec.Layout.TRANSIENT, sink);
        }
    }
}
