package com.sonmar.sql.binder;

import com.google.common.collect.Maps;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.binder.Placeholders.RowSet;
import com.sonmar.sql.statement.CatalogMap;
import com.sonmar.sql.statement.SessionValue;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Binds function calls, including aggregates and the functions that the function resolver cannot know. */
final class FunctionBinder {
    private static final Map<String, DataType> CAST_FUNCTIONS = Maps.uniqueIndex(
            List.of(
                    DataType.BOOLEAN,
                    DataType.SMALLINT,
                    DataType.INTEGER,
                    DataType.BIGINT,
                    DataType.REAL,
                    DataType.DOUBLE,
                    DataType.TEXT,
                    TypeOids.NAME,
                    DataType.DATE,
                    DataType.TIMESTAMPTZ,
                    DataType.UUID,
                    DataType.BYTEA,
                    DataType.JSON,
                    DataType.JSONB,
                    DataType.OID),
            TypeOids::getTypeName);

    private final ExpressionBinder binder;
    private final BindContext context;
    private final Coercions coercions;

    FunctionBinder(ExpressionBinder binder) {
        this.binder = binder;
        context = binder.getEnvironment().context();
        coercions = context.getCoercions();
    }

    Expression bindCall(FunctionCall call) {
        if (JsonCalls.rewriteCall(call, binder.getScope()) instanceof ExpressionNode rewritten) {
            return binder.bind(rewritten);
        }
        String name = call.name();
        if (call.window() != null) {
            return new WindowBinder(binder, call.window()).bindCall(call);
        }
        if (AggregateBinder.isAggregate(name) || HypotheticalRanks.isHypothetical(call)) {
            return AggregateBinder.bindGrouped(binder, call);
        }
        if (WindowBinder.isWindowFunction(name)) {
            throw SqlState.WRONG_OBJECT_TYPE.toException("window function %s requires an OVER clause", name);
        }
        Expression result = TableFunctionSignatures.isTableFunction(name) ? bindRowSet(call) : bindScalarCall(call);
        if (call.star()
                || call.distinct()
                || call.filter() != null
                || !call.orderBy().isEmpty()) {
            throw SqlState.WRONG_OBJECT_TYPE.toException(
                    "*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function", name);
        }
        return result;
    }

