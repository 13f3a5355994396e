package com.sonmar.sql.algebra;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.PredicatePushdown;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Places the barriers that keep a query's expressions from the rows that a plan removes. */
final class Barriers {
    private Barriers() {}

    /** Only barriers directly above scans leave a panel incremental, so they are used if they hide all that {@code plan} does. */
    static PlanNode protectRows(PlanNode plan) {
        if (removesRowsOnlyAtScans(plan)) {
            return protectScans(plan);
        }
        PlanNode pushed = isFilteredUnion(plan) ? PredicatePushdown.pushPredicates(plan) : plan;
        return removesRowsOnlyAtScans(pushed) ? protectScans(pushed) : new PlanNode.Barrier(plan, List.of());
    }

    /** Returns whether {@code plan} only filters, computes and concatenates scans, with expressions that may move before the plan is complete. */
    private static boolean isFilteredUnion(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan _ -> true;
            case PlanNode.Filter _, PlanNode.Project _, PlanNode.UnionAll _, PlanNode.Barrier _ ->
                Plans.getExpressions(plan).stream()
                                .noneMatch(expression -> Expressions.anyMatch(expression, Barriers::isImmovable))
                        && Plans.getInputs(plan).stream().allMatch(Barriers::isFilteredUnion);
            default -> false;
        };
    }

    private static boolean isImmovable(Expression node) {
        return node instanceof Expression.Volatile
                || DeniedColumns.isMarker(node)
                || FunctionResolver.isVolatileCall(node);
    }

    /** An operator that is not listed here counts as one that removes rows. */
    private static boolean removesRowsOnlyAtScans(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Project _,
                    PlanNode.Sort _,
                    PlanNode.Aggregate _,
                    PlanNode.Window _,
                    PlanNode.UnionAll _,
                    PlanNode.Values _ -> Plans.getInputs(plan).stream().allMatch(Barriers::removesRowsOnlyAtScans);
            default -> plan instanceof PlanNode.Barrier || PlanNode.Barrier.isFilteredScan(plan);
        };
    }

    private static PlanNode protectScans(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Barrier _ -> plan;
            case PlanNode.Filter _ -> new PlanNode.Barrier(plan, createIdentity(plan));
            default -> Plans.rewriteInputs(plan, Barriers::protectScans);
        };
    }

    /** Returns a digest of the expressions above the scan, in which {@code now()} is still a call, and then their parameters. */
    private static List<Expression> createIdentity(PlanNode filteredScan) {
        Hasher hasher = Hashing.sha256().newHasher();
        Set<Expression> parameters = new LinkedHashSet<>();
        for (PlanNode node = filteredScan;
                !(node instanceof PlanNode.Scan);
                node = Plans.getInputs(node).getFirst()) {
            for (Expression expression : Plans.getExpressions(node)) {
                hasher.putBytes(WireCodec.encode(expression, Expression.class));
                addParameters(expression, parameters);
            }
        }
        List<Expression> identity = new ArrayList<>(parameters);
        identity.addFirst(new Expression.Constant(Value.ofText(hasher.hash().toString())));
        return identity;
    }

    private static void addParameters(Expression expression, Set<Expression> parameters) {
        if (expression instanceof Expression.Parameter) {
            parameters.add(expression);
        }
        Expressions.getChildren(expression).forEach(child -> addParameters(child, parameters));
    }
}
