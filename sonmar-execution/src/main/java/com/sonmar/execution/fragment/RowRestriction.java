package com.sonmar.execution.fragment;

import com.google.common.collect.Iterables;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.Lists;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.List;

/**
 * The conjuncts by which barriers hide rows of a table. They start the first filter of each of its fragments, and a marker that
 * is always true ends them. Only a {@link #isLeakproof leakproof} expression may be evaluated on a row before all of them are.
 *
 * @param timeIdentity empty unless a conjunct reads the time column. Those conjuncts are not in a view's key, so this stands for them.
 */
public record RowRestriction(List<Expression> conjuncts, List<Expression> timeIdentity) {
    public static final RowRestriction NONE = new RowRestriction(List.of(), List.of());

    private static final String MARKER_FUNCTION = "end of row restriction";

    /** The inverse of {@link #listMarkedConjuncts}, for all conjuncts of a fragment. */
    public static RowRestriction find(List<Expression> fragmentConjuncts) {
        int markerIndex = Iterables.indexOf(fragmentConjuncts, RowRestriction::isMarker);
        return markerIndex < 0
                ? NONE
                : new RowRestriction(
                        fragmentConjuncts.subList(0, markerIndex),
                        Expressions.getChildren(fragmentConjuncts.get(markerIndex)));
    }

    /** Like {@link FunctionResolver#isLeakproof}, for an expression that may be the marker. */
    public static boolean isLeakproof(Expression expression) {
        return isMarker(expression) || FunctionResolver.isLeakproof(expression);
    }

    public List<Expression> listMarkedConjuncts() {
        return conjuncts.isEmpty()
                ? conjuncts
                : Lists.concatenate(
                        conjuncts, List.of(new Expression.Call(MARKER_FUNCTION, timeIdentity, DataType.BOOLEAN)));
    }

    public boolean limitsTime() {
        return !timeIdentity.isEmpty();
    }

    /** A marker has only constant arguments, so it evaluates nothing on a row. */
    private static boolean isMarker(Expression conjunct) {
        return conjunct instanceof Expression.Call call
                && call.function().equals(MARKER_FUNCTION)
                && Iterables.all(call.arguments(), Expression.Constant.class::isInstance);
    }
}
