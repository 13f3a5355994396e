package com.sonmar.execution.join;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A join condition, split into the parts that an index can answer and the rest. The build operands of {@code keys} and
 * of the bounds read the build batch, and each left operand reads the probe batch.
 *
 * @param lowerBound with {@code upperBound}, a range of one 64-bit probe expression
 * @param residual conjuncts over the probe columns and then the build columns
 */
record JoinCondition(
        List<Comparison> keys,
        @Nullable Comparison lowerBound,
        @Nullable Comparison upperBound,
        List<Expression> residual) {

    static JoinCondition analyze(Expression condition, int probeColumnCount) {
        List<Comparison> keys = new ArrayList<>();
        Map<Expression, Comparison> inequalities = new LinkedHashMap<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            Comparison comparison = matchComparison(conjunct, probeColumnCount);
            if (comparison != null && comparison.operator() == ComparisonOperator.EQUAL) {
                keys.add(comparison);
                continue;
            }
            residual.add(conjunct);
            if (comparison != null && comparison.left().type().getRepresentation() == Representation.LONG) {
                inequalities.put(conjunct, comparison);
            }
        }
        Expression rangeValue = chooseRangeValue(inequalities.values());
        Comparison lowerBound = null;
        Comparison upperBound = null;
        for (Map.Entry<Expression, Comparison> entry : inequalities.entrySet()) {
            Comparison comparison = entry.getValue();
            boolean isLower = comparison.hasLowerBound();
            if (comparison.left().equals(rangeValue) && (isLower ? lowerBound : upperBound) == null) {
                lowerBound = isLower ? comparison : lowerBound;
                upperBound = isLower ? upperBound : comparison;
                residual.remove(entry.getKey());
            }
        }
        return new JoinCondition(keys, lowerBound, upperBound, residual);
    }

    /** Returns the probe expression that the bounds restrict, or null if there are no bounds. */
    @Nullable
    Expression getRangeValue() {
        Comparison bound = lowerBound != null ? lowerBound : upperBound;
        return bound == null ? null : bound.left();
    }

    /** Prefers an expression that is bounded on both sides. */
    private static @Nullable Expression chooseRangeValue(Collection<Comparison> inequalities) {
        for (Comparison lower : inequalities) {
            for (Comparison upper : inequalities) {
                if (lower.hasLowerBound()
                        && upper.hasUpperBound()
                        && lower.left().equals(upper.left())) {
                    return lower.left();
                }
            }
        }
        return inequalities.isEmpty() ? null : inequalities.iterator().next().left();
    }

    private static @Nullable Comparison matchComparison(Expression conjunct, int probeColumnCount) {
        Comparison comparison = Comparison.match(
                conjunct,
                operand -> !(operand instanceof Expression.Constant)
                        && ColumnMapping.readsOnly(operand, 0, probeColumnCount));
        if (comparison == null
                || comparison.right() instanceof Expression.Constant
                || !ColumnMapping.readsOnly(comparison.right(), probeColumnCount, Integer.MAX_VALUE)) {
            return null;
        }
        Expression buildOperand = ColumnMapping.shiftColumns(comparison.right(), -probeColumnCount);
        if (comparison.hasOneEncoding()) {
            return new Comparison(comparison.left(), comparison.operator(), buildOperand);
        }
        return buildOperand.type().kind() == TypeKind.NUMERIC
                ? new Comparison(
                        Expressions.cast(comparison.left(), DataType.NUMERIC),
                        comparison.operator(),
                        Expressions.cast(buildOperand, DataType.NUMERIC))
                : null;
    }
}
