package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.incremental.plan.CubePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Turns the states of a keyed table's cube, from which rows can be subtracted, into those of the query's own aggregates. */
final class RetractableStates {
    private RetractableStates() {}

    /** The last column of {@code states} is the count of the rows that remain in each group. */
    static Batch convertStates(CubePlan plan, Batch states) {
        long[] counts = ((LongVector) states.columns().getLast()).values();
        int[] rows = IntStream.range(0, states.rowCount())
                .filter(row -> counts[row] != 0)
                .toArray();
        List<Vector> columns = new ArrayList<>(states.select(rows, rows.length).columns());
        columns.removeLast();
        int column = plan.keyTypes().size();
        for (AggregateCall call : plan.outputAggregates()) {
            if (AggregateFunction.forCall(call).isRetractable()) {
                // The state of an ordinary min or max is its result.
                GroupTable table = new GroupTable(List.of(DataType.BIGINT), List.of(call));
                table.mergeStates(
                        Batch.of(LongVector.of(LongStream.range(0, rows.length).toArray()), columns.get(column)));
                columns.set(column, table.getResults().getColumn(1));
            }
            column += new GroupTable(List.of(), List.of(call)).getStateTypes().size();
        }
        return new Batch(columns, rows.length);
    }
}
