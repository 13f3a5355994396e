package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Computes a cube's states from rows, and merges them. Thread-safe. */
final class CubeAggregator implements Layers<StateRun> {
    /** Smaller selections are gathered into one batch first, because each batch has a fixed cost. */
    private static final int MIN_DIRECT_ROW_COUNT = 128;

    private static final long RUN_OVERHEAD_BYTES = 512;

    private final TableDefinition table;
    private final CubeDefinition definition;
    private final RowFilter filter;
    private final PartialAggregator aggregator;

    CubeAggregator(TableDefinition table, CubeDefinition definition) {
        this.table = table;
        this.definition = definition;
        filter = ExpressionCompiler.compileFilter(definition.filter(), definition.createContext());
        aggregator =
                new PartialAggregator(definition.dimensions(), definition.aggregates(), definition.createContext());
    }

    List<DataType> getStateTypes() {
        return aggregator.createTable().getStateTypes();
    }

    @Override
    public StateRun mergeLayers(List<StateRun> runs, List<RowSelection> changes) {
        GroupTable groups = aggregator.createTable();
        runs.forEach(run -> groups.mergeStates(run.getStates()));
        boolean hasRows = addRows(groups, changes, TimeRows.Sign.ADDED)
                || runs.stream().anyMatch(run -> run.getStates().rowCount() > 0);
        if (!table.isKeyed()) {
            // Without dimensions there is always one group, which must not stand for rows that do not exist.
            return new StateRun(
                    hasRows ? groups.getStates() : groups.getStates().slice(0, 0));
        }
        GroupTable removed = aggregator.createTable();
        if (addRows(removed, changes, TimeRows.Sign.REMOVED)) {
            groups.subtractStates(removed.getStates());
        }
        return new StateRun(dropZeroStates(groups.getStates()));
    }

    @Override
    public long getSizeInBytes(StateRun run) {
        return RUN_OVERHEAD_BYTES + run.getStates().getSizeInBytes();
    }

    /** Returns whether any row passed the filter. */
    private boolean addRows(GroupTable groups, List<RowSelection> selections, TimeRows.Sign sign) {
        boolean[] hasRows = {false};
        Consumer<Batch> consumer = batch -> {
            Batch rows = filter.apply(batch);
            if (rows.rowCount() > 0) {
                aggregator.addRows(groups, rows);
                hasRows[0] = true;
            }
        };
        List<RowSelection> small = new ArrayList<>();
        for (RowSelection selection : selections) {
            if (selection.rows().getSign() != sign) {
                continue;
            }
            if (selection.getRowCount() < MIN_DIRECT_ROW_COUNT) {
                small.add(selection);
            } else {
                selection.forEachBatch(definition.columns(), consumer);
            }
        }
        if (!small.isEmpty()) {
            consumer.accept(gatherRows(small));
        }
        return hasRows[0];
    }

    private Batch gatherRows(List<RowSelection> selections) {
        int rowCount = Math.toIntExact(RowSelection.countRows(selections));
        List<Vector> columns = new ArrayList<>();
        for (int column : definition.columns()) {
            VectorBuilder builder = new VectorBuilder(table.getColumnType(column), rowCount);
            selections.forEach(selection -> selection.appendColumn(column, builder));
            columns.add(builder.build());
        }
        return new Batch(columns, rowCount);
    }

    /** Drops the groups whose additions and removals cancel. Subtractable states consist of integers. */
    private Batch dropZeroStates(Batch states) {
        long[] bits = new long[states.rowCount()];
        for (Vector column : states.columns()
                .subList(definition.dimensions().size(), states.columns().size())) {
            long[] values = ((LongVector) column).values();
            for (int row = 0; row < bits.length; row++) {
                bits[row] |= values[row];
            }
        }
        int[] rows =
                IntStream.range(0, bits.length).filter(row -> bits[row] != 0).toArray();
        return rows.length == bits.length ? states : states.select(rows, rows.length);
    }
}
