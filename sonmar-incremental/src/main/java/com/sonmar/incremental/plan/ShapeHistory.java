package com.sonmar.incremental.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Learns which literals of a query shape vary. An equality whose literal varies is lifted: its operand becomes a dimension,
 * so that the panels of all stores share one cube. One whose literal is fixed stays a filter, which keeps the cube small.
 */
public final class ShapeHistory {
    private static final int MAX_SHAPE_COUNT = 10_000;

    private final Cache<Shape, Literals> shapes = Caffeine.newBuilder()
            .maximumSize(MAX_SHAPE_COUNT)
            .expireAfterAccess(Duration.ofHours(1))
            .build();

    /** A fragment without its time bounds, the literals of its equalities, and its joined rows. */
    private record Shape(List<Expression> expressions, List<String> aggregates, String timeZone) {}

    private record Literals(Map<Expression, List<Value>> firstValues, Set<Expression> varyingOperands) {}

    /** Records a fragment's literals, and returns the operands whose literals have varied within its shape. */
    public Set<Expression> recordFragment(FlatFragment flat) {
        Map<Expression, List<Value>> values = new HashMap<>();
        List<Expression> blanked = Plans.rewriteAll(
                flat.listExpressions(),
                expression -> Expressions.rewrite(expression, node -> {
                    FlatFragment.Equality equality = flat.findEquality(node);
                    if (equality != null) {
                        values.computeIfAbsent(equality.operand(), _ -> new ArrayList<>())
                                .addAll(equality.values());
                        return new Expression.In(equality.operand(), List.of());
                    }
                    return flat.findTimeComparison(node) != null ? Expressions.TRUE : node;
                }));
        Shape shape = new Shape(
                blanked,
                flat.aggregates().stream().map(AggregateCall::function).toList(),
                flat.fragment().context().timeZone());
        Literals literals = shapes.get(shape, _ -> new Literals(values, ConcurrentHashMap.newKeySet()));
        values.forEach((operand, operandValues) -> {
            if (!operandValues.equals(literals.firstValues().get(operand))) {
                literals.varyingOperands().add(operand);
            }
        });
        return Set.copyOf(literals.varyingOperands());
    }
}
