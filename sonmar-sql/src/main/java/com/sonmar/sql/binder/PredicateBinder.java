package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Case;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expression.In;
import com.sonmar.functions.expression.Expression.IsNull;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.Between;
import com.sonmar.sql.syntax.ExpressionNode.BooleanTest;
import com.sonmar.sql.syntax.ExpressionNode.InList;
import com.sonmar.sql.syntax.ExpressionNode.NotDistinctTest;
import com.sonmar.sql.syntax.ExpressionNode.NullTest;
import com.sonmar.sql.syntax.ExpressionNode.Operation;
import com.sonmar.sql.syntax.ExpressionNode.RowConstructor;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lowers SQL's special predicates to comparisons and logic. A scalar operand is treated as a row of one field. */
final class PredicateBinder {
    private static final int MAX_ORDERED_FIELD_COUNT = 32;

    private final ExpressionBinder binder;
    private final BindContext context;
    private final Coercions coercions;

    PredicateBinder(ExpressionBinder binder) {
        this.binder = binder;
        context = binder.getEnvironment().context();
        coercions = context.getCoercions();
    }

    Expression bindRowComparison(Operation operation) {
        ExpressionNode right = operation.operands().getLast();
        if (right instanceof ExpressionNode.ScalarSubquery subquery) {
            List<Expression> fields = bindFields(operation.operands().getFirst());
            return new SubqueryBinder(binder, subquery.offset(), subquery.query())
                    .bindRowComparison(fields, operation.symbol());
        }
        if (!(right instanceof RowConstructor)) {
            throw SqlException.forUnsupported(
                    operation.offset(), "comparing a row with anything but a row constructor");
        }
        return compareRows(operation.symbol(), bindFields(operation.operands().getFirst()), bindFields(right));
    }

    Expression bindNullTest(NullTest test) {
        return Expressions.and(Plans.rewriteAll(bindFields(test.operand()), field -> {
            Expression isNull = new IsNull(coercions.convert(field, field.type()));
            return test.negated() ? Expressions.not(isNull) : isNull;
        }));
    }

    Expression bindBooleanTest(BooleanTest test) {
        Expression operand = binder.bindCondition("IS", test.operand());
        return test.expected() == null
                ? new IsNull(operand)
                : new Coalesce(List.of(test.expected() ? operand : Expressions.not(operand), Expressions.FALSE));
    }

    Expression bindNotDistinctTest(NotDistinctTest test) {
        return Expressions.and(
                compareFields("is not distinct from", bindFields(test.left()), bindFields(test.right())));
    }

    Expression bindBetween(Between between) {
        List<Expression> operand = bindFields(between.operand());
        List<Expression> low = bindFields(between.low());
        List<Expression> high = bindFields(between.high());
        Expression ascending = createRangeTest(operand, low, high);
        return between.symmetric()
                ? Expressions.or(List.of(ascending, createRangeTest(copy(operand), copy(high), copy(low))))
                : ascending;
    }

    Expression bindInList(InList in) {
        List<Expression> operand = bindFields(in.operand());
        // As in PostgreSQL, only the candidates without column references share a type.
        Map<Boolean, List<List<Expression>>> candidates = in.candidates().stream()
                .map(this::bindFields)
                .collect(Collectors.partitioningBy(
                        row -> row.size() == 1 && ColumnMapping.findColumns(row).isEmpty()));
        List<List<Expression>> constants = candidates.getOrDefault(true, List.of());
        List<Expression> values = new ArrayList<>(operand);
        constants.forEach(values::addAll);
        List<Expression> tests = new ArrayList<>();
        if (operand.size() == 1 && constants.size() > 1 && findListType(values) instanceof DataType type) {
            List<Expression> converted = Plans.rewriteAll(values, value -> coercions.convert(value, type));
            // As in PostgreSQL, only the candidates are rounded to real.
            if (type.equals(DataType.REAL)
                    && Numerics.isExact(values.getFirst().type().kind())) {
                converted = Plans.rewriteAll(
                        Stream.concat(
                                        Stream.of(values.getFirst()),
                                        converted.stream().skip(1))
                                .toList(),
                        value -> coercions.convert(value, DataType.DOUBLE));
            }
            tests.add(new In(converted.getFirst(), converted.subList(1, converted.size())));
        } else {
            constants.forEach(candidate -> tests.add(compareRows("=", copy(operand), candidate)));
        }
        candidates
                .getOrDefault(false, List.of())
                .forEach(candidate -> tests.add(compareRows("=", copy(operand), candidate)));
        return Expressions.or(tests);
    }

    /** Unlike {@code =}, an IN list converts exact candidates to real. */
    private static @Nullable DataType findListType(List<Expression> values) {
        List<DataType> types = values.stream()
                .filter(value -> !value.equals(Coercions.UNTYPED_NULL))
                .map(Expression::type)
                .distinct()
                .toList();
        DataType common = TypeCoercion.findCommonType(types);
        return DataType.REAL.equals(common) ? common : TypeCoercion.findComparisonType(types);
    }

    Expression bindSubqueryComparison(ExpressionNode.SubqueryComparison comparison) {
        List<Expression> operands = bindFields(comparison.operand());
        return new SubqueryBinder(binder, comparison.offset(), comparison.query())
                .bindComparison(operands, comparison.symbol(), comparison.all());
    }

    private Expression createRangeTest(List<Expression> operand, List<Expression> low, List<Expression> high) {
        return Expressions.and(List.of(compareRows(">=", operand, low), compareRows("<=", copy(operand), high)));
    }

    Expression compareRows(String symbol, List<Expression> left, List<Expression> right) {
        List<Expression> comparisons = compareFields(symbol, left, right);
        if (symbol.equals("=") || comparisons.size() == 1) {
            return Expressions.and(comparisons);
        }
        if (symbol.equals("<>")) {
            return Expressions.or(comparisons);
        }
        if (!Set.of("<", "<=", ">", ">=").contains(symbol) || left.size() > MAX_ORDERED_FIELD_COUNT) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "operator %s on rows of %d fields is not supported", symbol, left.size());
        }
        // The first pair of fields that is unequal or has a NULL decides.
        Expression result = comparisons.getLast();
        for (int field = left.size() - 2; field >= 0; field--) {
            List<Expression> pair = Expressions.getChildren(comparisons.get(field));
            Expression isEqual = coercions.createCall("=", copy(pair));
            result = new Case(List.of(isEqual), List.of(result), comparisons.get(field));
        }
        return result;
    }

    List<Expression> compareFields(String symbol, List<Expression> left, List<Expression> right) {
        if (left.size() != right.size()) {
            if (List.of(left, right).contains(List.of(Coercions.UNTYPED_NULL))) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException("comparing a row with NULL is not supported");
            }
            throw SqlState.SYNTAX_ERROR.toException("unequal number of entries in row expressions");
        }
        return IntStream.range(0, left.size())
                .mapToObj(field -> coercions.createCall(symbol, List.of(left.get(field), right.get(field))))
                .toList();
    }

    private List<Expression> bindFields(ExpressionNode node) {
        return node instanceof RowConstructor row && !row.fields().isEmpty()
                ? binder.bindAll(row.fields())
                : List.of(binder.bind(node));
    }

    private List<Expression> copy(List<Expression> fields) {
        return Plans.rewriteAll(fields, context::copyOperand);
    }
}
