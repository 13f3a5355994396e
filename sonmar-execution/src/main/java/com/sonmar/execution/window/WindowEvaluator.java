package com.sonmar.execution.window;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.CollectingAggregate;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.execution.sort.SortedGroups;
import com.sonmar.execution.window.Frames.Ranges;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Computes the calls of one window over whole partitions. */
public final class WindowEvaluator {
    private static final int NO_ROW = -1;
    private static final int SPLIT_PART_COUNT = 8;
    /** The indexes of partitions, peer groups and frames. */
    private static final long INDEX_BYTES_PER_ROW = 64;

    private final Batch rows;
    private final EvaluationContext context;

    private final Partitions partitions;
    private final Frames frames;
    private final MemoryBudget budget;

    private WindowEvaluator(PlanNode.Window window, Batch rows, EvaluationContext context, MemoryBudget budget) {
        this.rows = rows;
        this.budget = budget;
        this.context = context;

        partitions = new Partitions(rows, window);
        frames = new Frames(rows, partitions, window, context);
    }

    /** Like {@link #appendResults}, but holds only the partitions of about one batch in memory. */
    public static void evaluateStream(
            PlanNode.Window window,
            BatchStream sortedRows,
            EvaluationContext context,
            MemoryBudget budget,
            Consumer<Batch> output) {
        List<SortKey> partitionKeys =
                window.getSortKeys().subList(0, window.partitionColumns().size());
        SortedGroups groups = new SortedGroups(window.input().getOutputTypes(), partitionKeys, budget);
        groups.readGroups(
                sortedRows,
                partitions -> evaluatePartitions(
                        partitions, groups, rows -> appendResults(window, rows, context, budget), output));
    }

    /** Evaluates fewer partitions at a time for as long as their computed arguments are too long. */
    private static void evaluatePartitions(
            Batch rows, SortedGroups groups, UnaryOperator<Batch> evaluator, Consumer<Batch> output) {
        Batch results;
        try {
            results = evaluator.apply(rows);
        } catch (VectorTooLargeException e) {
            int[] starts = groups.findStarts(rows);
            if (starts.length <= 1) {
                throw e;
            }
            int step = Math.ceilDiv(starts.length, SPLIT_PART_COUNT);
            for (int index = 0; index < starts.length; index += step) {
                int end = index + step < starts.length ? starts[index + step] : rows.rowCount();
                evaluatePartitions(rows.slice(starts[index], end), groups, evaluator, output);
            }
            return;
        }
        Batches.splitRows(results).forEach(output);
    }

    /** Estimates the memory of {@link #evaluateStream} for small partitions, of which it holds up to two batches. */
    public static long estimateStreamBytes(PlanNode.Window window, long rowCount, long rowBytes) {
        return Math.min(rowCount, 2L * Batch.TARGET_ROW_COUNT)
                * (rowBytes + INDEX_BYTES_PER_ROW * (1L + window.calls().size()));
    }

    /** Appends the result of each call to {@code rows}, which are sorted by {@link PlanNode.Window#getSortKeys}. */
    public static Batch appendResults(
            PlanNode.Window window, Batch rows, EvaluationContext context, MemoryBudget budget) {
        try (MemoryBudget.Reservation memory = budget.createReservation()) {
            memory.resize(INDEX_BYTES_PER_ROW * rows.rowCount());
            WindowEvaluator evaluator = new WindowEvaluator(window, rows, context, budget);
            List<Vector> columns = new ArrayList<>(rows.columns());
            for (WindowCall call : window.calls()) {
                Cancellation.checkInterrupted();
                try (MemoryBudget.Reservation callMemory = budget.createReservation();
                        MemoryBudget.Reservation argumentMemory = budget.createReservation()) {
                    columns.add(evaluator.evaluateCall(call, callMemory, argumentMemory));
                }
                memory.grow(columns.getLast().getSizeInBytes());
            }
            return new Batch(columns, rows.rowCount());
        }
    }

