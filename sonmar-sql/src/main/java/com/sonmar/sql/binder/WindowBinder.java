package com.sonmar.sql.binder;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.execution.plan.WindowCall.Unit;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.binder.Placeholders.WindowFunction;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.WindowNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds one call with an OVER clause. */
final class WindowBinder {
    private static final Set<String> FUNCTIONS = Set.of(
            "row_number",
            "rank",
            "dense_rank",
            "percent_rank",
            "cume_dist",
            "ntile",
            "lag",
            "lead",
            "first_value",
            "last_value",
            "nth_value");

    private final ExpressionBinder binder;
    private final BindContext context;
    private final Coercions coercions;
    private final WindowNode window;
    /** The partition keys, and then the order keys. */
    private final List<Expression> keys = new ArrayList<>();

    WindowBinder(ExpressionBinder outerBinder, WindowNode node) {
        if (!outerBinder.getClause().allowsWindows()) {
            throw (outerBinder.getClause() == Clause.AGGREGATE ? SqlState.GROUPING_ERROR : SqlState.WINDOWING_ERROR)
                    .toException(
                            "window functions are not allowed in %s",
                            outerBinder.getClause().getDescription());
        }
        binder = outerBinder.withClause(Clause.WINDOW);
        context = binder.getEnvironment().context();
        coercions = context.getCoercions();
        window = inheritBase(node, binder.getWindows());
        Stream.concat(window.partitionBy().stream(), window.orderBy().stream().map(QueryNode.SortItem::expression))
                .forEach(key -> keys.add(coercions.resolveUnknown(binder.bind(key))));
        QueryBinder.checkColumnCount(keys.size());
    }

    static boolean isWindowFunction(String name) {
        return FUNCTIONS.contains(name);
    }

    /** Returns the windows of a WINDOW clause with the parts that they inherit from earlier ones. */
    static Map<String, WindowNode> resolveDefinitions(Map<String, WindowNode> definitions) {
        Map<String, WindowNode> windows = new HashMap<>();
        definitions.forEach((name, definition) -> windows.put(name, inheritBase(definition, windows)));
        return windows;
    }

    Expression bindCall(FunctionCall call) {
        if (call.distinct()
                || !call.orderBy().isEmpty()
                || call.name().contains("percentile")
                || (call.filter() != null && isWindowFunction(call.name()))) {
            throw SqlException.forUnsupported(
                    call.offset(),
                    "OVER with DISTINCT, ORDER BY, a percentile, or FILTER on a function that is not an aggregate");
        }
        if (AggregateBinder.isAggregate(call.name())) {
            return new AggregateBinder(binder, call).lower(this::createPlaceholder);
        }
        List<Expression> arguments = binder.bindAll(call.arguments());
        if (!isWindowFunction(call.name())) {
            coercions.createCall(call.name(), arguments);
            throw SqlState.WRONG_OBJECT_TYPE.toException(
                    "OVER specified, but %s is not a window function nor an aggregate function", call.name());
        }
        return createPlaceholder(resolveFunction(call.name(), arguments));
    }

