package com.sonmar.execution.window;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.execution.plan.WindowCall.Bound;
import com.sonmar.execution.plan.WindowCall.BoundKind;
import com.sonmar.execution.plan.WindowCall.Exclusion;
import com.sonmar.execution.plan.WindowCall.Unit;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Computes the frame of every row. */
final class Frames {
    /** For each row, the rows from {@code starts} to {@code ends}, exclusive; empty unless the start is lower. */
    record Ranges(int[] starts, int[] ends) {}

    private final Batch rows;
    private final Partitions partitions;
    private final PlanNode.Window window;
    private final EvaluationContext context;

    Frames(Batch rows, Partitions partitions, PlanNode.Window window, EvaluationContext context) {
        this.rows = rows;
        this.partitions = partitions;
        this.window = window;
        this.context = context;
    }

    /** Returns the disjoint parts of the frames in ascending order. Only an exclusion makes more than one part. */
    List<Ranges> computeFrames(WindowCall call) {
        int[] starts = mapRows(locateBound(call.unit(), call.start(), 0));
        int[] ends = mapRows(locateBound(call.unit(), call.end(), 1));
        if (call.exclusion() == Exclusion.NO_OTHERS) {
            return List.of(new Ranges(starts, ends));
        }
        boolean excludesPeers = call.exclusion() != Exclusion.CURRENT_ROW;
        Ranges before = new Ranges(
                starts, mapRows(row -> Math.min(ends[row], excludesPeers ? partitions.getGroupStart(row, 0) : row)));
        Ranges after = new Ranges(
                mapRows(row -> Math.max(starts[row], excludesPeers ? partitions.getGroupStart(row, 1) : row + 1)),
                ends);
        if (call.exclusion() != Exclusion.TIES) {
            return List.of(before, after);
        }
        return List.of(
                before,
                new Ranges(mapRows(row -> Math.max(starts[row], row)), mapRows(row -> Math.min(ends[row], row + 1))),
                after);
    }

    /** {@code endShift} is 0 for the start of a frame, and 1 for its exclusive end. */
    private IntUnaryOperator locateBound(Unit unit, Bound bound, int endShift) {
        if (bound.kind() == BoundKind.UNBOUNDED_PRECEDING) {
            return partitions::getStart;
        }
        if (bound.kind() == BoundKind.UNBOUNDED_FOLLOWING) {
            return partitions::getEnd;
        }
        Value offset = bound.offset() == null ? Value.ofBigint(0) : evaluateOffset(bound.offset());
        if (unit == Unit.RANGE && bound.offset() != null) {
            return searchKeys(bound, offset, endShift);
        }
        long count = Math.min((Long) Objects.requireNonNull(offset.object()), Integer.MAX_VALUE);
        long distance = (bound.kind() == BoundKind.PRECEDING ? -count : count) + endShift;
        return unit == Unit.ROWS
                ? row -> Math.clamp(row + distance, partitions.getStart(row), partitions.getEnd(row))
                : row -> partitions.getGroupStart(row, distance);
    }

    /** A NULL key has a NULL limit, which compares equal to exactly its peers. */
    private IntUnaryOperator searchKeys(Bound bound, Value offset, int endShift) {
        SortKey order = window.order().getFirst();
        Expression key = Plans.getColumns(window.input()).get(order.column());
        String operator = (bound.kind() == BoundKind.FOLLOWING) == order.descending() ? "-" : "+";
        boolean canOverflow = key.type().kind() == TypeKind.BIGINT
                || (offset.object() instanceof Long distance && distance > Long.MAX_VALUE / 2);
        Expression operand = canOverflow ? Expressions.cast(key, DataType.NUMERIC) : key;
        Expression limit = FunctionResolver.createCall(operator, List.of(operand, new Expression.Constant(offset)));
        Batch operands = new Projection(
                        Expressions.getChildren(FunctionResolver.createCall("<", List.of(key, limit))),
                        bound.timeZone() instanceof String timeZone ? context.withTimeZone(timeZone) : context)
                .evaluate(rows);
        RowComparator comparator = RowComparator.create(
                Batch.of(operands.getColumn(0)), Batch.of(operands.getColumn(1)), List.of(order.withColumn(0)));
        return row -> BinarySearch.findPartitionPoint(
                partitions.getStart(row),
                partitions.getEnd(row),
                other -> comparator.compareRows(other, row) < endShift);
    }

    private Value evaluateOffset(Expression expression) {
        Value offset = ConstantFolder.evaluate(expression, context);
        boolean isNegative = switch (offset.object()) {
            case null -> throw SqlState.NULL_VALUE_NOT_ALLOWED.toException("frame offset must not be null");
            case Interval interval -> interval.compareTo(new Interval(0, 0, 0)) < 0;
            case Object number -> !(((Number) number).doubleValue() >= 0);
        };
        if (isNegative) {
            throw SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE.toException("frame offset must not be negative");
        }
        return offset;
    }

    private int[] mapRows(IntUnaryOperator function) {
        return IntStream.range(0, rows.rowCount()).map(function).toArray();
    }
}
