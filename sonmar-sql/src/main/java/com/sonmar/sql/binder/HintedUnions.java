package com.sonmar.sql.binder;

import com.google.common.base.Suppliers;
import com.google.common.collect.RangeSet;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.algebra.PlanSignatures;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.algebra.ValueNormalizer;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryNode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cut hint of a UNION's first SELECT from covering an operand that repeats it, as a comparison of two cuts would. An
 * operand repeats another if their FROM and WHERE clauses give the same rows, or if their results differ only in constants.
 */
final class HintedUnions {
    private final RangeSet<Integer> impliedHintRanges;
    private final NamedRelations relations;
    private final PlanSignatures signatures = new PlanSignatures();
    private final Map<QueryBody, Operand> operandsBySelect = new IdentityHashMap<>();

    private record Operand(int offset, PlanNode plan, Supplier<List<PlanSignatures.Signature>> signatures) {}

    HintedUnions(RangeSet<Integer> impliedHintRanges, NamedRelations relations) {
        this.impliedHintRanges = impliedHintRanges;
        this.relations = relations;
    }

    /** {@code sourceRows} are those of FROM and WHERE, whose columns {@code scope} names. */
    void addSelect(QueryBody.Select select, Relation sourceRows, Scope scope, BoundQuery result) {
        if (isChecking() && !select.items().isEmpty()) {
            List<Expression> sourceColumns =
                    scope.getVisibleFields().stream().map(Scope.Field::value).toList();
            addOperand(
                    select,
                    getOffset(select.items().getFirst()),
                    result,
                    select.from().isEmpty()
                            ? null
                            : new PlanNode.Project(sourceRows.getUnoptimizedPlan(), sourceColumns));
        }
    }

    void addValues(QueryBody.ValuesList values, BoundQuery result) {
        if (isChecking()) {
            addOperand(values, values.offset(), result, null);
        }
    }

    private static int getOffset(QueryBody.SelectItem item) {
        return item.span() == null ? item.expression().offset() : item.span().start();
    }

    private boolean isChecking() {
        return !impliedHintRanges.isEmpty() && !relations.isInStoredView();
    }

    private void addOperand(QueryBody body, int offset, BoundQuery result, @Nullable PlanNode source) {
        PlanNode plan = new PlanNode.Project(result.input().getUnoptimizedPlan(), result.outputs());
        List<PlanNode> plans = source == null ? List.of(plan) : List.of(source, plan);
        // Without FROM, the rows come from subqueries, which are the only later parts of the text that are already
        // bound.
        List<Operand> subqueries = source != null
                ? List.of()
                : operandsBySelect.values().stream()
                        .filter(other ->
                                other.offset() > offset && Plans.containsNode(other.plan(), HintedUnions::dependsOnCut))
                        .toList();
        operandsBySelect.put(
                body,
                new Operand(
                        offset,
                        plan,
                        Suppliers.memoize(() -> Stream.concat(
                                        plans.stream()
                                                .flatMap(each -> Stream.of(each, ValueNormalizer.normalizePlan(each)))
                                                .map(signatures::computeSignature),
                                        subqueries.stream().flatMap(subquery -> subquery.signatures().get().stream()))
                                .distinct()
                                .toList())));
    }

    /** The operands of {@code operation} must have been bound. */
    void checkOperands(QueryBody.SetOperation operation) {
        if (operandsBySelect.isEmpty()) {
            return;
        }
        List<QueryBody> bodies = flattenOperands(operation).toList();
        Operand first = operandsBySelect.get(bodies.getFirst());
        if (first == null || impliedHintRanges.contains(first.offset())) {
            return;
        }
        for (QueryBody body : bodies) {
            Operand operand = operandsBySelect.get(body);
            if (operand != null
                    && impliedHintRanges.contains(operand.offset())
                    && Plans.containsNode(operand.plan(), HintedUnions::dependsOnCut)
                    && !Collections.disjoint(
                            first.signatures().get(), operand.signatures().get())) {
                throw Environment.createHintScopeError(
                        operand.offset(), "an operand of UNION that repeats the hinted one");
            }
        }
    }

    private static Stream<QueryBody> flattenOperands(QueryBody body) {
        return switch (body) {
            case QueryNode query -> flattenOperands(query.body());
            case QueryBody.SetOperation operation ->
                operation.operands().stream().flatMap(HintedUnions::flattenOperands);
            default -> Stream.of(body);
        };
    }

    /** Only the function of a system table has a qualified name. */
    private static boolean dependsOnCut(PlanNode node) {
        return node instanceof PlanNode.Scan
                || (node instanceof PlanNode.TableFunction function
                        && function.function().contains("."))
                || Plans.getExpressions(node).stream().anyMatch(Environment::dependsOnCut);
    }
}
