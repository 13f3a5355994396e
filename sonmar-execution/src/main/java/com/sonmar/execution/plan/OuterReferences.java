package com.sonmar.execution.plan;

import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The parameters by which a subquery reads the row of an enclosing query. Their indexes are negative. */
public final class OuterReferences {
    private OuterReferences() {}

    /** {@code number} counts the outer references of a statement from 0. */
    public static Expression.Parameter create(int number, DataType type) {
        return new Expression.Parameter(-1 - number, type);
    }

    public static boolean isOuterReference(Expression expression) {
        return expression instanceof Expression.Parameter parameter && parameter.index() < 0;
    }

    /** Returns the outer references that occur in {@code plan}. */
    public static Set<Expression> findAll(PlanNode plan) {
        Set<Expression> references = new HashSet<>();
        Plans.rewriteExpressions(
                plan,
                expression -> Expressions.rewrite(expression, node -> {
                    if (isOuterReference(node)) {
                        references.add(node);
                    }
                    return node;
                }));
        return references;
    }

    /** Returns whether {@code plan} reads the parameter of one of {@code bindings}. */
    public static boolean readsAny(PlanNode plan, List<PlanNode.Binding> bindings) {
        return !bindings.isEmpty()
                && bindings.stream().map(PlanNode.Binding::parameter).anyMatch(findAll(plan)::contains);
    }

    /** Replaces the parameter of each binding by its value. */
    public static Expression substituteValues(Expression expression, List<PlanNode.Binding> bindings) {
        return Expressions.rewrite(
                expression,
                node -> isOuterReference(node)
                        ? bindings.stream()
                                .filter(binding -> binding.parameter().equals(node))
                                .map(PlanNode.Binding::value)
                                .findFirst()
                                .orElse(node)
                        : node);
    }
}
