package com.sonmar.common.batch;

import com.sonmar.common.collect.Transforms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of encoded columns.
 *
 * @param rows starts with {@code rowCount} ascending indexes; null for every row
 */
public record EncodedBatch(List<EncodedColumn> columns, int @Nullable [] rows, int rowCount) {
    public static EncodedBatch of(Batch batch) {
        return new EncodedBatch(batch.columns().stream().map(EncodedColumn::of).toList(), null, batch.rowCount());
    }

    public static long countRows(List<EncodedBatch> batches) {
        long rowCount = 0;
        for (EncodedBatch batch : batches) {
            rowCount += batch.rowCount;
        }
        return rowCount;
    }

    public Vector decodeColumn(int column, ArrayPool pool) {
        return columns.get(column).decodeRows(rows, rowCount, pool);
    }

    /** Returns the rows at the first {@code count} of the ascending {@code indexes}, an array that the result takes over. */
    public EncodedBatch selectRows(int[] indexes, int count) {
        for (int i = 0; rows != null && count < rowCount && i < count; i++) {
            indexes[i] = rows[indexes[i]];
        }
        return count == rowCount ? this : new EncodedBatch(columns, indexes, count);
    }

    public EncodedBatch withColumns(List<EncodedColumn> newColumns) {
        return new EncodedBatch(newColumns, rows, rowCount);
    }

    public Batch decodeRows() {
        return decodeRows(ArrayPool.createAllocating());
    }

    public Batch decodeRows(ArrayPool pool) {
        return new Batch(Transforms.mapList(columns, column -> column.decodeRows(rows, rowCount, pool)), rowCount);
    }
}
