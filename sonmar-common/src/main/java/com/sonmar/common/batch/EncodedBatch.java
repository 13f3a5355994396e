package com.sonmar.common.batch;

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

    public Batch decodeRows() {
        ArrayPool pool = ArrayPool.createAllocating();
        return new Batch(
                columns.stream()
                        .map(column -> column.decodeRows(rows, rowCount, pool))
                        .toList(),
                rowCount);
    }
}
