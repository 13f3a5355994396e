package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.time.Dates;

/**
 * Recognizes the times that are different at each refresh, once {@code now()} is a constant. A wrong guess affects only the cost.
 *
 * @param timeColumn the column whose comparisons are a view's own time conditions, or -1
 */
record MovingTimes(long nowMicros, int timeColumn) {
    /** A client's literal for the current time is at most this far from the cut's. */
    private static final long MAX_LITERAL_SKEW_MICROS = Dates.MICROS_PER_MINUTE;

    static MovingTimes forTable(Pipeline branch, EvaluationContext context) {
        return new MovingTimes(context.nowMicros(), ((Source.Table) branch.source()).findTimeColumn());
    }

    /** Returns whether {@code expression} has such a time outside the time conditions. */
    boolean isMoving(Expression expression) {
        if (expression instanceof Expression.Constant(Value value)) {
            return isMoving(value);
        }
        boolean isTimeCondition = timeColumn >= 0
                && ComparisonOperator.find(expression) != null
                && ColumnMapping.readsOnly(expression, timeColumn, timeColumn + 1);
        return !isTimeCondition && Iterables.any(Expressions.getChildren(expression), this::isMoving);
    }

    /** Adding an interval to {@code now()} keeps its fraction of a second. */
    private boolean isMoving(Value value) {
        if (!TimeGranules.isTimestamp(value.type()) || !(value.object() instanceof Long time)) {
            return false;
        }
        long fraction = Math.floorMod(time, Dates.MICROS_PER_SECOND);
        return (fraction != 0 && fraction == Math.floorMod(nowMicros, Dates.MICROS_PER_SECOND))
                || (time % Dates.MICROS_PER_MINUTE != 0
                        && time > nowMicros - MAX_LITERAL_SKEW_MICROS
                        && time < nowMicros + MAX_LITERAL_SKEW_MICROS);
    }
}