    private Vector evaluateCall(
            WindowCall call, MemoryBudget.Reservation memory, MemoryBudget.Reservation argumentMemory) {
        AggregateCall function = call.function();
        UnaryOperator<Batch> toArguments = input -> evaluateArguments(function, input, argumentMemory);
        return switch (function.function()) {
            case "row_number" -> mapToLongs(row -> row - partitions.getStart(row) + 1);
            case "rank" -> mapToLongs(row -> countRowsBefore(row, 0) + 1);
            case "dense_rank" -> mapToLongs(row -> partitions.getGroupIndex(row) + 1);
            case "percent_rank" ->
                mapToDoubles(row -> countRowsBefore(row, 0) / Math.max(1.0, getPartitionSize(row) - 1));
            case "cume_dist" -> mapToDoubles(row -> countRowsBefore(row, 1) / (double) getPartitionSize(row));
            case "ntile" -> computeTiles(toArguments.apply(rows).getColumn(0));
            case "lag" -> shiftValues(function, toArguments.apply(rows), -1, memory);
            case "lead" -> shiftValues(function, toArguments.apply(rows), 1, memory);
            case "first_value", "last_value", "nth_value" ->
                selectFrameValues(function, toArguments.apply(rows), frames.computeFrames(call), memory);
            default ->
                CollectingAggregate.find(function.function()) instanceof CollectingAggregate aggregate
                        ? collectFrames(aggregate, function, toArguments, frames.computeFrames(call), memory)
                        : new FrameAggregator(function, rows, context, memory)
                                .aggregateFrames(
                                        frames.computeFrames(call),
                                        budget,
                                        stateBytes -> checkGrowth(function, stateBytes));
        };
    }

    /** The tile count is read from the first row of each partition. The first tiles take the remainder. */
    private Vector computeTiles(Vector tileCounts) {
        VectorBuilder tiles = new VectorBuilder(DataType.INTEGER, rows.rowCount());
        for (int row = 0; row < rows.rowCount(); row++) {
            if (!(tileCounts.getObject(partitions.getStart(row)) instanceof Long tileCount)) {
                tiles.appendNull();
                continue;
            }
            if (tileCount <= 0) {
                throw SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION.toException(
                        "argument of ntile must be greater than zero, but is %d", tileCount);
            }
            long size = getPartitionSize(row) / tileCount;
            long largeTileCount = getPartitionSize(row) % tileCount;
            long index = row - partitions.getStart(row);
            tiles.appendLong(
                    1 + (index < largeTileCount * (size + 1) ? index / (size + 1) : (index - largeTileCount) / size));
        }
        return tiles.build();
    }

    /** The arguments are the value, the distance and the default. */
    private Vector shiftValues(
            AggregateCall function, Batch arguments, int direction, MemoryBudget.Reservation memory) {
        LongVector distances = (LongVector) arguments.getColumn(1);
        VectorBuilder values = VectorBuilder.createChecked(function.type(), rows.rowCount(), memory::resize);
        for (int row = 0; row < rows.rowCount(); row++) {
            long source = row + direction * distances.values()[row];
            if (distances.isNull(row)) {
                values.appendNull();
            } else if (source >= partitions.getStart(row) && source < partitions.getEnd(row)) {
                values.appendRow(arguments.getColumn(0), (int) source);
            } else {
                values.appendRow(arguments.getColumn(2), row);
            }
        }
        return values.build();
    }

    private Vector selectFrameValues(
            AggregateCall function, Batch arguments, List<Ranges> parts, MemoryBudget.Reservation memory) {
        boolean selectsLast = function.function().equals("last_value");
        VectorBuilder values = VectorBuilder.createChecked(function.type(), rows.rowCount(), memory::resize);
        for (int row = 0; row < rows.rowCount(); row++) {
            Object argument =
                    arguments.columns().size() > 1 ? arguments.getColumn(1).getObject(row) : Long.valueOf(1);
            int source = argument instanceof Long position
                    ? findFrameRow(parts, row, selectsLast ? Math.max(1, countFrameRows(parts, row)) : position)
                    : NO_ROW;
            if (source == NO_ROW) {
                values.appendNull();
            } else {
                values.appendRow(arguments.getColumn(0), source);
            }
        }
        return values.build();
    }

