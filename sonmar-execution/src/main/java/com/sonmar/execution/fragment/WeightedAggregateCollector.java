package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects a {@link FragmentOutput.WeightedAggregate}. A state is valid only after all rows, since weights may be negative, so the
 * sinks share one table, which never spills.
 */
final class WeightedAggregateCollector implements OutputCollector {
    private final PartialAggregator aggregator;
    private final MemoryBudget budget;
    private final MemoryBudget.Reservation memory;
    private final GroupTable table;

    WeightedAggregateCollector(PartialAggregator aggregator, MemoryBudget budget) {
        this.budget = budget;
        this.aggregator = aggregator;
        memory = budget.createReservation();
        table = aggregator.createTable();
    }

    @Override
    public Consumer<Batch> createSink() {
        return batch -> Batches.splitWideDictionaries(batch, this::addRows);
    }

    @Override
    public BatchStream finish() {
        return (table.getGroupCount() == 0 ? BatchStream.of(List.of()) : Batches.splitRows(table.getStates()))
                .onClose(memory::close);
    }

    private synchronized void addRows(Batch rows) {
        aggregator.splitRows(rows, table::getGroupCount, budget, slice -> {
            aggregator.addWeightedRows(table, slice, (LongVector) slice.getColumn(0));
            memory.resize(table.getSizeInBytes());
        });
    }
}
