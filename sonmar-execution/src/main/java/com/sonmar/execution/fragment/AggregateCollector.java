package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Collects partial aggregate states in one table per sink. */
final class AggregateCollector implements OutputCollector {
    private final PartialAggregator aggregator;
    private final MemoryBudget budget;
    private final Queue<Sink> sinks = new ConcurrentLinkedQueue<>();

    private record Sink(GroupTable table, MemoryBudget.Reservation memory) {
        void updateReservation() {
            memory.resize(table.getSizeInBytes());
        }
    }

    AggregateCollector(FragmentOutput.PartialAggregate output, EvaluationContext context, MemoryBudget budget) {
        this.budget = budget;
        aggregator = new PartialAggregator(output.groupKeys(), output.aggregates(), context);
    }

    @Override
    public Consumer<Batch> createSink() {
        Sink sink = new Sink(aggregator.createTable(), budget.createReservation());
        sinks.add(sink);
        return batch -> {
            aggregator.addRows(sink.table(), batch);
            sink.updateReservation();
        };
    }

    @Override
    public List<Batch> finish() {
        Sink merged = sinks.poll();
        if (merged == null) {
            return List.of();
        }
        for (Sink sink = sinks.poll(); sink != null; sink = sinks.poll()) {
            Cancellation.checkInterrupted();
            merged.table().mergeStates(sink.table().getStates());
            sink.memory().close();
            merged.updateReservation();
        }
        merged.memory().close();
        return Batches.splitRows(merged.table().getStates()).readAll();
    }
}
