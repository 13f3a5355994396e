package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Collects the first rows by the sort keys, and publishes the time below which no row can be among them. */
final class TopNCollector implements OutputCollector {
    private static final int MAX_SHARED_TIME_COUNT = 10_000;

    /** The latest times of all sinks. Under a selective filter, these reach the count long before those of one sink. */
    private final Queue<Long> latestTimes = new PriorityQueue<>();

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
            projection.evaluate(batch, rows -> {
                buffer.addRows(rows);
                if (output.orderedByTime()
                        && output.count() > 0
                        && output.count() <= MAX_SHARED_TIME_COUNT
                        && rows.getColumn(output.keys().getFirst().column()) instanceof LongVector times) {
                    shareTimes(times);
                }
            });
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

    private synchronized void shareTimes(LongVector times) {
        for (int row = times.size() - 1; row >= 0; row--) {
            if (!times.isNull(row) && times.values()[row] > minRequiredTime.get()) {
                latestTimes.add(times.values()[row]);
                if (latestTimes.size() == output.count()) {
                    minRequiredTime.accumulateAndGet(latestTimes.remove(), Math::max);
                }
            }
        }
    }

    private TopNBuffer createBuffer() {
        return new TopNBuffer(ColumnMapping.getTypes(output.expressions()), output.keys(), output.count(), budget);
    }
}
