package com.sonmar.sql.algebra;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.FoldingLimit;
import com.sonmar.functions.evaluate.RangeFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.LogicalOperator;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives one spelling to equal constants, and to the conditions that admit the same values of a column. The result is only for {@link PlanSignatures}. */
public final class ValueNormalizer {
    /** 2001-08-17 13:47:23.456789 UTC, at which no two units of {@code date_trunc} agree. */
    private static final EvaluationContext CONTEXT = new EvaluationContext(998_056_043_456_789L, "UTC", "");

    private static final ImmutableRangeSet<Long> ALL_VALUES = createRange(Long.MIN_VALUE, Long.MAX_VALUE);

    /** The values that each result of {@link #createMembership} admits. */
    private final Map<Expression, ImmutableRangeSet<Long>> valuesByMembership = new HashMap<>();

    private ValueNormalizer() {}

    public static PlanNode normalizePlan(PlanNode plan) {
        ValueNormalizer normalizer = new ValueNormalizer();
        FoldingLimit limit = new FoldingLimit();
        return Plans.rewriteExpressions(
                plan,
                expression -> Expressions.rewrite(
                        ConstantFolder.foldDeferringErrors(expression, CONTEXT, limit), normalizer::normalizeNode));
    }

    private Expression normalizeNode(Expression node) {
        List<Expression> operands = Expressions.getChildren(node);
        if (RangeFilter.match(node) instanceof RangeFilter(int _, long first, long last)) {
            return createMembership(
                    operands.getFirst(),
                    first <= last ? createRange(first, last) : ALL_VALUES.difference(createRange(last + 1, first - 1)));
        }
        return switch (node) {
            case Expression.In in ->
                mergeMemberships(
                        LogicalOperator.OR,
                        Plans.rewriteAll(
                                in.candidates(),
                                candidate -> normalizeNode(Expressions.compare("=", in.operand(), candidate))));
            case Expression.Logical logical
            when logical.operator() != LogicalOperator.NOT -> mergeMemberships(logical.operator(), operands);
            case Expression.Logical _
            when valuesByMembership.get(operands.getFirst()) instanceof ImmutableRangeSet<Long> values ->
                createMembership(
                        Expressions.getChildren(operands.getFirst()).getFirst(), ALL_VALUES.difference(values));
            default -> node;
        };
    }

    private Expression mergeMemberships(LogicalOperator operator, List<Expression> operands) {
        List<Expression> merged = new ArrayList<>();
        Map<Expression, RangeSet<Long>> valuesByColumn = new LinkedHashMap<>();
        boolean isAnd = operator == LogicalOperator.AND;
        for (Expression operand : operands) {
            if (valuesByMembership.get(operand) instanceof ImmutableRangeSet<Long> values) {
                // An intersection is the complement of the union of the complements.
                valuesByColumn
                        .computeIfAbsent(Expressions.getChildren(operand).getFirst(), _ -> TreeRangeSet.create())
                        .addAll(isAnd ? ALL_VALUES.difference(values) : values);
            } else {
                merged.add(operand);
            }
        }
        valuesByColumn.forEach((column, values) -> merged.add(
                createMembership(column, isAnd ? ALL_VALUES.difference(values) : ImmutableRangeSet.copyOf(values))));
        return isAnd ? Expressions.and(merged) : Expressions.or(merged);
    }

    private Expression createMembership(Expression column, ImmutableRangeSet<Long> values) {
        Expression membership = new Expression.Call(
                "is among",
                List.of(column, new Expression.Constant(Value.ofText(values.toString()))),
                DataType.BOOLEAN);
        valuesByMembership.put(membership, values);
        return membership;
    }

    private static ImmutableRangeSet<Long> createRange(long first, long last) {
        return ImmutableRangeSet.of(Range.closed(first, last).canonical(DiscreteDomain.longs()));
    }
}
