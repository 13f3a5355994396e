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
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Learns which literals of a query shape vary. An equality whose literal varies is lifted: its operand becomes a dimension,
 * so that the panels of all stores share one cube. One whose literal is fixed stays a filter, which keeps the cube small.
 */
public final class ShapeHistory {
    private static final int MAX_SHAPE_COUNT = 10_000;
    private static final int MAX_LITERAL_COUNT = 32;
    private static final int MIN_GUESSED_LITERAL_COUNT = 3;

    private final Cache<Expression, Set<List<Value>>> mostVariedLiterals =
            Caffeine.newBuilder().maximumSize(MAX_SHAPE_COUNT).build();

    private final Cache<Shape, History> shapes = Caffeine.newBuilder()
            .maximumSize(MAX_SHAPE_COUNT)
            .expireAfterAccess(Duration.ofHours(1))
            .build();

    private record History(
            Map<Expression, Set<List<Value>>> literals, AtomicReference<@Nullable CubeDefinition> lastDefinition) {}

    /**
     * What is known of a fragment's shape.
     *
     * @param liftedOperands the operands to lift, each with its number of distinct literals
     * @param lastDefinition the cube of the shape's previous fragment, which the caller updates
     */
    public record Sighting(
            Map<Expression, Integer> liftedOperands, AtomicReference<@Nullable CubeDefinition> lastDefinition) {}

    /** A fragment without its time bounds, the literals of its equalities, and its joined rows. */
    private record Shape(List<Expression> expressions, List<String> aggregates, String timeZone) {}

    /**
     * Records a fragment's literals. A function of the time, such as its hour, is always lifted: it has few values in a slice.
     *
     * @param guessesVariation whether to assume, from now on, that an operand varies as it does in other shapes
     */
    public Sighting recordFragment(FlatFragment flat, boolean guessesVariation) {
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
        History history = shapes.get(shape, _ -> new History(new ConcurrentHashMap<>(), new AtomicReference<>()));
        Map<Expression, Integer> lifted = new HashMap<>();
        values.forEach((operand, operandValues) -> {
            Set<List<Value>> seen = history.literals().computeIfAbsent(operand, _ -> ConcurrentHashMap.newKeySet());
            if (seen.size() < MAX_LITERAL_COUNT && seen.add(operandValues)) {
                mostVariedLiterals
                        .asMap()
                        .merge(operand, seen, (left, right) -> left.size() < right.size() ? right : left);
            }
            Set<List<Value>> mostVaried = guessesVariation ? mostVariedLiterals.getIfPresent(operand) : null;
            if (mostVaried != null && mostVaried.size() >= MIN_GUESSED_LITERAL_COUNT) {
                seen.addAll(mostVaried);
            }
            if (seen.size() > 1 || flat.readsOnlyTime(operand)) {
                lifted.put(operand, seen.size());
            }
        });
        return new Sighting(lifted, history.lastDefinition());
    }
}
