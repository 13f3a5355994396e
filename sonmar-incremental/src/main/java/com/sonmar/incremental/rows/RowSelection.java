package com.sonmar.incremental.rows;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some rows of {@code columns}: those from {@code start} to {@code end}, exclusive, or those at that range of {@code indexes}. */
public record RowSelection(IndexedColumns columns, TimeRows.Sign sign, int @Nullable [] indexes, int start, int end) {
    /** Smaller selections are gathered into one batch, because each batch has a fixed cost downstream. */
    public static final int MIN_DIRECT_ROW_COUNT = 128;

    public static long countRows(List<RowSelection> selections) {
        long rowCount = 0;
        for (RowSelection selection : selections) {
            rowCount += selection.getRowCount();
        }
        return rowCount;
    }

    /** Passes {@code columns}, which have {@code types}, to {@code consumer} in batches that fit the processor's cache. */
    public static void forEachBatch(
            List<RowSelection> selections, List<Integer> columns, List<DataType> types, Consumer<Batch> consumer) {
        List<RowSelection> small = new ArrayList<>();
        for (RowSelection selection : selections) {
            if (selection.getRowCount() < MIN_DIRECT_ROW_COUNT) {
                small.add(selection);
            } else {
                selection.forEachBatch(columns, consumer);
            }
        }
        int rowCount = Math.toIntExact(countRows(small));
        if (rowCount > 0) {
            List<Vector> vectors = new ArrayList<>(columns.size());
            for (int column : columns) {
                VectorBuilder builder = new VectorBuilder(types.get(vectors.size()), rowCount);
                for (RowSelection selection : small) {
                    selection
                            .columns
                            .getColumn(column)
                            .appendRows(selection.indexes, selection.start, selection.end, builder);
                }
                vectors.add(builder.build());
            }
            consumer.accept(new Batch(vectors, rowCount));
        }
    }

    public int getRowCount() {
        return end - start;
    }

    Vector readColumn(int column) {
        return columns.getColumn(column).readRows(indexes, start, end);
    }

    private void forEachBatch(List<Integer> selectedColumns, Consumer<Batch> consumer) {
        for (int first = start; first < end; first += Batch.TARGET_ROW_COUNT) {
            int last = Math.min(end, first + Batch.TARGET_ROW_COUNT);
            List<Vector> vectors = new ArrayList<>(selectedColumns.size());
            for (int column : selectedColumns) {
                vectors.add(columns.getColumn(column).readRows(indexes, first, last));
            }
            consumer.accept(new Batch(vectors, last - first));
        }
    }
}
