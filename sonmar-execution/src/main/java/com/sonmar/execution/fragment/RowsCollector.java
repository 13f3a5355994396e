package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects every row. */
final class RowsCollector implements OutputCollector {
    private final Projection projection;
    private final SpillBuffer rows;
    private final Consumer<Batch> destination;

    RowsCollector(
            FragmentOutput.Rows output,
            EvaluationContext context,
            MemoryBudget budget,
            @Nullable Consumer<Batch> earlyOutput) {
        projection = new Projection(output.expressions(), context);
        rows = new SpillBuffer(budget);
        destination = earlyOutput == null ? rows::addRows : earlyOutput;
    }

    @Override
    public Consumer<Batch> createSink() {
        return batch -> projection.evaluate(batch, destination);
    }

    @Override
    public BatchStream finish() {
        return rows.takeRows();
    }
}
