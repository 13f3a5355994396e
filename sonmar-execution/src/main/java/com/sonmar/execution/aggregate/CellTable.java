package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.List;

/** The partial states of a fixed number of groups, which the caller numbers. It has no keys and no index. Used by one thread. */
public final class CellTable {
    private final PartialAggregator aggregator;
    private final List<Accumulator> accumulators;
    private final int cellCount;

    /** No argument of {@code aggregates} is computed text or a computed array. */
    public CellTable(List<AggregateCall> aggregates, int cellCount, EvaluationContext context) {
        this.cellCount = cellCount;
        aggregator = new PartialAggregator(List.of(), aggregates, context);
        accumulators = aggregates.stream().map(Accumulators::create).toList();
        accumulators.forEach(accumulator -> accumulator.setGroupCount(cellCount));
    }

    /** {@code cells} has the cell of each of {@code rows}. */
    public void addRows(Batch rows, int[] cells) {
        SharedArrays.runScoped(() -> aggregator.addInputs(
                accumulators::get, new RowGroups(new RowCodes(cells, cellCount, rows.rowCount()), null), rows));
    }

    /** Returns the state columns of one aggregate, with a row for each of {@code cells}. */
    public Batch selectStates(int aggregateIndex, int[] cells) {
        return new Batch(accumulators.get(aggregateIndex).selectStates(cells), cells.length);
    }
}
