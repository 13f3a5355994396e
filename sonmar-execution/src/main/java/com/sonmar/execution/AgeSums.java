package com.sonmar.execution;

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
 * Takes a moving time out of {@code sum} and {@code avg} of {@code extract(epoch FROM now() - t)}, which are exact: the sum is
 * {@code count(t)} times the current epoch, less the sum of the epochs of {@code t}.
 */
final class AgeSums {
    private static final String EPOCH = DateField.EPOCH.getExtractFunction();

    private final int keyCount;
    private final MovingTimes times;
    private final List<AggregateCall> calls = new ArrayList<>();

    private AgeSums(int keyCount, MovingTimes times) {
        this.keyCount = keyCount;
        this.times = times;
    }

    /** Returns an equivalent of {@code node}, or null if it has no such aggregate. */
    static @Nullable PlanNode rewriteAggregate(PlanNode.Aggregate node, EvaluationContext context) {
        AgeSums sums = new AgeSums(node.groupKeys().size(), new MovingTimes(context.nowMicros(), -1));
        if (node.aggregates().stream().allMatch(call -> sums.findOperands(call).isEmpty())) {
            return null;
        }
        List<Expression> outputs = new ArrayList<>(Plans.getColumns(node).subList(0, sums.keyCount));
        node.aggregates().forEach(call -> outputs.add(sums.rewriteCall(call)));
        return new PlanNode.Project(new PlanNode.Aggregate(node.input(), node.groupKeys(), sums.calls), outputs);
    }

    private Expression rewriteCall(AggregateCall call) {
        List<Expression> operands = findOperands(call);
        if (operands.isEmpty()) {
            return addCall(call);
        }
        Expression time = times.isMoving(operands.getFirst()) ? operands.getLast() : operands.getFirst();
        Expression count = Expressions.cast(
                addCall(new AggregateCall(
                        AggregateFunction.COUNT.getId(), List.of(time), false, call.filter(), DataType.BIGINT)),
                DataType.NUMERIC);
        Expression sum = FunctionResolver.createCall(
                "-",
                Transforms.mapList(
                        operands,
                        operand -> operand.equals(time)
                                ? addCall(new AggregateCall(
                                        AggregateFunction.SUM.getId(),
                                        List.of(extractEpoch(time)),
                                        false,
                                        call.filter(),
                                        DataType.NUMERIC))
                                : FunctionResolver.createCall(
                                        "*",
                                        List.of(count, Expressions.cast(extractEpoch(operand), DataType.NUMERIC)))));
        return AggregateFunction.forCall(call) == AggregateFunction.SUM
                ? sum
                : FunctionResolver.createCall("/", List.of(sum, count));
    }

    /** Returns the two times of the difference that {@code call} sums, of which one is a moving constant, or else nothing. */
    private List<Expression> findOperands(AggregateCall call) {
        AggregateFunction function = AggregateFunction.forCall(call);
        return (function == AggregateFunction.SUM || function == AggregateFunction.AVG)
                        && !call.distinct()
                        && AggregateExecutor.narrowBoundArgument(call)
                                        .arguments()
                                        .getFirst()
                                instanceof Expression.Call epoch
                        && epoch.function().equals(EPOCH)
                        && epoch.arguments().getFirst()
                                instanceof Expression.Call(String symbol, List<Expression> operands, DataType _)
                        && symbol.equals("-")
                        && operands.stream().allMatch(operand -> TimeGranules.isTimestamp(operand.type()))
                        && operands.stream().filter(times::isMoving).toList() instanceof List<Expression> moving
                        && moving.size() == 1
                        && moving.getFirst() instanceof Expression.Constant
                ? operands
                : List.of();
    }

    private Expression addCall(AggregateCall call) {
        return new Expression.ColumnReference(keyCount + Lists.addIfAbsent(calls, call), call.type());
    }

    private static Expression extractEpoch(Expression time) {
        return FunctionResolver.resolveExtract("epoch", time.type()).createCall(List.of(time));
    }
}
