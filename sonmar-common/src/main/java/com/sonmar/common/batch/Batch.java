package com.sonmar.common.batch;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Immutable rows as columns. A batch may have rows and no columns. */
public record Batch(List<Vector> columns, int rowCount) {
    /** The number of rows that scans and operators aim for. */
    public static final int TARGET_ROW_COUNT = 8192;

    public static Batch of(Vector... columns) {
        return new Batch(List.of(columns), columns[0].size());
    }

    /** Returns the rows of {@code batches}, whose columns have {@code types}, in order. */
    public static Batch concatenate(List<DataType> types, List<Batch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int rowCount =
                Math.toIntExact(batches.stream().mapToLong(Batch::rowCount).sum());
        List<Vector> columns = new ArrayList<>(types.size());
        for (int column = 0; column < types.size(); column++) {
            int index = column;
            if (ObjectVector.concatenateDecimals(Transforms.mapList(batches, batch -> batch.getColumn(index)), rowCount)
                    instanceof Vector decimals) {
                columns.add(decimals);
                continue;
            }
            VectorBuilder builder =
                    !batches.isEmpty() && batches.getFirst().getColumn(column) instanceof DictionaryVector
                            ? VectorBuilder.createWithDictionary(types.get(column), rowCount)
                            : new VectorBuilder(types.get(column), rowCount);
            for (Batch batch : batches) {
                builder.appendAll(batch.getColumn(column));
            }
            columns.add(builder.build());
        }
        return new Batch(columns, rowCount);
    }

    public Vector getColumn(int index) {
        return columns.get(index);
    }

    /** Returns the rows at the first {@code count} indexes of {@code rows}, in that order. */
    public Batch select(int[] rows, int count) {
        List<Vector> selected = new ArrayList<>(columns.size());
        for (Vector column : columns) {
            selected.add(column.select(rows, count));
        }
        return new Batch(selected, count);
    }

    /** Returns the rows from {@code start} to {@code end}, exclusive. */
    public Batch slice(int start, int end) {
        if (start == 0 && end == rowCount) {
            return this;
        }
        int[] rows = new int[end - start];
        for (int row = 0; row < rows.length; row++) {
            rows[row] = start + row;
        }
        return select(rows, rows.length);
    }

    public Batch selectColumns(List<Integer> indexes) {
        return new Batch(Transforms.mapList(indexes, columns::get), rowCount);
    }

    public long getSizeInBytes() {
        long size = 0;
        for (Vector column : columns) {
            size += column.getSizeInBytes();
        }
        return size;
    }
}
