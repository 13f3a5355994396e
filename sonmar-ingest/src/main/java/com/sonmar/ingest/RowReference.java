package com.sonmar.ingest;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A row of a batch. */
record RowReference(Batch batch, int row) {
    /** Returns the rows that {@code predicate} accepts, testing them in order. */
    static Batch filterRows(Batch batch, IntPredicate predicate) {
        int[] selected = IntStream.range(0, batch.rowCount()).filter(predicate).toArray();
        return selected.length == batch.rowCount() ? batch : batch.select(selected, selected.length);
    }

    static Batch gatherRows(List<DataType> types, List<RowReference> rows) {
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            VectorBuilder builder = new VectorBuilder(types.get(column), rows.size());
            for (RowReference reference : rows) {
                builder.appendRow(reference.batch.getColumn(column), reference.row);
            }
            columns.add(builder.build());
        }
        return new Batch(columns, rows.size());
    }
}
