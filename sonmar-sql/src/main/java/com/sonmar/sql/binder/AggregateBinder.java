package com.sonmar.sql.binder;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.aggregate.AggregateResolver;
import com.sonmar.execution.aggregate.CollectingAggregate;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.JsonbSortKey;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.binder.Placeholders.Aggregation;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a call of an aggregate to an expression over the aggregates that the executor has. */
final class AggregateBinder {
    private final ExpressionBinder binder;
    private final Coercions coercions;
    private final FunctionCall call;
    private final List<Expression> arguments;
    private final List<Expression> sortKeys;
    private final @Nullable Expression filter;

    /** {@code binder} is that of the arguments. */
    AggregateBinder(ExpressionBinder binder, FunctionCall call) {
        this.binder = binder;
        this.call = call;
        coercions = binder.getEnvironment().context().getCoercions();
        arguments = call.arguments().stream().map(this::bindArgument).toList();
        VolatileKeys volatileKeys = VolatileKeys.of(call.withinGroup() ? List.of() : arguments);
        sortKeys = call.orderBy().stream()
                .map(item -> volatileKeys.addKey(binder.bind(item.expression())))
                .map(key -> key.type().kind() == TypeKind.UNKNOWN && call.name().equals("percentile_cont")
                        ? coercions.convert(key, DataType.DOUBLE)
                        : call.withinGroup() && WindowBinder.isWindowFunction(call.name())
                                ? key
                                : coercions.resolveUnknown(key))
                .toList();
        filter = call.filter() == null
                ? null
                : binder.withClause(Clause.AGGREGATE).bindCondition("FILTER", call.filter());
    }

    static boolean isAggregate(String name) {
        return AggregateResolver.isAggregate(name)
                || CollectingAggregate.find(name) != null
                || Regressions.isRegression(name);
    }

    static boolean isOrderedSet(String name) {
        return name.equals("percentile_cont") || name.equals("percentile_disc") || name.equals("mode");
    }

