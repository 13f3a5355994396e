package com.sonmar.execution.bounds;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the bounds that a predicate implies for the columns of a scan, given the values that are known. */
final class PredicateBounds {
    /** Limits the planning time for a large join side or IN list. */
    private static final int MAX_SEARCH_COUNT = 512;

    private final List<Integer> scanColumns;
    private final KnownValues knownValues;
    private final RangeInverter inverter;
    private final EvaluationContext context;
    private int searchCount;

    /** The predicates' first columns are {@code scanColumns}. */
    PredicateBounds(
            List<Integer> scanColumns, KnownValues knownValues, RangeInverter inverter, EvaluationContext context) {
        this.context = context;
        this.scanColumns = scanColumns;
        this.knownValues = knownValues;
        this.inverter = inverter;
    }

    ScanBounds deriveConjunction(List<Expression> conjuncts) {
        ScanBounds bounds = ScanBounds.ALL;
        for (Expression conjunct : conjuncts) {
            bounds = ColumnRanges.intersectBounds(bounds, derivePredicate(conjunct));
        }
        return bounds;
    }

    private ScanBounds derivePredicate(Expression predicate) {
        return switch (predicate) {
            case Expression.Logical(var operator, var operands)
            when operator == Expression.LogicalOperator.AND -> deriveConjunction(operands);
            case Expression.Logical(var operator, var operands)
            when operator == Expression.LogicalOperator.OR ->
                ColumnRanges.uniteBounds(
                        operands.stream().map(this::derivePredicate).toList());
            case Expression.In(var operand, var candidates)
            when !candidates.isEmpty() ->
                ColumnRanges.uniteBounds(candidates.stream()
                        .map(candidate ->
                                deriveComparison(new Comparison(operand, ComparisonOperator.EQUAL, candidate)))
                        .toList());
            case Expression.Call call
            when ComparisonOperator.find(call) == ComparisonOperator.NOT_EQUAL && readsTime(call) ->
                ColumnRanges.uniteBounds(Stream.of("<", ">")
                        .map(symbol -> derivePredicate(new Expression.Call(symbol, call.arguments(), call.type())))
                        .toList());
            default -> {
                Comparison comparison = Comparison.match(predicate, operand -> !knownValues.isKnown(operand));
                yield comparison == null ? ScanBounds.ALL : deriveComparison(comparison);
            }
        };
    }

    private ScanBounds deriveComparison(Comparison comparison) {
        // Constant folding writes a comparison that never holds, such as that of a date with noon, as x <> x.
        if (comparison.isStrict()
                && comparison.left().equals(comparison.right())
                && !FunctionResolver.isVolatile(comparison.left())) {
            return ColumnRanges.NONE;
        }
        if (searchCount < MAX_SEARCH_COUNT
                && readsTime(comparison.left())
                && knownValues.findValue(comparison.right()) instanceof Object limit
                && MonotoneFunction.match(comparison.left(), knownValues, context)
                        instanceof MonotoneFunction function) {
            searchCount++;
            return deriveLongRange(
                    function.time(),
                    function.invertComparison(
                            comparison, new Value(comparison.right().type(), limit), context));
        }
        // File statistics leave out NaN, so floating-point columns get no bounds.
        if (!knownValues.isKnown(comparison.right())
                || !comparison.hasOneEncoding()
                || comparison.left().type().getRepresentation() == Representation.DOUBLE) {
            return ScanBounds.ALL;
        }
        Object value = knownValues.findValue(comparison.right());
        if (value == null) {
            return ColumnRanges.NONE;
        }
        if (value instanceof Long number) {
            int adjustment = comparison.isStrict() && number != Long.MIN_VALUE && number != Long.MAX_VALUE ? 1 : 0;
            LongRange range = new LongRange(
                    comparison.hasLowerBound() ? number + adjustment : Long.MIN_VALUE,
                    comparison.hasUpperBound() ? number - adjustment : Long.MAX_VALUE);
            return deriveLongRange(comparison.left(), range);
        }
        Expression operand = comparison.left() instanceof Expression.Cast(Expression source, DataType type, var _)
                        && source.type().kind() == TypeKind.VARCHAR
                        && type.equals(DataType.TEXT)
                ? source
                : comparison.left();
        return createBounds(
                operand, comparison.hasLowerBound() ? value : null, comparison.hasUpperBound() ? value : null);
    }

    private ScanBounds deriveLongRange(Expression expression, LongRange range) {
        RangeInverter.Restriction restriction = new RangeInverter.Restriction(expression, range);
        try {
            while (restriction != null && !(restriction.expression() instanceof Expression.ColumnReference)) {
                restriction = inverter.invertOperation(restriction);
            }
        } catch (SonmarException e) {
            // An invalid time zone. The query reports it if it evaluates the row.
            return ScanBounds.ALL;
        }
        if (restriction == null) {
            return ScanBounds.ALL;
        }
        long low = restriction.range().low();
        long high = restriction.range().high();
        return createBounds(
                restriction.expression(), low == Long.MIN_VALUE ? null : low, high == Long.MAX_VALUE ? null : high);
    }

    private static boolean readsTime(Expression expression) {
        return Expressions.anyMatch(
                expression,
                node -> node instanceof Expression.ColumnReference
                        && RangeInverter.isTimestampOrDate(node.type().kind()));
    }

    private ScanBounds createBounds(Expression expression, @Nullable Object low, @Nullable Object high) {
        if (expression instanceof Expression.ColumnReference(int index, DataType type)
                && index < scanColumns.size()
                && scanColumns.get(index) >= 0) {
            return ColumnRanges.createRange(scanColumns.get(index), new Value(type, low), new Value(type, high));
        }
        return ScanBounds.ALL;
    }
}
