package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.fragment.TaggedBatch;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.rows.HashIndex;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.SelectionReader;
import com.sonmar.incremental.rows.TimeRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes a cube's states from rows, and merges them. Thread-safe. */
final class CubeAggregator implements Layers<StateRun> {
    private static final int MIN_ARRANGED_GROUP_COUNT = 512;
    private static final int PARTITION_ROW_COUNT = 24_576;
    private static final int MIN_PARTITION_COUNT = 2;
    private static final int MAX_PARTITION_COUNT = 256;

    private final TableDefinition table;
    private final @Nullable Lookup lookup;
    private final @Nullable Lookup rowLookup;
    private final AtomicInteger maxGroupCount = new AtomicInteger();
    private final CubeDefinition definition;
    private final NodeSizeLimits sizeLimits;

    private final PartialAggregator aggregator;
    private final SelectionReader rowReader;
    private final List<DataType> stateTypes;
    private final SelectionReader stateReader;

    /** @param plan that of a typical query */
    CubeAggregator(TableDefinition table, CubePlan plan) {
        lookup = plan.lookup();
        rowLookup = plan.getRowLookup();
        sizeLimits = new NodeSizeLimits(lookup != null);
        this.table = table;
        definition = plan.cube();

        aggregator =
                new PartialAggregator(definition.dimensions(), definition.aggregates(), definition.createContext());
        rowReader = new SelectionReader(
                definition.columns(),
                definition.columns().stream().map(table::getColumnType).toList(),
                definition.filter(),
                definition.createContext());
        stateTypes = aggregator.createTable().getStateTypes();
        stateReader = new SelectionReader(
                IntStream.range(0, stateTypes.size()).boxed().toList(),
                stateTypes,
                Expressions.TRUE,
                definition.createContext());
    }

    CubeDefinition getDefinition() {
        return definition;
    }

    NodeSizeLimits getSizeLimits() {
        return sizeLimits;
    }

    SelectionReader getStateReader() {
        return stateReader;
    }

    /** Runs a step for each index below a count, and waits for all. */
    @FunctionalInterface
    interface StepRunner {
        StepRunner SEQUENTIAL = (count, step) -> {
            for (int index = 0; index < count; index++) {
                step.accept(index);
            }
        };

        void runSteps(int count, IntConsumer step);
    }

    StateRun mergeBatches(List<TaggedBatch> batches, StepRunner runner) {
        if (batches.size() == 1) {
            return new StateRun(
                    List.of(StateRun.packStates(arrangeStates(batches.getFirst().decodeRows()))), -1);
        }
        RowSelection[] states = new RowSelection[batches.size()];
        runner.runSteps(
                states.length,
                index -> states[index] = StateRun.packStates(batches.get(index).decodeRows()));
        return mergeRows(List.of(states), List.of(), runner);
    }

    @Override
    public StateRun mergeLayers(List<StateRun> runs, List<RowSelection> changes) {
        List<RowSelection> states = new ArrayList<>();
        runs.forEach(run -> run.selectStates(null, states));
        return mergeRows(states, changes, StepRunner.SEQUENTIAL);
    }

    @Override
    public long getSizeInBytes(StateRun run) {
        return run.getSizeInBytes();
    }

    @Override
    public boolean isEmpty(StateRun run) {
        return run.getRowCount() == 0;
    }

    /** Many groups are merged one partition at a time, in tables that fit the processor's cache. */
    private StateRun mergeRows(List<RowSelection> states, List<RowSelection> changes, StepRunner runner) {
        long expectedCount =
                RowSelection.countRows(states) + Math.min(maxGroupCount.get(), RowSelection.countRows(changes));
        int partitionCount =
                (int) Math.min(MAX_PARTITION_COUNT, Long.highestOneBit(expectedCount / PARTITION_ROW_COUNT));
        StateRun run;
        if (lookup == null || rowLookup == null || partitionCount < MIN_PARTITION_COUNT) {
            RowSelection[] whole = new RowSelection[1];
            runner.runSteps(1, _ -> whole[0] = mergePartition(aggregator.createTable(), states, changes));
            run = new StateRun(List.of(whole), -1);
        } else {
            List<List<RowSelection>> stateParts = RowSelection.partitionRows(states, lookup.column(), partitionCount);
            List<List<RowSelection>> changeParts =
                    RowSelection.partitionRows(changes, rowLookup.column(), partitionCount);
            RowSelection[] partitions = new RowSelection[partitionCount];
            runner.runSteps(partitionCount, index -> {
                GroupTable groups = aggregator.createTable();
                groups.setExpectedGroupCount((int) Math.min(
                        2 * PARTITION_ROW_COUNT,
                        RowSelection.countRows(stateParts.get(index))
                                + RowSelection.countRows(changeParts.get(index))));
                partitions[index] = mergePartition(groups, stateParts.get(index), changeParts.get(index));
            });
            run = new StateRun(List.of(partitions), lookup.column());
        }
        maxGroupCount.accumulateAndGet(run.getRowCount(), Math::max);
        return run;
    }

    private RowSelection mergePartition(GroupTable groups, List<RowSelection> states, List<RowSelection> changes) {
        return StateRun.packStates(arrangeStates(computeStates(groups, states, changes)));
    }

    /** Returns the sum of {@code states} and {@code changes}, with one row for each group. */
    Batch computeStates(List<RowSelection> states, List<RowSelection> changes) {
        return computeStates(aggregator.createTable(), states, changes);
    }

    private Batch computeStates(GroupTable groups, List<RowSelection> states, List<RowSelection> changes) {
        stateReader.readBatches(states, batch -> {
            groups.mergeStates(batch);
            NodeSizeLimits.checkTable(groups);
        });
        boolean hasRows = addRows(groups, changes, TimeRows.Sign.ADDED) || !states.isEmpty();
        if (!table.isKeyed()) {
            // Without dimensions there is always one group, which must not stand for rows that do not exist.
            return hasRows ? groups.getStates() : groups.getStates().slice(0, 0);
        }
        GroupTable removed = aggregator.createTable();
        if (addRows(removed, changes, TimeRows.Sign.REMOVED)) {
            groups.subtractStates(removed.getStates());
        }
        return dropZeroStates(groups.getStates());
    }

    /** Stores a large run so that a lookup reads adjacent rows, and compares each distinct text once. */
    private Batch arrangeStates(Batch states) {
        if (definition.dimensions().size() < 2 || states.rowCount() < MIN_ARRANGED_GROUP_COUNT) {
            return states;
        }
        List<Vector> columns = new ArrayList<>(states.columns());
        for (int column = 0; column < definition.dimensions().size(); column++) {
            if (columns.get(column) instanceof BytesVector text) {
                VectorBuilder builder = VectorBuilder.createWithDictionary(stateTypes.get(column), text.size());
                builder.appendAll(text);
                columns.set(column, builder.build());
            }
        }
        Batch encoded = new Batch(columns, states.rowCount());
        return lookup == null ? encoded : HashIndex.clusterRows(encoded, lookup.column());
    }

    /** Returns whether any row passed the filter. */
    private boolean addRows(GroupTable groups, List<RowSelection> selections, TimeRows.Sign sign) {
        boolean[] hasRows = {false};
        rowReader.readBatches(
                table.isKeyed()
                        ? selections.stream()
                                .filter(selection -> selection.sign() == sign)
                                .toList()
                        : selections,
                rows -> {
                    aggregator.addRows(groups, rows);
                    NodeSizeLimits.checkTable(groups);
                    hasRows[0] = true;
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
