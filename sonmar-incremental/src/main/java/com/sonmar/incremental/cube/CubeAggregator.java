package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.rows.HashIndex;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.rows.Vectors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes a cube's states from rows, and merges them. Thread-safe. */
final class CubeAggregator implements Layers<StateRun> {
    private static final int MIN_ARRANGED_GROUP_COUNT = 512;

    private final TableDefinition table;
    private final @Nullable Lookup lookup;
    private final CubeDefinition definition;
    private final NodeSizeLimits sizeLimits;
    private final RowFilter filter;
    private final PartialAggregator aggregator;
    private final List<DataType> columnTypes;
    private final List<DataType> stateTypes;
    private final List<Integer> stateColumns;

    /** @param lookup that of a typical query */
    CubeAggregator(TableDefinition table, CubeDefinition definition, @Nullable Lookup lookup) {
        this.lookup = lookup;
        sizeLimits = new NodeSizeLimits(lookup != null);
        this.table = table;
        this.definition = definition;
        filter = ExpressionCompiler.compileFilter(definition.filter(), definition.createContext());
        aggregator =
                new PartialAggregator(definition.dimensions(), definition.aggregates(), definition.createContext());
        columnTypes = definition.columns().stream().map(table::getColumnType).toList();
        stateTypes = aggregator.createTable().getStateTypes();
        stateColumns = IntStream.range(0, stateTypes.size()).boxed().toList();
    }

    CubeDefinition getDefinition() {
        return definition;
    }

    NodeSizeLimits getSizeLimits() {
        return sizeLimits;
    }

    List<DataType> getStateTypes() {
        return stateTypes;
    }

    /** Merges batches that start with the state columns. Returns null if they have too many groups. */
    @Nullable
    StateRun mergeBatches(List<Batch> batches) {
        GroupTable groups = aggregator.createTable();
        for (Batch batch : batches) {
            groups.mergeStates(batch);
            if (NodeSizeLimits.isTooLarge(groups)) {
                return null;
            }
        }
        return createRun(groups, !batches.isEmpty());
    }

    @Override
    public StateRun mergeLayers(List<StateRun> runs, List<RowSelection> changes) {
        GroupTable groups = aggregator.createTable();
        List<RowSelection> states = new ArrayList<>();
        runs.forEach(run -> run.selectStates(null, states));
        RowSelection.forEachBatch(states, stateColumns, stateTypes, groups::mergeStates);
        boolean hasRows = addRows(groups, changes, TimeRows.Sign.ADDED) || !states.isEmpty();
        if (table.isKeyed()) {
            GroupTable removed = aggregator.createTable();
            if (addRows(removed, changes, TimeRows.Sign.REMOVED)) {
                groups.subtractStates(removed.getStates());
            }
        }
        return createRun(groups, hasRows);
    }

    @Override
    public long getSizeInBytes(StateRun run) {
        return run.getSizeInBytes();
    }

    @Override
    public boolean isEmpty(StateRun run) {
        return run.getRowCount() == 0;
    }

    private StateRun createRun(GroupTable groups, boolean hasRows) {
        Batch states = groups.getStates();
        // Without dimensions there is always one group, which must not stand for rows that do not exist.
        return new StateRun(
                arrangeStates(table.isKeyed() ? dropZeroStates(states) : hasRows ? states : states.slice(0, 0)));
    }

    /** Stores a large run so that a lookup reads adjacent rows, and compares each distinct text once. */
    private Batch arrangeStates(Batch states) {
        if (definition.dimensions().size() < 2 || states.rowCount() < MIN_ARRANGED_GROUP_COUNT) {
            return states;
        }
        List<Vector> columns = new ArrayList<>(states.columns());
        for (int column = 0; column < definition.dimensions().size(); column++) {
            columns.set(column, Vectors.encodeDictionary(stateTypes.get(column), columns.get(column)));
        }
        Batch encoded = new Batch(columns, states.rowCount());
        return lookup == null ? encoded : HashIndex.clusterRows(encoded, lookup.column());
    }

    /** Returns whether any row passed the filter. */
    private boolean addRows(GroupTable groups, List<RowSelection> selections, TimeRows.Sign sign) {
        boolean[] hasRows = {false};
        RowSelection.forEachBatch(
                table.isKeyed()
                        ? selections.stream()
                                .filter(selection -> selection.sign() == sign)
                                .toList()
                        : selections,
                definition.columns(),
                columnTypes,
                batch -> {
                    Batch rows = filter.apply(batch);
                    if (rows.rowCount() > 0) {
                        aggregator.addRows(groups, rows);
                        hasRows[0] = true;
                    }
                });
        return hasRows[0];
    }

    /** Drops the groups whose additions and removals cancel. Their states consist of zeros and of empty byte strings. */
    private Batch dropZeroStates(Batch states) {
        long[] bits = new long[states.rowCount()];
        for (Vector column : states.columns()
                .subList(definition.dimensions().size(), states.columns().size())) {
            for (int row = 0; row < bits.length; row++) {
                bits[row] |= column instanceof BinaryVector bytes
                        ? (bytes.isNull(row) ? 0 : bytes.getEnd(row) - bytes.getStart(row))
                        : ((LongVector) column).values()[row];
            }
        }
        int[] rows =
                IntStream.range(0, bits.length).filter(row -> bits[row] != 0).toArray();
        return rows.length == bits.length ? states : states.select(rows, rows.length);
    }
}
