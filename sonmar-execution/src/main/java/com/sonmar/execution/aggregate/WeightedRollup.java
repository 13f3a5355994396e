package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.plan.AggregateCall;
import java.util.List;
import java.util.stream.IntStream;

/** Computes the partial states of {@code calls} from rows that each stand for one group of a finer aggregation. */
public record WeightedRollup(List<DataType> keyTypes, List<AggregateCall> calls, List<Term> terms) {
    /** Input columns, and the call to which it contributes. A call may have several. */
    public sealed interface Term {
        int call();

        default int getColumnCount() {
            return 1;
        }
    }

    /** Each value is added once. */
    public record Values(int call) implements Term {}

    /** Each row of the columns of a {@link TopRows} is added once. */
    public record Rows(int call, int columnCount) implements Term {
        @Override
        public int getColumnCount() {
            return columnCount;
        }
    }

    /** Each value is added once for each row of the finer group, whose count is in {@code countColumn}. */
    public record RepeatedValues(int call, int countColumn) implements Term {}

    /** Where the column is true, the finer group's state from {@code firstColumn} on is merged. */
    public record States(int call, int firstColumn) implements Term {}

    public int getColumnCount() {
        return keyTypes.size() + terms.stream().mapToInt(Term::getColumnCount).sum();
    }

    /**
     * @param rows the keys, and then the columns of each term
     * @param finerStates the finer group of each row, if a term reads it
     */
    public Batch computeStates(Batch rows, Batch finerStates) {
        GroupTable table = new GroupTable(keyTypes, calls);
        SharedArrays.runScoped(() -> {
            RowGroups groups =
                    table.assignRowGroups(Batches.sliceColumns(rows, 0, keyTypes.size()), new int[rows.rowCount()]);
            int column = keyTypes.size();
            for (Term term : terms) {
                Batch columns = Batches.sliceColumns(rows, column, column + term.getColumnCount());
                column += term.getColumnCount();
                Accumulator accumulator = table.getAccumulator(term.call());
                switch (term) {
                    case Values _ -> accumulator.addNullableValues(groups, columns.getColumn(0));
                    case Rows _ ->
                        TopRows.fromCall(calls.get(term.call()))
                                .addRows((GroupStateAccumulator) accumulator, groups, columns);
                    case RepeatedValues(int call, int countColumn) ->
                        addRepeatedValues(
                                accumulator,
                                calls.get(call),
                                groups.getGroups(),
                                columns.getColumn(0),
                                ((LongVector) finerStates.getColumn(countColumn)).values());
                    case States(int _, int firstColumn) -> {
                        LongVector flags = (LongVector) columns.getColumn(0);
                        int[] selected = IntStream.range(0, rows.rowCount())
                                .filter(row -> flags.values()[row] != 0 && !flags.isNull(row))
                                .toArray();
                        Batch states = Batches.sliceColumns(
                                finerStates,
                                firstColumn,
                                firstColumn + accumulator.getStateTypes().size());
                        accumulator.mergeStates(
                                mapRows(selected, groups.getGroups()), states.select(selected, selected.length), 0);
                    }
                }
            }
        });
        return table.getStates();
    }

    /** Doubles each value's state once for each bit of its count, and merges the states of the bits that are set. */
    private static void addRepeatedValues(
            Accumulator target, AggregateCall call, int[] groups, Vector values, long[] counts) {
        int[] rows = IntStream.range(0, values.size()).toArray();
        Accumulator powers = Accumulators.create(call);
        powers.setGroupCount(rows.length);
        powers.addNullableValues(new RowGroups(new RowCodes(rows, rows.length, rows.length), null), values);
        for (long bit = 1; rows.length > 0; bit *= 2) {
            long mask = bit;
            int[] merged =
                    IntStream.of(rows).filter(row -> (counts[row] & mask) != 0).toArray();
            target.mergeStates(mapRows(merged, groups), new Batch(powers.selectStates(merged), merged.length), 0);
            rows = IntStream.of(rows).filter(row -> counts[row] >= 2 * mask).toArray();
            powers.mergeStates(rows, new Batch(powers.selectStates(rows), rows.length), 0);
        }
    }

    private static int[] mapRows(int[] rows, int[] groups) {
        return IntStream.of(rows).map(row -> groups[row]).toArray();
    }
}
