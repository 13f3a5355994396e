package com.sonmar.incremental.rows;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some of {@code rows}: those from {@code start} to {@code end}, exclusive, or those at that range of {@code indexes}. */
public record RowSelection(TimeRows rows, int @Nullable [] indexes, int start, int end) {
    public static long countRows(List<RowSelection> selections) {
        long rowCount = 0;
        for (RowSelection selection : selections) {
            rowCount += selection.getRowCount();
        }
        return rowCount;
    }

    public int getRowCount() {
        return end - start;
    }

    /** Passes the rows to {@code consumer} in batches that fit the processor's cache. */
    public void forEachBatch(List<Integer> columns, Consumer<Batch> consumer) {
        Batch all = new Batch(columns.stream().map(rows::getColumn).toList(), rows.getRowCount());
        for (int first = start; first < end; first += Batch.TARGET_ROW_COUNT) {
            int[] selected = listRows(first, Math.min(end, first + Batch.TARGET_ROW_COUNT));
            consumer.accept(all.select(selected, selected.length));
        }
    }

    public void appendColumn(int column, VectorBuilder builder) {
        Vector vector = rows.getColumn(column);
        for (int i = start; i < end; i++) {
            builder.appendRow(vector, indexes == null ? i : indexes[i]);
        }
    }

    Vector readColumn(int column) {
        Vector vector = rows.getColumn(column);
        return indexes == null && getRowCount() == vector.size()
                ? vector
                : vector.select(listRows(start, end), getRowCount());
    }

    private int[] listRows(int first, int last) {
        if (indexes != null) {
            return Arrays.copyOfRange(indexes, first, last);
        }
        int[] selected = new int[last - first];
        for (int i = 0; i < selected.length; i++) {
            selected[i] = first + i;
        }
        return selected;
    }
}
