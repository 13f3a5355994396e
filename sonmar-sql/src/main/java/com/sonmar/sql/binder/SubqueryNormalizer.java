package com.sonmar.sql.binder;

import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Renumbers the outer references and recursive queries that a subquery defines, so that two copies of its text have equal plans. */
final class SubqueryNormalizer {
    private final Map<Expression, Expression> references = new HashMap<>();
    private final Map<Integer, Integer> recursionIds = new HashMap<>();

    private SubqueryNormalizer() {}

    /** The result serves only for comparison. {@code parameters} are the outer references of {@code plan}. */
    static PlanNode normalizePlan(PlanNode plan, List<Expression> parameters) {
        SubqueryNormalizer normalizer = new SubqueryNormalizer();
        parameters.forEach(normalizer::defineReference);
        return normalizer.normalizeNode(plan);
    }

    private PlanNode normalizeNode(PlanNode node) {
        PlanNode renumbered = switch (node) {
            case PlanNode.Apply apply ->
                new PlanNode.Apply(
                        apply.joinType(),
                        apply.input(),
                        apply.subquery(),
                        Transforms.mapList(
                                apply.bindings(),
                                binding -> new PlanNode.Binding(defineReference(binding.parameter()), binding.value())),
                        apply.guard(),
                        apply.condition());
            case PlanNode.Recursion recursion ->
                new PlanNode.Recursion(
                        recursionIds.computeIfAbsent(recursion.id(), _ -> -1 - recursionIds.size()),
                        recursion.seed(),
                        recursion.step(),
                        recursion.distinctKeys());
            case PlanNode.WorkingTable table ->
                new PlanNode.WorkingTable(recursionIds.getOrDefault(table.id(), table.id()), table.types());
            default -> node;
        };
        return Plans.rewriteNode(
                renumbered,
                this::normalizeNode,
                expression -> Expressions.rewrite(
                        expression,
                        part -> OuterReferences.isOuterReference(part) ? references.getOrDefault(part, part) : part));
    }

    /** Returns a substitute that equals no reference to a query further out. */
    private Expression defineReference(Expression parameter) {
        return references.computeIfAbsent(
                parameter, _ -> new Expression.Call("reference " + references.size(), List.of(), parameter.type()));
    }
}
