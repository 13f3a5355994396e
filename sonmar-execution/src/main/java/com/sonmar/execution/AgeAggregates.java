package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.time.DateField;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a moving time out of the aggregates of {@code now() - t} or of its epoch, where that is exact. The least age is that of
 * {@code max(t)}, and the sum of the epochs is {@code count(t)} times the current epoch, less the sum of those of {@code t}.
 */
final class AgeAggregates {
    private static final String EPOCH = DateField.EPOCH.getExtractFunction();

    private final int keyCount;
    private final MovingTimes times;
    private final List<AggregateCall> calls = new ArrayList<>();

    /** A difference of two times, of which {@code time} is the one that is not a moving constant. */
    private record Age(List<Expression> operands, Expression time) {}

    private AgeAggregates(int keyCount, MovingTimes times) {
        this.keyCount = keyCount;
        this.times = times;
    }

    /** Returns an equivalent of {@code node}, or null if it has no such aggregate. */
    static @Nullable PlanNode rewriteAggregate(PlanNode.Aggregate node, EvaluationContext context) {
        AgeAggregates ages = new AgeAggregates(node.groupKeys().size(), new MovingTimes(context.nowMicros(), -1));
        if (node.aggregates().stream().allMatch(call -> ages.findAge(call) == null)) {
            return null;
        }
        List<Expression> outputs = new ArrayList<>(Plans.getColumns(node).subList(0, ages.keyCount));
        node.aggregates().forEach(call -> outputs.add(ages.rewriteCall(call)));
        return new PlanNode.Project(new PlanNode.Aggregate(node.input(), node.groupKeys(), ages.calls), outputs);
    }

    private Expression rewriteCall(AggregateCall call) {
        if (!(findAge(call) instanceof Age age)) {
            return addCall(call);
        }
        AggregateFunction function = AggregateFunction.forCall(call);
        if (isExtremum(function)) {
            boolean isMaximum = (function == AggregateFunction.MAX) == age.time.equals(age.operands.getFirst());
            Expression extremum =
                    addCall(isMaximum ? AggregateFunction.MAX : AggregateFunction.MIN, age.time, call, age.time.type());
            return Expressions.rewrite(call.arguments().getFirst(), node -> node.equals(age.time) ? extremum : node);
        }
        Expression count =
                Expressions.cast(addCall(AggregateFunction.COUNT, age.time, call, DataType.BIGINT), DataType.NUMERIC);
        Expression sum = FunctionResolver.createCall(
                "-",
                Transforms.mapList(
                        age.operands,
                        operand -> operand.equals(age.time)
                                ? addCall(AggregateFunction.SUM, extractEpoch(operand), call, DataType.NUMERIC)
                                : FunctionResolver.createCall(
                                        "*",
                                        List.of(count, Expressions.cast(extractEpoch(operand), DataType.NUMERIC)))));
        return function == AggregateFunction.SUM ? sum : FunctionResolver.createCall("/", List.of(sum, count));
    }

    /** A sum of intervals keeps its days apart from its hours, so it is not linear in the times. */
    private @Nullable Age findAge(AggregateCall call) {
        AggregateFunction function = AggregateFunction.forCall(call);
        if (call.distinct()
                || !(isExtremum(function) || function == AggregateFunction.SUM || function == AggregateFunction.AVG)) {
            return null;
        }
        Expression argument =
                AggregateExecutor.narrowBoundArgument(call).arguments().getFirst();
        if (argument instanceof Expression.Call epoch && epoch.function().equals(EPOCH)) {
            return matchAge(epoch.arguments().getFirst());
        }
        return isExtremum(function) ? matchAge(argument) : null;
    }

    private @Nullable Age matchAge(Expression expression) {
        return expression instanceof Expression.Call(String symbol, List<Expression> operands, DataType _)
                        && symbol.equals("-")
                        && operands.stream().allMatch(operand -> TimeGranules.isTimestamp(operand.type()))
                        && operands.stream()
                                .anyMatch(operand -> operand instanceof Expression.Constant && times.isMoving(operand))
                        && Iterables.find(operands, operand -> !times.isMoving(operand), null)
                                instanceof Expression time
                ? new Age(operands, time)
                : null;
    }

    private Expression addCall(AggregateFunction function, Expression argument, AggregateCall original, DataType type) {
        return addCall(new AggregateCall(function.getId(), List.of(argument), false, original.filter(), type));
    }

    private Expression addCall(AggregateCall call) {
        return new Expression.ColumnReference(keyCount + Lists.addIfAbsent(calls, call), call.type());
    }

    private static boolean isExtremum(AggregateFunction function) {
        return function == AggregateFunction.MIN || function == AggregateFunction.MAX;
    }

    private static Expression extractEpoch(Expression time) {
        return FunctionResolver.resolveExtract("epoch", time.type()).createCall(List.of(time));
    }
}
