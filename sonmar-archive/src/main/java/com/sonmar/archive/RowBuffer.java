package com.sonmar.archive;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.ColumnConcatenator;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link DataFileWriter}. Longs and dictionary indexes stay encoded until their column is
 * read: decoding all of them first would make the garbage collector copy each row several times.
 */
final class RowBuffer {
    /** A column with a small dictionary of values up to this length is sized by its longest value, and not decoded. */
    private static final int MAX_SHORT_VALUE_BYTES = 64;

    /** The heap that an encoded column of a batch takes without its values. */
    private static final int COLUMN_OVERHEAD_BYTES = 150;

    /** While a variable-length column is concatenated, its array and that array's predecessor are on the heap. */
    private static final int CONCATENATION_FACTOR = 2;

    private static final int MAX_SAMPLED_DICTIONARY_BYTES = 1024;

    /** With this many rows for each byte of its dictionary, a column takes little more than its indexes in a file too. */
    private static final int MIN_ROWS_PER_DICTIONARY_BYTE = 16;

    private final List<DataType> types;
    private final List<EncodedBatch> batches = new ArrayList<>();

    private final ColumnConcatenator concatenator = new ColumnConcatenator();
    private final List<int[]> variableBytesByBatch = new ArrayList<>();
    private final long[] variableBytesByColumn;
    private final int fixedRowBytes;
    private int rowCount;
    private long sizeInBytes;
    private long maxColumnBytes;

    /** Rows with the sizes of their variable-length values, without any encoding. */
    record MeasuredRows(EncodedBatch rows, int[] variableBytesByRow, long[] variableBytesByColumn, long sizeInBytes) {}

    RowBuffer(List<DataType> types) {
        this.types = types;
        variableBytesByColumn = new long[types.size()];
        fixedRowBytes = Long.BYTES
                * (int) types.stream().filter(RowBuffer::isFixedLength).count();
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the size of a row's fixed-length values. */
    int getFixedRowBytes() {
        return fixedRowBytes;
    }

    /** Returns the size of the variable-length values of each row. */
    int[] getVariableBytesByRow() {
        return Ints.concat(variableBytesByBatch.toArray(int[][]::new));
    }

    /** Returns the size of the rows without any encoding but tiny dictionaries, and of the copies that {@link #readColumn} makes. */
    long getSizeInBytes() {
        return sizeInBytes + CONCATENATION_FACTOR * maxColumnBytes;
    }

    MeasuredRows measureRows(EncodedBatch rows) {
        List<EncodedColumn> columns = new ArrayList<>(rows.columns());
        int[] rowBytes = new int[rows.rowCount()];
        long[] columnBytes = new long[types.size()];
        int shortValueBytes = 0;
        long sharedValueBytes = 0;
        ArrayPool allocator = ArrayPool.createAllocating();
        for (int column = 0; column < types.size(); column++) {
            if (types.get(column).getRepresentation() == Representation.LONG) {
                continue;
            }
            Vector firstRow = columns.get(column)
                    .decodeRows(Objects.requireNonNullElseGet(rows.rows(), () -> new int[1]), 1, allocator);
            if (findShortValueBytes(firstRow) instanceof Integer valueBytes) {
                shortValueBytes += valueBytes;
                columnBytes[column] = (long) valueBytes * rows.rowCount();
                if (firstRow.getSizeInBytes() * MIN_ROWS_PER_DICTIONARY_BYTE <= rows.rowCount()) {
                    sharedValueBytes += (long) (valueBytes - Integer.BYTES) * rows.rowCount();
                }
                continue;
            }
            Vector decoded = rows.decodeColumn(column, allocator);
            columnBytes[column] = isFixedLength(types.get(column)) ? 0 : addValueSizes(decoded, rowBytes);
            // A selection of few rows must not keep its batch's whole dictionary on the heap.
            Vector vector = decoded instanceof DictionaryVector && decoded.getSizeInBytes() > columnBytes[column]
                    ? flattenVector(decoded, types.get(column))
                    : decoded;
            // The encoded column may hold a decompressed copy, with the rows that are not selected.
            columns.set(column, (_, _, _) -> vector);
        }
        for (int row = 0; row < rowBytes.length; row++) {
            rowBytes[row] = IntMath.saturatedAdd(rowBytes[row], shortValueBytes);
        }
        return new MeasuredRows(
                rows.withColumns(columns),
                rowBytes,
                columnBytes,
                (long) fixedRowBytes * rows.rowCount()
                        + Arrays.stream(columnBytes).sum()
                        - sharedValueBytes);
    }

    void appendRows(MeasuredRows measured) {
        batches.add(measured.rows());
        variableBytesByBatch.add(measured.variableBytesByRow());
        rowCount += measured.rows().rowCount();
        sizeInBytes += measured.sizeInBytes() + (long) COLUMN_OVERHEAD_BYTES * types.size();
        for (int column = 0; column < types.size(); column++) {
            variableBytesByColumn[column] += measured.variableBytesByColumn()[column];
            maxColumnBytes = Math.max(maxColumnBytes, variableBytesByColumn[column]);
        }
    }

    /** Returns all rows of {@code column}. The vector is valid until the next call. */
    Vector readColumn(int column) {
        return concatenator.readColumn(batches, column, types.get(column));
    }

    /** Returns an upper bound of a value's size, or null unless {@code vector} has a small dictionary of short values. */
    private static @Nullable Integer findShortValueBytes(Vector vector) {
        if (!(vector instanceof DictionaryVector encoded)
                || encoded.dictionary().getSizeInBytes() > MAX_SAMPLED_DICTIONARY_BYTES) {
            return null;
        }
        int maxLength = encoded.findMaxEntryLength();
        return maxLength <= MAX_SHORT_VALUE_BYTES ? Integer.BYTES + maxLength : null;
    }

    /** Adds the size of each value to its element of {@code rowBytes}, and returns the sum of the sizes. */
    private static long addValueSizes(Vector vector, int[] rowBytes) {
        long totalBytes = 0;
        for (int row = 0; row < rowBytes.length; row++) {
            int valueBytes = vector instanceof BinaryVector strings
                    ? Integer.BYTES + (strings.isNull(row) ? 0 : strings.getEnd(row) - strings.getStart(row))
                    : Ints.saturatedCast(ObjectVector.estimateSize(vector.getObject(row)));
            rowBytes[row] = IntMath.saturatedAdd(rowBytes[row], valueBytes);
            totalBytes += valueBytes;
        }
        return totalBytes;
    }

    private static Vector flattenVector(Vector vector, DataType type) {
        VectorBuilder builder = new VectorBuilder(type, vector.size());
        builder.appendAll(vector);
        return builder.build();
    }

    private static boolean isFixedLength(DataType type) {
        return type.getRepresentation() == Representation.LONG || type.getRepresentation() == Representation.DOUBLE;
    }
}
