package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects every row. */
final class RowsCollector implements OutputCollector {
    private final Projection projection;
    private final MemoryBudget.Reservation memory;
    private final List<Batch> batches = new ArrayList<>();

    RowsCollector(FragmentOutput.Rows output, EvaluationContext context, MemoryBudget budget) {
        projection = new Projection(output.expressions(), context);
        memory = budget.createReservation();
    }

    @Override
    public Consumer<Batch> createSink() {
        return batch -> addRows(projection.evaluate(batch));
    }

    @Override
    public synchronized List<Batch> finish() {
        memory.close();
        return batches;
    }

    private synchronized void addRows(Batch rows) {
        memory.grow(Batches.getFlatSizeInBytes(rows));
        batches.add(rows);
    }
}
