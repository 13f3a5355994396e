package com.sonmar.archive;

import com.sonmar.archive.parquet.ColumnChunkReader;
import com.sonmar.archive.parquet.ParquetTypes;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.stream.Stream;

/** Decodes the fetched chunks of a row group into batches of scan columns. */
final class RowGroupDecoder implements Iterator<FileBatch> {
    private static final int ROW_IDENTITY = HiddenColumn.ROW_IDENTITY.getIndex();

    private final TableDefinition table;
    private final List<Integer> columns;
    private final List<Column> storedColumns;
    private final Map<Column, ColumnChunkReader> readers;
    private final int endRow;
    private int nextRow;

    /** A stored column that has no entry in {@code readers} is null in every row. */
    RowGroupDecoder(
            TableDefinition table, RowGroup rowGroup, List<Integer> columns, Map<Column, ColumnChunkReader> readers) {
        this.table = table;
        this.columns = columns;
        this.readers = readers;
        storedColumns = getStoredColumns(table, columns);
        nextRow = rowGroup.firstRow();
        endRow = nextRow + rowGroup.rowCount();
    }

    /** Returns the distinct stored columns from which the scan columns are computed. */
    static List<Column> getStoredColumns(TableDefinition table, List<Integer> columns) {
        return columns.stream()
                .flatMap(column -> column == ROW_IDENTITY
                        ? Stream.of(StoredColumns.BUCKET, StoredColumns.OFFSET, StoredColumns.IMPORT_IDENTITY)
                        : Stream.of(StoredColumns.getColumn(table, column)))
                .distinct()
                .toList();
    }

    @Override
    public boolean hasNext() {
        return nextRow < endRow;
    }

    @Override
    public FileBatch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        int rowCount = Math.min(Batch.TARGET_ROW_COUNT, endRow - nextRow);
        List<Vector> storedVectors = new ArrayList<>(storedColumns.size());
        for (Column column : storedColumns) {
            ColumnChunkReader reader = readers.get(column);
            storedVectors.add(
                    reader == null
                            ? VectorBuilder.repeat(Value.ofNull(column.type()), rowCount)
                            : ParquetTypes.fromPhysical(column.type(), reader.readNext(rowCount)));
        }
        Function<Column, Vector> lookup = column -> storedVectors.get(storedColumns.indexOf(column));
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (int column : columns) {
            vectors.add(
                    column == ROW_IDENTITY
                            ? computeIdentities(lookup, rowCount)
                            : lookup.apply(StoredColumns.getColumn(table, column)));
        }
        FileBatch batch = new FileBatch(new Batch(vectors, rowCount), nextRow);
        nextRow += rowCount;
        return batch;
    }

    private static Vector computeIdentities(Function<Column, Vector> lookup, int rowCount) {
        LongVector imported = (LongVector) lookup.apply(StoredColumns.IMPORT_IDENTITY);
        long[] buckets = ((LongVector) lookup.apply(StoredColumns.BUCKET)).values();
        long[] offsets = ((LongVector) lookup.apply(StoredColumns.OFFSET)).values();
        long[] identities = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            identities[row] = imported.isNull(row)
                    ? HiddenColumn.toRowIdentity(buckets[row], offsets[row])
                    : imported.values()[row];
        }
        return LongVector.of(identities);
    }
}