    static DataType getArrayType(DataType elementType) {
        if (elementType.kind() == TypeKind.ARRAY) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("an array of arrays is not supported");
        }
        return DataType.ofArray(elementType);
    }

    /** Binds an aggregate without OVER. As in PostgreSQL, it belongs to the innermost query whose columns it reads. */
    static Expression bindGrouped(ExpressionBinder binder, FunctionCall call) {
        AggregateBinder aggregate = new AggregateBinder(binder.withClause(Clause.AGGREGATE), call);
        Correlation owner = aggregate.findOuterOwner();
        Clause clause = owner == null ? binder.getClause() : owner.getClause();
        if (!clause.allowsAggregates()) {
            throw SqlState.GROUPING_ERROR.toException(
                    "aggregate functions are not allowed in %s", clause.getDescription());
        }
        Placeholders placeholders = binder.getEnvironment().context().getPlaceholders();
        return aggregate.lower(part -> {
            if (owner == null) {
                return placeholders.add(new Aggregation(part), List.of(), part.type());
            }
            AggregateCall outer = Plans.rewriteCalls(
                            List.of(part),
                            expression -> OuterReferences.substituteValues(expression, owner.getBindings()))
                    .getFirst();
            return owner.addReference(placeholders.add(new Aggregation(outer), List.of(), outer.type()));
        });
    }

    /** {@code toResult} returns the expression that reads the result of one aggregate of the executor. */
    Expression lower(Function<AggregateCall, Expression> toResult) {
        String name = call.name();
        if (name.equals("count") && arguments.isEmpty() && !call.star()) {
            throw SqlState.WRONG_OBJECT_TYPE.toException(
                    "count(*) must be used to call a parameterless aggregate function");
        }
        if (HypotheticalRanks.isHypothetical(call) && arguments.size() == sortKeys.size()) {
            if (!arguments.stream().allMatch(FunctionBinder::isConstant)) {
                throw SqlException.forUnsupported(
                        call.offset(), name + " WITHIN GROUP with an argument that is not a constant");
            }
            return new HypotheticalRanks(coercions, filter, toResult).createResult(call, arguments, sortKeys);
        }
        if (call.withinGroup() != isOrderedSet(name) || sortKeys.size() > (call.withinGroup() ? 1 : sortKeys.size())) {
            throw createUndefinedError();
        }
        if (call.distinct()
                && !Plans.rewriteAll(
                                arguments,
                                argument -> argument.type().kind() == TypeKind.UNKNOWN
                                        ? Expressions.cast(argument, DataType.TEXT)
                                        : argument)
                        .containsAll(sortKeys)) {
            throw SqlState.INVALID_COLUMN_REFERENCE.toException(
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        if (call.withinGroup() && JsonbSortKey.findKeyType(sortKeys.getFirst().type()) != null) {
            throw SqlException.forUnsupported(call.offset(), name + " of jsonb");
        }
        if (CollectingAggregate.find(name) instanceof CollectingAggregate aggregate) {
            return toResult.apply(resolveCollecting(aggregate));
        }
        if (Regressions.isRegression(name)) {
            if (call.distinct()) {
                throw SqlException.forUnsupported(call.offset(), name + " with DISTINCT");
            }
            if (arguments.size() != 2
                    || !arguments.stream()
                            .allMatch(argument ->
                                    TypeCoercion.canCast(argument.type(), DataType.DOUBLE, CastContext.IMPLICIT))) {
                throw createUndefinedError();
            }
            return new Regressions(coercions, arguments, filter, toResult).createResult(name);
        }
        return call.withinGroup() ? lowerPercentile(toResult) : toResult.apply(resolveMergeable(name, arguments));
    }

    /** Rows are not values, but they can be counted. */
    private Expression bindArgument(ExpressionNode node) {
        if (node instanceof ExpressionNode.RowConstructor row
                && !row.fields().isEmpty()
                && (call.name().equals("count") || call.name().equals("approx_count_distinct"))) {
            return RowKeys.createKey(coercions, binder.bindAll(row.fields()));
        }
        if (node instanceof ExpressionNode.Star star
                && star.qualifier() instanceof RelationName name
                && call.name().equals("count")
                && !call.distinct()
                && binder.getScope().findTable(name) instanceof Scope.Table table
                && table.fields().size() > binder.getScope().expandStar(star).size()) {
            // A stored row has a bucket unless an outer join made it NULL.
            return table.fields().get(binder.getScope().expandStar(star).size()).value();
        }
        return binder.bind(node);
    }

    private @Nullable Correlation findOuterOwner() {
        List<Expression> inputs = Stream.of(arguments.stream(), sortKeys.stream(), Stream.ofNullable(filter))
                .flatMap(stream -> stream)
                .toList();
        if (!ColumnMapping.findColumns(inputs).isEmpty()) {
            return null;
        }
        for (Correlation correlation : binder.getEnvironment().correlations()) {
            for (PlanNode.Binding binding : correlation.getBindings()) {
                if (inputs.stream().anyMatch(input -> Expressions.anyMatch(input, binding.parameter()::equals))) {
                    return correlation;
                }
            }
        }
        return null;
    }

    /** An array of fractions becomes one aggregate for each, which share a pass. */
    private Expression lowerPercentile(Function<AggregateCall, Expression> toResult) {
        if (arguments.size() != 1) {
            throw createUndefinedError();
        }
        Expression value = sortKeys.getFirst();
        Function<Expression, Expression> toPercentile = fraction -> toResult.apply(resolveMergeable(
                call.name(),
                call.orderBy().getFirst().descending()
                        ? List.of(value, fraction, Expressions.TRUE)
                        : List.of(value, fraction)));
        Expression fractions = arguments.getFirst();
        if (fractions.type().kind() != TypeKind.ARRAY) {
            return toPercentile.apply(fractions);
        }
        if (!(fractions instanceof Expression.Call array) || !array.function().equals("array")) {
            throw SqlException.forUnsupported(
                    call.offset(), "an array of percentile fractions that is not an ARRAY constructor");
        }
        Expression hasValues = RowSource.isPositive(toResult.apply(resolveMergeable("count", List.of(value))));
        return RowSource.applyGuard(
                hasValues,
                coercions.createCall(
                        "array", array.arguments().stream().map(toPercentile).toList()));
    }

    /** The result of these aggregates does not depend on the order of the rows, so ORDER BY is ignored. */
    private AggregateCall resolveMergeable(String name, List<Expression> inputs) {
        AggregateResolver.ResolvedAggregate resolved = AggregateResolver.resolve(name, Coercions.getTypes(inputs));
        if (name.contains("percentile") && !FunctionBinder.isConstant(inputs.get(1))) {
            throw SqlException.forUnsupported(call.offset(), "a percentile fraction that is not a constant");
        }
        List<Expression> converted = coercions.convertAll(inputs, resolved.argumentTypes());
        boolean comparesValues = call.distinct() || name.equals("approx_count_distinct");
        return new AggregateCall(
                resolved.function(),
                comparesValues ? Plans.rewriteAll(converted, JsonbSortKey::toKey) : converted,
                call.distinct(),
                filter,
                resolved.resultType());
    }

    /** DISTINCT sorts by all arguments, so that duplicates are adjacent. */
    private AggregateCall resolveCollecting(CollectingAggregate aggregate) {
        int expectedCount = switch (aggregate) {
            case MODE -> 0;
            case STRING_AGG, JSONB_OBJECT_AGG -> 2;
            default -> 1;
        };
        if (arguments.size() != expectedCount) {
            throw createUndefinedError();
        }
        List<Expression> inputs = new ArrayList<>(
                switch (aggregate) {
                    case MODE -> sortKeys;
                    case ARRAY_AGG -> List.of(coercions.resolveUnknown(arguments.getFirst()));
                    case STRING_AGG ->
                        convertArguments(
                                arguments.getFirst().type().kind() == TypeKind.BYTEA ? DataType.BYTEA : DataType.TEXT);
                    case JSONB_AGG -> List.of(toJsonb(arguments.getFirst()));
                    case JSONB_OBJECT_AGG ->
                        List.of(coercions.convert(arguments.getFirst(), DataType.TEXT), toJsonb(arguments.getLast()));
                    case BIT_AND, BIT_OR, BIT_XOR ->
                        convertArguments(
                                Numerics.isInteger(arguments.getFirst().type().kind())
                                        ? arguments.getFirst().type()
                                        : DataType.BIGINT);
                });
        DataType type = switch (aggregate) {
            case ARRAY_AGG -> getArrayType(inputs.getFirst().type());
            case JSONB_OBJECT_AGG -> DataType.JSONB;
            default -> inputs.getFirst().type();
        };
        List<SortKey> order = new ArrayList<>();
        for (QueryNode.SortItem item : call.orderBy()) {
            order.add(new SortKey(
                    QueryBinder.addColumn(inputs, JsonbSortKey.toKey(sortKeys.get(order.size())))
                            .index(),
                    item.descending(),
                    item.nullsFirst()));
        }
        for (int index = 0; call.distinct() && index < arguments.size(); index++) {
            Expression argument =
                    arguments.get(index).type().kind() == TypeKind.UNKNOWN ? inputs.get(index) : arguments.get(index);
            order.add(new SortKey(
                    QueryBinder.addColumn(inputs, JsonbSortKey.toKey(argument)).index(), false, false));
        }
        return new AggregateCall(call.name(), List.copyOf(inputs), call.distinct(), filter, type, List.copyOf(order));
    }

    private List<Expression> convertArguments(DataType type) {
        if (!arguments.stream()
                .allMatch(argument -> TypeCoercion.canCast(argument.type(), type, CastContext.IMPLICIT))) {
            throw createUndefinedError();
        }
        return Plans.rewriteAll(arguments, argument -> coercions.convert(argument, type));
    }

    private Expression toJsonb(Expression value) {
        return value.type().kind() == TypeKind.JSONB ? value : coercions.createCall("to_jsonb", List.of(value));
    }

    private SonmarException createUndefinedError() {
        String types = Stream.concat(arguments.stream(), call.withinGroup() ? sortKeys.stream() : Stream.empty())
                .map(argument -> argument.type().toString())
                .collect(Collectors.joining(", "));
        return SqlState.UNDEFINED_FUNCTION.toException(
                "function %s(%s)%s does not exist", call.name(), types, call.withinGroup() ? " WITHIN GROUP" : "");
    }
}
