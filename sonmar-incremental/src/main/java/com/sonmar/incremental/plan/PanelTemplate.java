package com.sonmar.incremental.plan;

import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.Value;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What stays the same when a panel's window moves: its aggregating fragment without the cut, the bounds of the time column, and the
 * conjuncts that only limit that column to a range.
 *
 * @param hasWindow whether there were such conjuncts
 */
public record PanelTemplate(Fragment fragment, boolean hasWindow) {
    /** A fragment as its template and the times whose rows can contribute. */
    public record Split(PanelTemplate template, TimeRanges times) {}

    public static Split splitFragment(Fragment fragment) {
        TableDefinition table = fragment.table();
        TimeRanges times = TimeColumn.toRanges(table, fragment.bounds());
        List<Stage> stages = new ArrayList<>(fragment.stages());
        Map<Integer, List<ValueRange>> ranges = new TreeMap<>(fragment.bounds().ranges());
        boolean hasWindow = false;
        if (table.timeColumn() instanceof Integer timeColumn) {
            ranges.remove(timeColumn);
            if (!stages.isEmpty() && stages.getFirst() instanceof Stage.Filter filter) {
                int scanColumn = fragment.columns().indexOf(timeColumn);
                List<Expression> others = new ArrayList<>();
                for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
                    TimeRanges trueTimes = findTrueTimes(conjunct, scanColumn);
                    if (trueTimes == null
                            && scanColumn >= 0
                            && ColumnMapping.readsOnly(conjunct, scanColumn, scanColumn + 1)) {
                        trueTimes =
                                invertConjunct(Expressions.remapColumns(conjunct, _ -> timeColumn), fragment, times);
                    }
                    if (trueTimes != null) {
                        times = times.intersect(trueTimes);
                        hasWindow = true;
                    } else {
                        others.add(conjunct);
                    }
                }
                stages.set(0, new Stage.Filter(Expressions.and(others), filter.outputColumns()));
            }
        }
        EvaluationContext context =
                EvaluationContext.withoutCut(fragment.context().timeZone());
        return new Split(
                new PanelTemplate(
                        new Fragment(
                                table,
                                fragment.columns(),
                                new ScanBounds(ranges),
                                context,
                                stages,
                                replaceContext(fragment.output(), context)),
                        hasWindow),
                times);
    }

    /** Returns exactly the times at which {@code conjunct} holds, or null unless it is an inequality of {@code column} and a constant. */
    private static @Nullable TimeRanges findTrueTimes(Expression conjunct, int column) {
        if (!(ComparisonOperator.find(conjunct) instanceof ComparisonOperator operator
                && Expressions.getChildren(conjunct).getFirst() instanceof Expression.ColumnReference reference
                && reference.index() == column
                && Expressions.getChildren(conjunct).getLast() instanceof Expression.Constant(Value value)
                && value.type().equals(reference.type())
                && value.object() instanceof Long time
                && time > TimeRanges.MIN_TIME
                && time < TimeRanges.MAX_TIME - 1)) {
            return null;
        }
        return switch (operator) {
            case LESS -> TimeRanges.of(TimeRanges.MIN_TIME, time);
            case LESS_OR_EQUAL -> TimeRanges.of(TimeRanges.MIN_TIME, time + 1);
            case GREATER -> TimeRanges.of(time + 1, TimeRanges.MAX_TIME);
            case GREATER_OR_EQUAL -> TimeRanges.of(time, TimeRanges.MAX_TIME);
            case EQUAL, NOT_EQUAL -> null;
        };
    }

    /**
     * Returns one bounded range in which {@code conjunct} holds, and outside which it holds at none of {@code times}; null if none is known.
     * {@code conjunct} reads the time column by the table's number.
     */
    private static @Nullable TimeRanges invertConjunct(Expression conjunct, Fragment fragment, TimeRanges times) {
        if (!(TimeConditions.Condition.match(conjunct, fragment) instanceof TimeConditions.Condition condition)) {
            return null;
        }
        TimeRanges admitted = times.intersect(condition.trueTimes());
        if (admitted.isEmpty()) {
            return null;
        }
        long start = admitted.getStart(0);
        long end = admitted.getEnd(admitted.getRangeCount() - 1);
        TimeRanges range = TimeRanges.of(start, end);
        return (start > TimeRanges.MIN_TIME || end < TimeRanges.MAX_TIME)
                        && condition.retainTrueTimes(range).equals(range)
                ? range
                : null;
    }

    private static FragmentOutput replaceContext(FragmentOutput output, EvaluationContext context) {
        return output instanceof FragmentOutput.PartialAggregate aggregate
                        && aggregate.limit() instanceof FragmentOutput.GroupLimit limit
                        && limit.filter() instanceof FragmentOutput.GroupFilter filter
                        && !FunctionResolver.dependsOnStatement(filter.predicate())
                ? new FragmentOutput.PartialAggregate(
                        aggregate.groupKeys(),
                        aggregate.aggregates(),
                        new FragmentOutput.GroupLimit(
                                limit.key(),
                                limit.count(),
                                new FragmentOutput.GroupFilter(filter.predicate(), context)))
                : output;
    }
}
