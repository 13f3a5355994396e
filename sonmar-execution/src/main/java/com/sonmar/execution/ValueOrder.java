package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.execution.plan.Discriminators;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the ties among table rows by their values, where a view may supply the rows. A view has no row
 * identities, and must return the rows that a scan does.
 */
final class ValueOrder {
    private ValueOrder() {}

    /** Rewrites the windows under a rank limit, the partitioned or ordered ones under an aggregation, the aggregations that list events,
     * and the limits of correlated subqueries, which may become rank limits. */
    static PlanNode breakTies(PlanNode plan) {
        return Plans.containsNode(
                        plan, node -> node instanceof PlanNode.Window || listsEvents(node) || isCorrelated(node))
                ? rewriteNode(plan, false)
                : plan;
    }

    /** Returns the sort that {@code plan} is, or that it projects, if that is a total sort of table rows. */
    static PlanNode.@Nullable Sort findTotalSort(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Project project -> findTotalSort(project.input());
            case PlanNode.Sort sort when isTotal(sort) && isTableRows(sort.input()) -> sort;
            default -> null;
        };
    }

    /** Returns whether {@code plan} only filters, computes and joins the rows of a scan, in no requested order. */
    static boolean isTableRows(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan _ -> true;
            case PlanNode.Barrier _ -> PlanNode.Barrier.isFilteredScan(plan);
            case PlanNode.Filter filter -> isTableRows(filter.input());
            case PlanNode.Project project -> isTableRows(project.input());
            case PlanNode.Join join ->
                (isTableRows(join.left()) || isTableRows(join.right()))
                        && !Plans.containsNode(
                                join, node -> node instanceof PlanNode.Sort || node instanceof PlanNode.Window);
            default -> false;
        };
    }

    /** Returns whether {@code sort} orders table rows or their groups by all of their columns. */
    static boolean isTotal(PlanNode.Sort sort) {
        return isRowsOrGroups(sort.input())
                && hasDiscriminators(sort.input())
                && sort.keys().stream().mapToInt(SortKey::column).distinct().count()
                        == sort.getOutputTypes().size();
    }

    private static boolean isRowsOrGroups(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Aggregate aggregate -> !aggregate.groupKeys().isEmpty() && isTableRows(aggregate.input());
            case PlanNode.Filter _, PlanNode.Project _ ->
                isRowsOrGroups(Plans.getInputs(plan).getFirst());
            default -> isTableRows(plan);
        };
    }

    private static PlanNode rewriteNode(PlanNode plan, boolean isAggregated) {
        PlanNode rewritten = Plans.rewriteInputs(
                plan, input -> rewriteNode(input, isAggregated || plan instanceof PlanNode.Aggregate));
        if (isCorrelated(rewritten)) {
            PlanNode subquery = ((PlanNode.Apply) rewritten).subquery();
            return Plans.replaceNode(rewritten, subquery, rewriteLimits(subquery));
        }
        if (listsEvents(rewritten)
                || (rewritten instanceof PlanNode.Window window
                        && isAggregated
                        && !window.getSortKeys().isEmpty())) {
            return Plans.rewriteInputs(rewritten, input -> sortRows(input, ValueOrder::isTableRows, true));
        }
        return rewritten instanceof PlanNode.Filter filter
                        && WindowLimit.matchFilter(filter) instanceof WindowLimit limit
                ? new PlanNode.Filter(
                        Plans.rewriteInputs(
                                limit.window(),
                                input -> sortRows(
                                        input,
                                        ValueOrder::isRowsOrGroups,
                                        !limit.window().order().isEmpty())),
                        filter.predicate())
                : rewritten;
    }

    private static PlanNode rewriteLimits(PlanNode plan) {
        return Plans.rewriteInputs(
                plan,
                input -> plan instanceof PlanNode.Limit
                        ? sortRows(rewriteLimits(input), ValueOrder::isRowsOrGroups, false)
                        : rewriteLimits(input));
    }

    private static boolean isCorrelated(PlanNode plan) {
        return plan instanceof PlanNode.Apply apply && !apply.bindings().isEmpty();
    }

    /** Returns whether rows of {@code plan} that are equal in all columns are identical. */
    private static boolean hasDiscriminators(PlanNode plan) {
        List<Expression> columns =
                plan instanceof PlanNode.Project project ? project.expressions() : Plans.getColumns(plan);
        return Discriminators.appendTo(columns).equals(columns);
    }

    /** Returns whether {@code plan} has an aggregate such as {@code string_agg} over a table with a time column. */
    private static boolean listsEvents(PlanNode plan) {
        return plan instanceof PlanNode.Aggregate aggregate
                && Iterables.any(aggregate.aggregates(), CollectingAggregateExecutor::dependsOnRowOrder)
                && Iterables.any(Plans.listScannedTables(plan), table -> table.timeColumn() != null);
    }

    /** Completes the sort that {@code plan} has of rows that {@code isSource} accepts. If it has none, one is added if {@code addsSort}. */
    private static PlanNode sortRows(PlanNode plan, Predicate<PlanNode> isSource, boolean addsSort) {
        if (isSource.test(plan)) {
            return addsSort ? createSort(plan, List.of()) : plan;
        }
        return switch (plan) {
            case PlanNode.Project project -> Plans.rewriteInputs(project, input -> sortRows(input, isSource, addsSort));
            case PlanNode.Sort sort when isSource.test(sort.input()) -> createSort(sort.input(), sort.keys());
            default -> plan;
        };
    }

    private static PlanNode createSort(PlanNode rows, List<SortKey> firstKeys) {
        List<Expression> columns = Plans.getColumns(rows);
        // A plan may be prepared twice, and must then have the same views.
        List<Expression> extended = hasDiscriminators(rows) ? columns : Discriminators.appendTo(columns);
        List<SortKey> keys = new ArrayList<>(firstKeys);
        RowSorter.createAscendingKeys(extended.size()).stream()
                .filter(key -> firstKeys.stream().noneMatch(first -> first.column() == key.column()))
                .forEach(keys::add);
        return extended.size() == columns.size()
                ? new PlanNode.Sort(rows, keys)
                : new PlanNode.Project(new PlanNode.Sort(new PlanNode.Project(rows, extended), keys), columns);
    }
}
