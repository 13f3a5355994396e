package com.sonmar.execution;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Factors an exact sum over rows in which {@code constantColumns} do not vary: {@code sum(a - c * q)} becomes
 * {@code sum(a) - c * sum(q)}. The value and the display scale are the same, if every sum omits the rows where any term is NULL.
 */
record LinearSum(BitSet constantColumns) {
    private static final Expression ONE = new Expression.Constant(Value.ofBigint(1));

    /** Integer arithmetic can overflow and floating-point arithmetic rounds, so only numeric operators are factored. */
    boolean canFactor(Expression argument) {
        if (argument.type().kind() != TypeKind.NUMERIC) {
            return false;
        }
        if (isTerm(argument) || isCoefficient(argument)) {
            return true;
        }
        List<Expression> operands = Expressions.getChildren(argument);
        boolean isLinear = switch (argument) {
            case Expression.Cast cast -> cast.type().equals(DataType.NUMERIC);
            case Expression.Call call
            when call.function().equals("*") -> operands.stream().anyMatch(this::isCoefficient);
            case Expression.Call call ->
                call.function().equals("+") || call.function().equals("-");
            default -> false;
        };
        return isLinear && operands.stream().allMatch(this::canFactor);
    }

    /** Returns the sum of {@code argument}. {@code termSums} returns the numeric sum of a term, which reads no constant column. */
    Expression factorSum(Expression argument, UnaryOperator<Expression> termSums) {
        if (isTerm(argument)) {
            return termSums.apply(argument);
        }
        if (isCoefficient(argument)) {
            return multiplySum(argument, termSums.apply(ONE));
        }
        List<Expression> operands = Expressions.getChildren(argument);
        if (!(argument instanceof Expression.Call call)) {
            return factorSum(operands.getFirst(), termSums);
        }
        if (call.function().equals("*")) {
            int coefficient = isCoefficient(operands.getFirst()) ? 0 : 1;
            return multiplySum(operands.get(coefficient), factorSum(operands.get(1 - coefficient), termSums));
        }
        return FunctionResolver.createCall(
                call.function(), Transforms.mapList(operands, operand -> factorSum(operand, termSums)));
    }

    List<Expression> listTerms(AggregateCall call) {
        List<Expression> terms = new ArrayList<>();
        factorSum(call.arguments().getFirst(), term -> {
            terms.add(term);
            return Expressions.cast(term, DataType.NUMERIC);
        });
        return terms;
    }

    /** Returns the sum of {@code term} over the rows that contribute to {@code call}. */
    AggregateCall createTermSum(AggregateCall call, Expression term) {
        List<Expression> conditions = new ArrayList<>(List.of(call.getFilter()));
        for (Expression other : Plans.rewriteAll(listTerms(call), LinearSum::removeBoxing)) {
            conditions.add(Expressions.not(new Expression.IsNull(other)));
        }
        return new AggregateCall(
                call.function(), List.of(removeBoxing(term)), false, Expressions.and(conditions), DataType.NUMERIC);
    }

    private static Expression removeBoxing(Expression term) {
        return term instanceof Expression.Cast cast
                        && cast.type().equals(DataType.NUMERIC)
                        && cast.operand().type().getRepresentation() == Representation.LONG
                ? cast.operand()
                : term;
    }

    private static Expression multiplySum(Expression coefficient, Expression sum) {
        return FunctionResolver.createCall("*", List.of(Expressions.cast(coefficient, DataType.NUMERIC), sum));
    }

    private boolean isTerm(Expression expression) {
        return !Expressions.getReferencedColumns(expression).intersects(constantColumns);
    }

    private boolean isCoefficient(Expression expression) {
        return Expressions.getReferencedColumns(expression).stream().allMatch(constantColumns::get);
    }
}