    private static WindowNode inheritBase(WindowNode node, Map<String, WindowNode> windows) {
        if (node.baseName() == null) {
            return node;
        }
        WindowNode base = windows.get(node.baseName());
        if (base == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, node.offset(), "window \"%s\" does not exist", node.baseName());
        }
        if (node.isReference()) {
            return base;
        }
        if (!node.partitionBy().isEmpty()
                || base.frame() != null
                || (!node.orderBy().isEmpty() && !base.orderBy().isEmpty())) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    node.offset(),
                    "cannot override PARTITION BY, ORDER BY or the frame of window \"%s\"",
                    node.baseName());
        }
        return new WindowNode(
                node.offset(),
                null,
                false,
                base.partitionBy(),
                node.orderBy().isEmpty() ? base.orderBy() : node.orderBy(),
                node.frame());
    }

    private AggregateCall resolveFunction(String name, List<Expression> arguments) {
        int count = arguments.size();
        List<Expression> inputs = switch (name) {
            case "ntile" -> count == 1 ? List.of(toInteger(name, arguments, 0)) : null;
            case "first_value", "last_value" ->
                count == 1 ? List.of(coercions.resolveUnknown(arguments.getFirst())) : null;
            case "nth_value" ->
                count == 2
                        ? List.of(coercions.resolveUnknown(arguments.getFirst()), toInteger(name, arguments, 1))
                        : null;
            case "lag", "lead" -> count >= 1 && count <= 3 ? resolveShiftArguments(name, arguments) : null;
            default -> count == 0 ? List.of() : null;
        };
        if (inputs == null) {
            throw createUndefinedError(name, arguments);
        }
        DataType type = switch (name) {
            case "row_number", "rank", "dense_rank" -> DataType.BIGINT;
            case "percent_rank", "cume_dist" -> DataType.DOUBLE;
            default -> inputs.getFirst().type();
        };
        return new AggregateCall(name, inputs, false, null, type);
    }

    /** Returns the value, the distance and the default. */
    private List<Expression> resolveShiftArguments(String name, List<Expression> arguments) {
        List<Expression> values =
                List.of(arguments.getFirst(), arguments.size() == 3 ? arguments.getLast() : Coercions.UNTYPED_NULL);
        if (TypeCoercion.findCommonType(Coercions.getTypes(values)) == null) {
            throw createUndefinedError(name, arguments);
        }
        List<Expression> unified = coercions.unify(name, values);
        return List.of(
                unified.getFirst(),
                arguments.size() > 1 ? toInteger(name, arguments, 1) : new Constant(new Value(DataType.INTEGER, 1L)),
                unified.getLast());
    }

    private Expression toInteger(String name, List<Expression> arguments, int index) {
        if (!TypeCoercion.canCast(arguments.get(index).type(), DataType.INTEGER, CastContext.IMPLICIT)) {
            throw createUndefinedError(name, arguments);
        }
        return coercions.convert(arguments.get(index), DataType.INTEGER);
    }

    /** Every input becomes an argument of the placeholder, so that {@link Grouping} rewrites it. */
    private Expression createPlaceholder(AggregateCall function) {
        List<Expression> arguments = new ArrayList<>(keys);
        AggregateCall template = Plans.rewriteCalls(List.of(function), input -> QueryBinder.addColumn(arguments, input))
                .getFirst();
        WindowNode.Frame frame = window.frame();
        if (frame != null && frame.unit() == Unit.GROUPS && window.orderBy().isEmpty()) {
            throw SqlState.WINDOWING_ERROR.toException("GROUPS mode requires an ORDER BY clause");
        }
        WindowCall call = frame == null
                ? WindowCall.of(template)
                : new WindowCall(
                        template,
                        frame.unit(),
                        bindBound(frame.unit(), frame.start()),
                        bindBound(frame.unit(), frame.end()),
                        frame.exclusion());
        return context.getPlaceholders()
                .add(
                        new WindowFunction(
                                call, window.partitionBy().size(), QueryBinder.toDirections(window.orderBy())),
                        arguments,
                        function.type());
    }

    private WindowCall.Bound bindBound(Unit unit, WindowNode.FrameBound bound) {
        ExpressionNode node = bound.distance();
        if (node == null) {
            return new WindowCall.Bound(bound.kind(), null);
        }
        Expression distance = binder.withClause(Clause.WINDOW_FRAME).bind(node);
        if (!Expressions.getReferencedColumns(distance).isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    node.offset(),
                    "argument of %s must not contain variables",
                    unit);
        }
        return new WindowCall.Bound(
                bound.kind(),
                unit == Unit.RANGE
                        ? convertRangeDistance(distance)
                        : coercions.coerceArgument(unit.name(), distance, DataType.BIGINT, node.offset()));
    }

    private Expression convertRangeDistance(Expression distance) {
        if (window.orderBy().size() != 1) {
            throw SqlState.WINDOWING_ERROR.toException(
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        DataType keyType = keys.getLast().type();
        DataType type = switch (keyType.kind()) {
            case SMALLINT, INTEGER, BIGINT -> DataType.BIGINT;
            case NUMERIC -> DataType.NUMERIC;
            case REAL, DOUBLE -> DataType.DOUBLE;
            case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> DataType.INTERVAL;
            default -> null;
        };
        if (type == null || !TypeCoercion.canCast(distance.type(), type, CastContext.IMPLICIT)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "RANGE with offset PRECEDING/FOLLOWING is not supported for column type %s and offset type %s",
                    keyType, distance.type());
        }
        return coercions.convert(distance, type);
    }

    private static SonmarException createUndefinedError(String name, List<Expression> arguments) {
        return SqlState.UNDEFINED_FUNCTION.toException(
                "function %s(%s) does not exist",
                name,
                arguments.stream().map(argument -> argument.type().toString()).collect(Collectors.joining(", ")));
    }
}
