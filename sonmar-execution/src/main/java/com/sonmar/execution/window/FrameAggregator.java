package com.sonmar.execution.window;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.window.Frames.Ranges;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Aggregates arbitrary frames with the states of GROUP BY. The states form a segment tree, so a frame merges a
 * logarithmic number of them; the tree is built one level at a time, and only that level is held.
 */
final class FrameAggregator {
    private final PartialAggregator aggregator;
    private final MemoryBudget.Reservation memory;
    private final AggregateCall call;
    private final Batch rows;

    FrameAggregator(AggregateCall call, Batch rows, EvaluationContext context, MemoryBudget.Reservation memory) {
        this.call = call;
        this.rows = rows;
        this.memory = memory;
        aggregator = new PartialAggregator(
                List.of(new Expression.ColumnReference(rows.columns().size(), DataType.BIGINT)),
                List.of(call),
                context);
    }

    /** {@code sizeCheck} gets the size of the rows' states as they grow. */
    Vector aggregateFrames(List<Ranges> frames, MemoryBudget budget, LongConsumer sizeCheck) {
        // Consecutive rows with equal frames share one result, whose key is the first of those rows.
        int[] firstRows = IntStream.range(0, rows.rowCount())
                .filter(row -> row == 0 || !isSameAsPrevious(frames, row))
                .toArray();
        List<Ranges> remaining = frames.stream()
                .map(part ->
                        new Ranges(selectElements(part.starts(), firstRows), selectElements(part.ends(), firstRows)))
                .toList();
        GroupTable level = aggregateRows(budget, sizeCheck);
        GroupTable results = aggregator.createTable();
        boolean hasRemainingRows = true;
        while (hasRemainingRows) {
            memory.resize(2 * level.getSizeInBytes() + results.getSizeInBytes());
            Batch states = level.getStates();
            int[] stateRows = indexByKey(states, states.rowCount());
            hasRemainingRows = false;
            for (Ranges part : remaining) {
                hasRemainingRows |= mergeEdges(part, firstRows, states, stateRows, results);
            }
            level = aggregator.createTable();
            if (hasRemainingRows) {
                mergeStates(
                        level,
                        states,
                        stateRows,
                        IntStream.range(0, stateRows.length)
                                .map(node -> node / 2)
                                .toArray(),
                        stateRows.length);
            }
        }
        return expandResults(results.getResults(), firstRows);
    }

    /** Returns the state of each row. */
    private GroupTable aggregateRows(MemoryBudget budget, LongConsumer sizeCheck) {
        GroupTable leaves = aggregator.createTable();
        Batches.splitRows(Batches.appendRowNumbers(rows, 0))
                .forEach(batch -> aggregator.splitRows(batch, leaves::getGroupCount, budget, slice -> {
                    aggregator.addRows(leaves, slice);
                    sizeCheck.accept(leaves.getSizeInBytes());
                    memory.resize(leaves.getSizeInBytes());
                }));
        return leaves;
    }

    /** Merges the nodes at the edges of each range that have no sibling in it, and moves the ranges to the parent level. */
    private static boolean mergeEdges(Ranges part, int[] keys, Batch states, int[] stateRows, GroupTable results) {
        int[] sources = new int[2 * keys.length];
        int[] targets = new int[2 * keys.length];
        int count = 0;
        boolean hasRemainingRows = false;
        for (int frame = 0; frame < keys.length; frame++) {
            int start = part.starts()[frame];
            int end = part.ends()[frame];
            if (start < end && start % 2 == 1) {
                sources[count] = stateRows[start++];
                targets[count++] = keys[frame];
            }
            if (start < end && end % 2 == 1) {
                sources[count] = stateRows[--end];
                targets[count++] = keys[frame];
            }
            part.starts()[frame] = start / 2;
            part.ends()[frame] = end / 2;
            hasRemainingRows |= start < end;
        }
        mergeStates(results, states, sources, targets, count);
        return hasRemainingRows;
    }

    private static void mergeStates(GroupTable table, Batch states, int[] sources, int[] targets, int count) {
        Batch values = Batches.sliceColumns(states, 1, states.columns().size());
        for (int start = 0; start < count; start += Batch.TARGET_ROW_COUNT) {
            Cancellation.checkInterrupted();
            int end = Math.min(count, start + Batch.TARGET_ROW_COUNT);
            Batch keys = Batch.of(LongVector.of(
                    Arrays.stream(targets, start, end).asLongStream().toArray()));
            table.mergeStates(
                    Batches.appendColumns(keys, values.select(Arrays.copyOfRange(sources, start, end), end - start)));
        }
    }

    /** An empty frame has no group in {@code results}. */
    private Vector expandResults(Batch results, int[] firstRows) {
        Vector emptyResult =
                new GroupTable(List.of(), List.of(call)).getResults().getColumn(0);
        int[] resultRows = indexByKey(results, rows.rowCount());
        VectorBuilder output = VectorBuilder.createChecked(call.type(), rows.rowCount(), memory::resize);
        for (int frame = 0; frame < firstRows.length; frame++) {
            int resultRow = resultRows[firstRows[frame]];
            int end = frame + 1 < firstRows.length ? firstRows[frame + 1] : rows.rowCount();
            while (output.size() < end) {
                output.appendRow(resultRow < 0 ? emptyResult : results.getColumn(1), Math.max(resultRow, 0));
            }
        }
        return output.build();
    }

    /** Returns the row of {@code groups} that has each key, or -1. */
    private static int[] indexByKey(Batch groups, int keyCount) {
        int[] index = new int[keyCount];
        Arrays.fill(index, -1);
        long[] keys = ((LongVector) groups.getColumn(0)).values();
        for (int row = 0; row < groups.rowCount(); row++) {
            index[(int) keys[row]] = row;
        }
        return index;
    }

    static boolean isSameAsPrevious(List<Ranges> frames, int row) {
        for (Ranges part : frames) {
            if (part.starts()[row] != part.starts()[row - 1] || part.ends()[row] != part.ends()[row - 1]) {
                return false;
            }
        }
        return true;
    }

    private static int[] selectElements(int[] elements, int[] indexes) {
        return Arrays.stream(indexes).map(index -> elements[index]).toArray();
    }
}