    private Vector collectFrames(
            CollectingAggregate aggregate,
            AggregateCall function,
            UnaryOperator<Batch> toArguments,
            List<Ranges> parts,
            MemoryBudget.Reservation memory) {
        Expression filter = Objects.requireNonNullElse(function.filter(), Expressions.TRUE);
        int[] selected = new int[rows.rowCount()];
        int selectedCount =
                ExpressionCompiler.compileFilter(filter, context).selectRows(rows, null, rows.rowCount(), selected);
        Batch arguments = toArguments.apply(rows.select(selected, selectedCount));
        IntUnaryOperator toSelectedRow = row -> {
            int index = Arrays.binarySearch(selected, 0, selectedCount, row);
            return index < 0 ? -index - 1 : index;
        };
        VectorBuilder results = new VectorBuilder(function.type(), rows.rowCount());
        Object result = null;
        for (int row = 0; row < rows.rowCount(); row++) {
            int current = row;
            if (row == 0 || !FrameAggregator.isSameAsPrevious(parts, row)) {
                Cancellation.checkInterrupted();
                int[] frameRows = parts.stream()
                        .flatMapToInt(part -> IntStream.range(
                                toSelectedRow.applyAsInt(part.starts()[current]),
                                toSelectedRow.applyAsInt(part.ends()[current])))
                        .toArray();
                long previousBytes = memory.getSizeInBytes();
                result = aggregate.computeResult(arguments, frameRows, memory);
                if (result instanceof ByteString) {
                    // Each row that copies the text reserves it below.
                    memory.resize(previousBytes);
                }
            }
            memory.grow(result instanceof ByteString text ? 2L * text.bytes().length : 0);
            results.appendObject(result);
        }
        return results.build();
    }

    /** Returns the row at {@code position}, from 1, of the frame of {@code row}. */
    private static int findFrameRow(List<Ranges> parts, int row, long position) {
        if (position <= 0) {
            throw SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION.toException(
                    "argument of nth_value must be greater than zero, but is %d", position);
        }
        long remaining = position - 1;
        for (Ranges part : parts) {
            int length = Math.max(0, part.ends()[row] - part.starts()[row]);
            if (remaining < length) {
                return part.starts()[row] + (int) remaining;
            }
            remaining -= length;
        }
        return NO_ROW;
    }

    private static int countFrameRows(List<Ranges> parts, int row) {
        return parts.stream()
                .mapToInt(part -> Math.max(0, part.ends()[row] - part.starts()[row]))
                .sum();
    }

    private int countRowsBefore(int row, int groupDistance) {
        return partitions.getGroupStart(row, groupDistance) - partitions.getStart(row);
    }

    private int getPartitionSize(int row) {
        return partitions.getEnd(row) - partitions.getStart(row);
    }

    private Batch evaluateArguments(AggregateCall function, Batch input, MemoryBudget.Reservation memory) {
        Projection projection = new Projection(function.arguments(), context);
        if (!canOutgrowRows(function)) {
            return projection.evaluate(input);
        }
        List<Batch> slices = new ArrayList<>();
        projection.evaluate(input, slice -> {
            long sizeInBytes = memory.getSizeInBytes() + Batches.getFlatSizeInBytes(slice);
            checkGrowth(function, sizeInBytes);
            memory.resize(sizeInBytes);
            slices.add(slice);
        });
        return Batch.concatenate(ColumnMapping.getTypes(function.arguments()), slices);
    }

    /** Throws {@link VectorTooLargeException} if fewer partitions should be evaluated at a time. Only the budget limits a single one. */
    private void checkGrowth(AggregateCall function, long computedBytes) {
        long growthBytes = computedBytes - Projection.getMaxGrowthBytes(budget);
        if (growthBytes > 0
                && canOutgrowRows(function)
                && rows.rowCount() > 1
                && partitions.getEnd(0) < rows.rowCount()
                && growthBytes > rows.getSizeInBytes()) {
            throw new VectorTooLargeException();
        }
    }

    private static boolean canOutgrowRows(AggregateCall function) {
        return function.arguments().stream().anyMatch(Projection::canOutgrowInput);
    }

    private Vector mapToLongs(IntToLongFunction function) {
        return LongVector.of(
                IntStream.range(0, rows.rowCount()).mapToLong(function).toArray());
    }

    private Vector mapToDoubles(IntToDoubleFunction function) {
        return new DoubleVector(
                IntStream.range(0, rows.rowCount()).mapToDouble(function).toArray(), null, rows.rowCount());
    }
}
