package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.functions.evaluate.RowFilter;
import java.util.List;
import java.util.function.Consumer;

/** Runs a {@link Stage.Filter} on one thread. */
final class FilterOperator implements Consumer<Batch> {
    private final RowFilter predicate;
    private final List<Integer> outputColumns;
    private final Consumer<Batch> output;
    private int[] selectedRows = {};

    FilterOperator(RowFilter predicate, List<Integer> outputColumns, Consumer<Batch> output) {
        this.predicate = predicate;
        this.outputColumns = outputColumns;
        this.output = output;
    }

    @Override
    public void accept(Batch batch) {
        if (selectedRows.length < batch.rowCount()) {
            selectedRows = new int[batch.rowCount()];
        }
        int count = predicate.selectRows(batch, null, batch.rowCount(), selectedRows);
        if (count > 0) {
            Batch columns = batch.selectColumns(outputColumns);
            output.accept(count == batch.rowCount() ? columns : columns.select(selectedRows, count));
        }
    }
}