    private Expression bindScalarCall(FunctionCall call) {
        String name = context.getSqlFunctions().resolveName(call.name());
        List<Expression> arguments = binder.bindAll(call.arguments());
        ParameterTable parameters = context.getParameters();
        DataType castType = arguments.size() == 1 ? CAST_FUNCTIONS.get(name) : null;
        if (castType != null && TypeCoercion.canCast(arguments.getFirst().type(), castType, CastContext.EXPLICIT)) {
            return coercions.coerce(arguments.getFirst(), castType, CastContext.EXPLICIT);
        }
        SqlFunctions functions = context.getSqlFunctions();
        if (name.equals("lookup") && functions.isInBody()) {
            return functions.createLookup(
                    arguments.getFirst(), CatalogMap.valueOf(getConstantText(call, arguments, 1)));
        }
        return switch (name) {
            case "coalesce", "greatest", "least" -> {
                if (arguments.isEmpty()) {
                    throw SqlState.SYNTAX_ERROR.toException("syntax error: %s requires an argument", name);
                }
                List<Expression> unified = coercions.unify(name.toUpperCase(Locale.ROOT), arguments);
                yield name.equals("coalesce") ? new Coalesce(unified) : coercions.createCall(name, unified);
            }
            case "extract" -> {
                String field = getConstantText(call, arguments, 0);
                List<Expression> source = arguments.subList(1, arguments.size());
                checkArgumentCount(call, 2, 2);
                yield coercions.createCall(
                        FunctionResolver.resolveExtract(field, source.getFirst().type()), source);
            }
            case "pg_typeof" -> {
                checkArgumentCount(call, 1, 1);
                Expression type = new Constant(new Value(DataType.of(TypeKind.REGTYPE), (long)
                        TypeOids.getOid(arguments.getFirst().type())));
                // An aggregate in the argument must still group the query.
                yield new Expression.Case(
                        List.of(new Expression.IsNull(coercions.resolveUnknown(arguments.getFirst()))),
                        List.of(type),
                        type);
            }
            // Release 0.1.0 stored views whose untyped positions are integers. New text with those is refused.
            case "substring" ->
                coercions.createCall(
                        context.getNamedRelations().isInStoredView()
                                        && arguments.size() == 3
                                        && Coercions.getTypes(arguments.subList(1, 3)).stream()
                                                .allMatch(DataType.UNKNOWN::equals)
                                ? "substr"
                                : name,
                        arguments);
            case TimeBucketBinder.NAME -> new TimeBucketBinder(coercions).bindCall(arguments);
            case "array_to_json" -> coercions.createCall("to_json", arguments);
            case "json_extract_path", "json_extract_path_text", "jsonb_extract_path", "jsonb_extract_path_text" -> {
                checkArgumentCount(call, 2, Integer.MAX_VALUE);
                yield functions.inlineCall(
                        name,
                        List.of(
                                arguments.getFirst(),
                                coercions.createCall("array", arguments.subList(1, arguments.size()))));
            }
            case "pg_backend_pid" -> {
                checkArgumentCount(call, 0, 0);
                yield context.bindSessionValue(new SessionValue.BackendProcessId(), DataType.INTEGER);
            }
            case "session_user" -> context.bindSessionValue(new SessionValue.SessionUserName(), DataType.TEXT);
            case "current_user", "current_role", "user" ->
                context.bindSessionValue(new SessionValue.UserName(), DataType.TEXT);
            case "write nonce" -> parameters.addSessionValue(new SessionValue.WriteNonce(), DataType.TEXT);
            case "random" -> {
                checkArgumentCount(call, 0, 0);
                yield context.getCallSites().createRandomCall();
            }
            case "grouping" -> bindGrouping(arguments);
            default ->
                SqlFunctions.isDefined(name)
                        ? functions.inlineCall(name, arguments)
                        : coercions.createCall(name, arguments);
        };
    }

    private Expression bindRowSet(FunctionCall call) {
        Clause clause = binder.getClause();
        if (clause != Clause.SELECT && clause != Clause.GROUP_BY && clause != Clause.ORDER_BY) {
            throw SqlException.forUnsupported(call.offset(), "a set-returning function in " + clause.getDescription());
        }
        PlanNode.TableFunction function = TableFunctionSignatures.resolve(binder, call);
        if (function.types().size() != 1) {
            throw SqlException.forUnsupported(call.offset(), "a row as a value");
        }
        return context.getPlaceholders()
                .add(
                        new RowSet(function.function()),
                        function.arguments(),
                        function.types().getFirst());
    }

    private Expression bindGrouping(List<Expression> arguments) {
        if (!binder.getClause().allowsAggregates()) {
            throw SqlState.GROUPING_ERROR.toException(
                    "grouping operations are not allowed in %s",
                    binder.getClause().getDescription());
        }
        if (arguments.isEmpty() || arguments.size() >= Integer.SIZE) {
            throw SqlState.SYNTAX_ERROR.toException(
                    "GROUPING must have 1 to 31 arguments, but has %d", arguments.size());
        }
        return context.getPlaceholders().add(new Placeholders.GroupingFunction(), arguments, DataType.INTEGER);
    }

    /** Returns whether {@code expression} can be evaluated without an input row. */
    static boolean isConstant(Expression expression) {
        return !Expressions.anyMatch(
                expression,
                node -> node instanceof ColumnReference
                        || Placeholders.isPlaceholder(node)
                        || OuterReferences.isOuterReference(node));
    }

    private static String getConstantText(FunctionCall call, List<Expression> arguments, int index) {
        if (index < arguments.size()
                && arguments.get(index) instanceof Constant constant
                && constant.value().object() instanceof ByteString text) {
            return text.toString();
        }
        throw SqlException.forUnsupported(call.offset(), call.name() + " with a name that is not a literal");
    }

    private static void checkArgumentCount(FunctionCall call, int min, int max) {
        int count = call.arguments().size();
        if (count < min || count > max) {
            throw SqlState.UNDEFINED_FUNCTION.toException(
                    "function %s with %d arguments does not exist", call.name(), count);
        }
    }
}
