package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.function.Consumer;

/** Collects every row. */
final class RowsCollector implements OutputCollector {
    private final Projection projection;
    private final SpillBuffer rows;

    RowsCollector(FragmentOutput.Rows output, EvaluationContext context, MemoryBudget budget) {
        projection = new Projection(output.expressions(), context);
        rows = new SpillBuffer(budget);
    }

    @Override
    public Consumer<Batch> createSink() {
        return batch -> rows.addRows(projection.evaluate(batch));
    }

    @Override
    public BatchStream finish() {
        return rows.takeRows();
    }
}
