package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Collects the first rows by the sort keys, and publishes the time below which no row can be among them. */
final class TopNCollector implements OutputCollector {
    private final FragmentOutput.TopN output;
    private final Projection projection;
    private final MemoryBudget budget;
    private final Queue<TopNBuffer> buffers = new ConcurrentLinkedQueue<>();
    private final AtomicLong minRequiredTime;
    private volatile boolean isLimitReached;

    TopNCollector(FragmentOutput.TopN output, EvaluationContext context, MemoryBudget budget) {
        this.output = output;
        this.budget = budget;
        minRequiredTime = new AtomicLong(output.minTime());
        projection = new Projection(output.expressions(), context);
    }

    @Override
    public Consumer<Batch> createSink() {
        TopNBuffer buffer = createBuffer();
        buffers.add(buffer);
        return batch -> {
            projection.evaluate(batch, buffer::addRows);
            Batch lastRow = buffer.getLastKeptRow();
            if (lastRow == null) {
                return;
            }
            isLimitReached = true;
            if (output.orderedByTime()
                    && lastRow.getColumn(output.keys().getFirst().column()).getObject(0) instanceof Long time) {
                minRequiredTime.accumulateAndGet(time, Math::max);
            }
        };
    }

    @Override
    public long getMinRequiredTime() {
        return minRequiredTime.get();
    }

    @Override
    public boolean isLimitReached() {
        return isLimitReached;
    }

    @Override
    public BatchStream finish() {
        TopNBuffer merged = createBuffer();
        for (TopNBuffer buffer = buffers.poll(); buffer != null; buffer = buffers.poll()) {
            buffer.takeSortedRows().forEach(merged::addRows);
        }
        return merged.takeSortedRows();
    }

    private TopNBuffer createBuffer() {
        return new TopNBuffer(ColumnMapping.getTypes(output.expressions()), output.keys(), output.count(), budget);
    }
}
