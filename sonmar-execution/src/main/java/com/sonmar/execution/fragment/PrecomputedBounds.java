package com.sonmar.execution.fragment;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Moves the parts of join conditions that combine a build row with a time constant into build columns. The current hour of each
 * holiday is then the same join for an hour, although the constant changes with each refresh.
 */
public final class PrecomputedBounds {
    private static final Set<TypeKind> TIME_KINDS = Set.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.TIME);

    private PrecomputedBounds() {}

    public static Fragment rewriteJoins(Fragment fragment) {
        return new Fragment(
                fragment.table(),
                fragment.columns(),
                fragment.bounds(),
                fragment.context(),
                Transforms.mapList(
                        fragment.stages(),
                        stage -> stage instanceof Stage.Join join ? rewriteJoin(join, fragment.context()) : stage),
                fragment.output());
    }

    private static Stage rewriteJoin(Stage.Join join, EvaluationContext context) {
        List<Expression> values = new ArrayList<>();
        Expression condition = extractValues(join.condition(), join, values);
        return values.isEmpty()
                ? join
                : PrecomputedKeys.appendResults(join.build(), values, context)
                        .map(build -> new Stage.Join(
                                join.joinType(), join.probeColumnCount(), build, condition, join.outputColumns()))
                        .orElse(join);
    }

    private static Expression extractValues(Expression expression, Stage.Join join, List<Expression> values) {
        if (!Expressions.anyMatch(
                expression,
                node -> node instanceof Expression.Constant
                        && TIME_KINDS.contains(node.type().kind()))) {
            return expression;
        }
        if (Expressions.getReferencedColumns(expression).nextSetBit(0) < join.probeColumnCount()
                || FunctionResolver.isVolatile(expression)) {
            return Expressions.withChildren(
                    expression,
                    Transforms.mapList(
                            Expressions.getChildren(expression), child -> extractValues(child, join, values)));
        }
        values.add(ColumnMapping.shiftColumns(expression, -join.probeColumnCount()));
        return new Expression.ColumnReference(
                join.probeColumnCount() + join.build().columns().size() + values.size() - 1, expression.type());
    }
}
