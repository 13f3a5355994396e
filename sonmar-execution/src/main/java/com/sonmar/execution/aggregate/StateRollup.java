package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.plan.AggregateCall;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Aggregates the groups of a finer aggregation.
 *
 * @param valueInputs the indexes of the {@code calls} whose input is one column of values; that of the others is their state columns
 */
public record StateRollup(List<DataType> keyTypes, List<AggregateCall> calls, BitSet valueInputs) {
    public static List<DataType> getStateTypes(AggregateCall call) {
        return Accumulators.create(call).getStateTypes();
    }

    /** Returns the result of each row's state of {@code call}, which starts at {@code firstColumn}. */
    public static Vector computeResults(AggregateCall call, Batch states, int firstColumn) {
        Accumulator accumulator = Accumulators.create(call);
        accumulator.setGroupCount(states.rowCount());
        accumulator.mergeStates(IntStream.range(0, states.rowCount()).toArray(), states, firstColumn);
        return accumulator.getResults();
    }

    /** Returns the partial states of {@code rows}, which have the keys and then the input of each call. */
    public Batch computeStates(Batch rows) {
        GroupTable table = new GroupTable(keyTypes, calls);
        int column = keyTypes.size();
        RowGroups groups = table.assignRowGroups(Batches.sliceColumns(rows, 0, column), new int[rows.rowCount()]);
        for (int index = 0; index < calls.size(); index++) {
            Accumulator accumulator = table.getAccumulator(index);
            if (valueInputs.get(index)) {
                Vector values = rows.getColumn(column++);
                SharedArrays.runScoped(() -> accumulator.addNullableValues(groups, values));
            } else {
                accumulator.mergeStates(groups.getGroups(), rows, column);
                column += accumulator.getStateTypes().size();
            }
        }
        return table.getStates();
    }
}
