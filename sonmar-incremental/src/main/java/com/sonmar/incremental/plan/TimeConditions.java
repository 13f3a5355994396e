package com.sonmar.incremental.plan;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.bounds.ScanBoundsBuilder;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The comparisons of a fragment that read only the time column. They are all that differs between two refreshes of a view.
 *
 * @param times the only times whose rows can contribute
 * @param window the conjuncts of the fragment's filters
 * @param nested the others, such as those in an OR or a CASE, in the order of the fragment's expressions
 */
public record TimeConditions(TimeRanges times, List<Condition> window, List<Condition> nested) {
    private static final Duration LOOKAHEAD = Duration.ofSeconds(30);

    /** Both sets may be too wide, and overlap. The predicate is NULL only if the time is. */
    record Condition(Expression predicate, TimeRanges trueTimes, TimeRanges falseTimes) {
        /** Returns null unless {@code expression} is a comparison that bounds the time column, and reads no other. */
        static @Nullable Condition match(Expression expression, Fragment fragment) {
            TableDefinition table = fragment.table();
            Integer timeColumn = table.timeColumn();
            ComparisonOperator operator = ComparisonOperator.find(expression);
            if (operator == null
                    || timeColumn == null
                    || !ColumnMapping.readsOnly(expression, timeColumn, timeColumn + 1)) {
                return null;
            }
            List<Expression> operands = Expressions.getChildren(Expressions.remapColumns(expression, _ -> 0));
            // A second use of the column, as in the origin of a bin, may make the comparison NULL although it is
            // bounded.
            if (countColumnUses(expression) > 1
                    && !Iterables.all(operands, Expression.ColumnReference.class::isInstance)) {
                return null;
            }
            TimeRanges trueTimes = findTimes(operator, operands, timeColumn, fragment);
            TimeRanges falseTimes = findTimes(operator.negate(), operands, timeColumn, fragment);
            boolean isUnbounded = trueTimes.equals(TimeRanges.ALL) && falseTimes.equals(TimeRanges.ALL);
            boolean isAlwaysNull = trueTimes.equals(TimeRanges.NONE) && falseTimes.equals(TimeRanges.NONE);
            return isUnbounded || isAlwaysNull ? null : new Condition(expression, trueTimes, falseTimes);
        }

        private static int countColumnUses(Expression expression) {
            return expression instanceof Expression.ColumnReference
                    ? 1
                    : Expressions.getChildren(expression).stream()
                            .mapToInt(Condition::countColumnUses)
                            .sum();
        }

        private static TimeRanges findTimes(
                ComparisonOperator operator, List<Expression> operands, int timeColumn, Fragment fragment) {
            Expression comparison = Expressions.compare(operator.getSymbol(), operands.getFirst(), operands.getLast());
            return TimeColumn.toRanges(
                    fragment.table(),
                    new ScanBoundsBuilder(
                                    fragment.table(), List.of(timeColumn), List.of(comparison), fragment.context())
                            .build());
        }

        TimeRanges retainTrueTimes(TimeRanges times) {
            return times.subtract(falseTimes).subtract(TimeRanges.NULLS);
        }
    }

    /** Returns times whose rows contribute the same under these conditions and under {@code other}, of the same view. */
    public TimeRanges findStableTimes(TimeConditions other) {
        TimeRanges stable =
                other.retainPassingTimes(retainPassingTimes(times.intersect(other.times), other.window), window);
        for (int index = 0; index < nested.size(); index++) {
            Condition own = nested.get(index);
            Condition others = other.nested.get(index);
            if (!own.equals(others)) {
                stable = stable.subtract(own.trueTimes.intersect(others.falseTimes))
                        .subtract(own.falseTimes.intersect(others.trueTimes));
            }
        }
        return stable;
    }

    /** Returns times whose rows certainly pass the whole window. */
    public TimeRanges findInteriorTimes() {
        return retainPassingTimes(times, List.of());
    }

    /** Returns whether {@code conjunct} is a part of the window that every row within {@link #times} passes. */
    boolean isImplied(Expression conjunct) {
        for (Condition condition : window) {
            if (condition.predicate.equals(conjunct)) {
                return condition.retainTrueTimes(times).equals(times);
            }
        }
        return false;
    }

    /** Returns the times that the conditions' bounds reach next, if they move with the clock. */
    public TimeRanges findUpcomingTimes(TableDefinition table) {
        long lookahead = TimeColumn.fromDuration(table, LOOKAHEAD);
        TimeRanges upcoming = TimeRanges.NONE;
        for (Condition condition : Iterables.concat(window, nested)) {
            for (long bound : condition.trueTimes.boundaries()) {
                if (bound > TimeRanges.MIN_TIME) {
                    upcoming = upcoming.unite(TimeRanges.of(bound, LongMath.saturatedAdd(bound, lookahead)));
                }
            }
        }
        return upcoming;
    }

    private TimeRanges retainPassingTimes(TimeRanges candidates, List<Condition> ignored) {
        TimeRanges passing = candidates;
        for (Condition condition : window) {
            passing = ignored.contains(condition) ? passing : condition.retainTrueTimes(passing);
        }
        return passing;
    }
}
