package com.sonmar.archive;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.ColumnConcatenator;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The rows of a {@link DataFileWriter}. Longs and dictionary indexes stay encoded until their column is
 * read: decoding all of them first would make the garbage collector copy each row several times.
 */
final class RowBuffer {
    /** These rows give the size of a column with a small dictionary. */
    private static final int[] SAMPLE_ROWS = IntStream.range(0, 16).toArray();

    private static final int MAX_SAMPLED_DICTIONARY_BYTES = 1024;

    private final List<DataType> types;
    private final List<EncodedBatch> batches = new ArrayList<>();

    private final ColumnConcatenator concatenator = new ColumnConcatenator();
    private int rowCount;
    private long flatBytes;

    RowBuffer(List<DataType> types) {
        this.types = types;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the size of the rows without any encoding. */
    long getFlatSizeInBytes() {
        return flatBytes;
    }

    void appendRows(EncodedBatch rows) {
        List<EncodedColumn> columns = new ArrayList<>(rows.columns());
        ArrayPool allocator = ArrayPool.createAllocating();
        for (int column = 0; column < types.size(); column++) {
            if (isLongColumn(column)) {
                flatBytes += (long) Long.BYTES * rows.rowCount();
            } else {
                Vector sample = columns.get(column)
                        .decodeRows(
                                Objects.requireNonNullElse(rows.rows(), SAMPLE_ROWS),
                                Math.min(SAMPLE_ROWS.length, rows.rowCount()),
                                allocator);
                if (sample instanceof DictionaryVector encoded
                        && encoded.dictionary().getSizeInBytes() <= MAX_SAMPLED_DICTIONARY_BYTES) {
                    flatBytes += sample.getFlatSizeInBytes() * rows.rowCount() / Math.max(1, sample.size());
                    continue;
                }
                Vector vector = rows.decodeColumn(column, allocator);
                if (!(vector instanceof DictionaryVector)) {
                    // The encoded column may hold a decompressed copy, with the rows that are not selected.
                    columns.set(column, (_, _, _) -> vector);
                }
                flatBytes += vector.getFlatSizeInBytes();
            }
        }
        batches.add(new EncodedBatch(columns, rows.rows(), rows.rowCount()));
        rowCount += rows.rowCount();
    }

    /** Returns all rows of {@code column}. The vector is valid until the next call. */
    Vector readColumn(int column) {
        return concatenator.readColumn(batches, column, types.get(column));
    }

    private boolean isLongColumn(int column) {
        return types.get(column).getRepresentation() == Representation.LONG;
    }
}
