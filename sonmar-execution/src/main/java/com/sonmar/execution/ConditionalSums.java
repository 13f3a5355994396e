package com.sonmar.execution;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.resolve.FunctionResolver;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Splits {@code sum(CASE WHEN c THEN amount ELSE 0 END)} into one sum for each result. The results differ in display
 * scale, so the CASE is boxed, whereas each part sums 64-bit integers; adding the parts gives PostgreSQL's scale too.
 */
final class ConditionalSums {
    private final PipelineRelation input;
    private final List<AggregateCall> parts = new ArrayList<>();
    private final List<Integer> partCounts = new ArrayList<>();

    ConditionalSums(PipelineRelation relation, List<AggregateCall> calls, EvaluationContext context) {
        Pipeline branch = relation.branches().getFirst();
        List<Expression> outputs = new ArrayList<>(branch.outputs());
        for (AggregateCall call : calls) {
            boolean isCandidate = relation.branches().size() == 1
                    && AggregateFunction.forCall(call) == AggregateFunction.SUM
                    && call.arguments().getFirst().type().equals(DataType.NUMERIC);
            List<Expression> arguments = isCandidate
                            && branch.bindExpression(call.arguments().getFirst(), context)
                                    instanceof Expression.Case choice
                    ? splitCase(choice)
                    : List.of();
            for (Expression argument : arguments) {
                parts.add(new AggregateCall(
                        call.function(),
                        List.of(new Expression.ColumnReference(outputs.size(), argument.type())),
                        false,
                        call.filter(),
                        call.type()));
                outputs.add(argument);
            }
            if (arguments.isEmpty()) {
                parts.add(call);
            }
            partCounts.add(Math.max(1, arguments.size()));
        }
        input = outputs.size() == branch.outputs().size() ? relation : PipelineRelation.of(branch.withOutputs(outputs));
    }

    /** Returns the relation with the arguments of the parts as further columns. */
    PipelineRelation getInput() {
        return input;
    }

    List<AggregateCall> getParts() {
        return parts;
    }

    /** Turns the keys and the results of the parts into the keys and the results of the calls. */
    List<Expression> combineResults(List<Expression> results) {
        int column = results.size() - parts.size();
        List<Expression> columns = new ArrayList<>(results.subList(0, column));
        for (int partCount : partCounts) {
            columns.add(partCount == 1 ? results.get(column) : addSums(results.subList(column, column + partCount)));
            column += partCount;
        }
        return columns;
    }

    /** Adds the sums that are not NULL. A zero without a fraction leaves the display scale unchanged. */
    private static Expression addSums(List<Expression> sums) {
        Expression zero = new Expression.Constant(new Value(DataType.NUMERIC, BigDecimal.ZERO));
        Expression total = sums.stream()
                .<Expression>map(sum -> new Expression.Coalesce(List.of(sum, zero)))
                .reduce((left, right) -> FunctionResolver.createCall("+", List.of(left, right)))
                .orElseThrow();
        return new Expression.Case(
                List.of(new Expression.IsNull(new Expression.Coalesce(sums))),
                List.of(new Expression.Constant(Value.ofNull(DataType.NUMERIC))),
                total);
    }

    /** Returns, for each result that is not NULL, the CASE with only that result; nothing if one of them is boxed. */
    private static List<Expression> splitCase(Expression.Case choice) {
        List<Expression> results = Lists.concatenate(choice.results(), List.of(choice.otherwise()));
        List<Expression> arguments = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            Expression result = narrowResult(results.get(index));
            if (result.type().getRepresentation() == Representation.LONG) {
                List<Expression> single = new ArrayList<>(
                        Collections.nCopies(results.size(), new Expression.Constant(Value.ofNull(result.type()))));
                single.set(index, result);
                arguments.add(new Expression.Case(
                        choice.conditions(), List.copyOf(single.subList(0, single.size() - 1)), single.getLast()));
            } else if (!result.equals(new Expression.Constant(Value.ofNull(DataType.NUMERIC)))) {
                return List.of();
            }
        }
        return arguments;
    }

    private static Expression narrowResult(Expression result) {
        if (result instanceof Expression.Constant(Value value)
                && value.object() instanceof BigDecimal number
                && number.scale() >= 0
                && Math.max(number.precision(), number.scale()) <= DataType.MAX_LONG_PRECISION) {
            return new Expression.Constant(new Value(
                    DataType.ofNumeric(DataType.MAX_LONG_PRECISION, number.scale()),
                    number.unscaledValue().longValueExact()));
        }
        return result instanceof Expression.Cast cast
                        && cast.type().equals(DataType.NUMERIC)
                        && cast.operand().type().scale() >= 0
                ? cast.operand()
                : result;
    }
}
