package com.sonmar.sql.binder;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.scalar.Identifiers;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Resolves the set-returning functions. */
final class TableFunctionSignatures {
    private static final String CUT_OFFSETS = "sonmar.cut_offsets";
    private static final Map<String, List<DataType>> JSONB_OUTPUT_TYPES = Map.of(
            "jsonb_array_elements",
            List.of(DataType.JSONB),
            "jsonb_array_elements_text",
            List.of(DataType.TEXT),
            "jsonb_object_keys",
            List.of(DataType.TEXT),
            "jsonb_each",
            List.of(DataType.TEXT, DataType.JSONB),
            "jsonb_each_text",
            List.of(DataType.TEXT, DataType.TEXT));
    private static final Set<String> NAMES = Set.of(
            "generate_series",
            "unnest",
            "generate_subscripts",
            "regexp_split_to_table",
            "string_to_table",
            "json_each",
            "json_each_text",
            "pg_get_keywords",
            "pg_options_to_table",
            CUT_OFFSETS);
    /** The scalar function "NAME rows" returns the rows of each of these as an array. */
    private static final Set<String> UNNESTED_NAMES = Set.of(
            "regexp_matches",
            "json_array_elements",
            "json_array_elements_text",
            "json_object_keys",
            "jsonb_path_query",
            "information_schema._pg_expandarray");

    private static final List<String> CUT_OFFSETS_NAMES =
            List.of("table_name", "snapshot_id", "bucket", "archive_offset", "end_offset");
    private static final List<DataType> CUT_OFFSETS_TYPES =
            List.of(DataType.TEXT, DataType.BIGINT, DataType.INTEGER, DataType.BIGINT, DataType.BIGINT);
    private static final List<DataType> SERIES_TYPES =
            List.of(DataType.INTEGER, DataType.BIGINT, DataType.NUMERIC, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);

    private TableFunctionSignatures() {}

    static boolean isTableFunction(String name) {
        return NAMES.contains(name) || UNNESTED_NAMES.contains(name) || JSONB_OUTPUT_TYPES.containsKey(name);
    }

    /** Binds a function in FROM. A scalar function gives one row. */
    static BoundQuery bind(ExpressionBinder binder, FromItem.FunctionTable table) {
        BindContext context = binder.getEnvironment().context();
        FunctionCall call = table.call();
        RowSource source = new RowSource(context, context.getRelations().createSingleRow());
        Relation rows;
        if (isTableFunction(call.name()) && call.window() == null) {
            PlanNode.TableFunction function = resolve(binder, call);
            if (!table.withOrdinality() && function.arguments().stream().allMatch(FunctionBinder::isConstant)) {
                rows = context.getRelations().createLeaf(function);
            } else {
                List<Expression> arguments = source.resolveAll(function.arguments());
                rows = source.getRelation()
                        .expand(List.of(new PlanNode.TableFunction(function.function(), arguments, function.types())));
                rows = rows.project(rows.getColumns()
                        .subList(
                                source.getRelation().getColumnCount(),
                                rows.getColumnCount() - (table.withOrdinality() ? 0 : 1)));
            }
        } else {
            Expression value = source.resolve(binder.bind(call));
            rows = source.getRelation()
                    .project(
                            table.withOrdinality()
                                    ? List.of(value, new Expression.Constant(Value.ofBigint(1)))
                                    : List.of(value));
        }
        List<String> names =
                new ArrayList<>(getColumnNames(table, rows.getColumnCount() - (table.withOrdinality() ? 1 : 0)));
        if (table.withOrdinality()) {
            names.add("ordinality");
        }
        return BoundQuery.of(rows, names);
    }

    private static List<String> getColumnNames(FromItem.FunctionTable table, int columnCount) {
        return switch (table.call().name()) {
            case CUT_OFFSETS -> CUT_OFFSETS_NAMES;
            case "jsonb_array_elements",
                    "jsonb_array_elements_text",
                    "json_array_elements",
                    "json_array_elements_text" -> List.of("value");
            case "jsonb_each", "jsonb_each_text", "json_each", "json_each_text" -> List.of("key", "value");
            case "pg_get_keywords" -> List.of("word");
            case "pg_options_to_table" -> List.of("option_name", "option_value");
            default ->
                Collections.nCopies(
                        columnCount,
                        columnCount == 1 && table.alias() != null
                                ? table.alias().name()
                                : ColumnLabels.getFunctionLabel(table.call()));
        };
    }

    /** Resolves a set-returning function. Its arguments may read columns and contain placeholders. */
    static PlanNode.TableFunction resolve(ExpressionBinder binder, FunctionCall call) {
        Coercions coercions = binder.getEnvironment().context().getCoercions();
        List<Expression> arguments = binder.bindAll(call.arguments());
        return switch (call.name()) {
            case "generate_subscripts" ->
                resolveSignature(coercions, call, "generate_series", toSubscriptSeries(coercions, call, arguments));
            case "regexp_split_to_table", "string_to_table" ->
                resolveSignature(
                        coercions,
                        call,
                        "unnest",
                        List.of(coercions.createCall(call.name().replace("table", "array"), arguments)));
            case "json_each", "json_each_text" ->
                resolveSignature(
                        coercions,
                        call,
                        "unnest",
                        List.of(
                                coercions.createCall("json_object_keys rows", arguments),
                                coercions.createCall(call.name() + " rows", arguments)));
            case "pg_options_to_table" -> {
                SqlFunctions functions = binder.getEnvironment().context().getSqlFunctions();
                yield resolveSignature(
                        coercions,
                        call,
                        "unnest",
                        List.of(
                                functions.inlineCall("catalog.option_names", arguments),
                                functions.inlineCall("catalog.option_values", arguments)));
            }
            case "pg_get_keywords" ->
                resolveSignature(
                        coercions,
                        call,
                        "unnest",
                        List.of(new Expression.Constant(new Value(
                                DataType.ofArray(DataType.TEXT),
                                Identifiers.QUOTED_KEYWORDS.stream()
                                        .sorted()
                                        .map(ByteString::ofUtf8)
                                        .toList()))));
            case String name
            when UNNESTED_NAMES.contains(name) ->
                resolveSignature(coercions, call, "unnest", List.of(coercions.createCall(name + " rows", arguments)));
            default -> resolveSignature(coercions, call, call.name(), arguments);
        };
    }

    /** Converts the arguments of generate_subscripts to those of generate_series. */
    private static List<Expression> toSubscriptSeries(
            Coercions coercions, FunctionCall call, List<Expression> arguments) {
        List<Expression> dimension = arguments.size() == 3 ? arguments.subList(0, 2) : arguments;
        Expression lower = coercions.createCall("array_lower", dimension);
        Expression upper = coercions.createCall("array_upper", dimension);
        if (arguments.size() != 3) {
            return List.of(lower, upper);
        }
        Expression reverse =
                coercions.coerceArgument(call.name(), arguments.getLast(), DataType.BOOLEAN, call.offset());
        Expression step = coercions.createCall(
                "-",
                List.of(
                        coercions.coerce(
                                new Expression.Logical(Expression.LogicalOperator.NOT, List.of(reverse)),
                                DataType.INTEGER,
                                CastContext.EXPLICIT),
                        coercions.coerce(reverse, DataType.INTEGER, CastContext.EXPLICIT)));
        return List.of(
                new Expression.Case(List.of(reverse), List.of(upper), lower),
                new Expression.Case(List.of(reverse), List.of(lower), upper),
                step);
    }

    private static PlanNode.TableFunction resolveSignature(
            Coercions coercions, FunctionCall call, String name, List<Expression> arguments) {
        List<DataType> types = Coercions.getTypes(arguments);
        List<DataType> targets = switch (name) {
            case CUT_OFFSETS -> List.of(DataType.TEXT);
            case "unnest" ->
                types.stream().filter(type -> type.kind() == TypeKind.ARRAY).toList();
            case "generate_series" -> findSeriesSignature(types);
            default -> List.of(DataType.JSONB);
        };
        if (types.isEmpty() || !isConvertible(types, targets)) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    call.offset(),
                    "function %s(%s) does not exist",
                    name,
                    types.stream().map(DataType::toString).collect(Collectors.joining(", ")));
        }
        List<DataType> outputTypes = switch (name) {
            case CUT_OFFSETS -> CUT_OFFSETS_TYPES;
            case "unnest" ->
                types.stream().map(type -> requireNonNull(type.elementType())).toList();
            default -> JSONB_OUTPUT_TYPES.getOrDefault(name, List.of(targets.getFirst()));
        };
        return new PlanNode.TableFunction(name, coercions.convertAll(arguments, targets), outputTypes);
    }

    /** Returns the narrowest signature, or none. Dates take timestamptz, which is their category's preferred type. */
    private static List<DataType> findSeriesSignature(List<DataType> types) {
        if (types.size() < 2 || types.size() > 3) {
            return List.of();
        }
        if (types.stream().allMatch(DataType.UNKNOWN::equals)) {
            throw SqlState.AMBIGUOUS_FUNCTION.toException(
                    "function generate_series of untyped arguments is not unique");
        }
        for (DataType type : SERIES_TYPES) {
            boolean isTimestamp = type.equals(DataType.TIMESTAMP);
            List<DataType> signature = isTimestamp || type.equals(DataType.TIMESTAMPTZ)
                    ? List.of(type, type, DataType.INTERVAL)
                    : Collections.nCopies(types.size(), type);
            if (isConvertible(types, signature) && (!isTimestamp || types.contains(type))) {
                return signature;
            }
        }
        return List.of();
    }

    private static boolean isConvertible(List<DataType> types, List<DataType> targets) {
        return types.size() == targets.size()
                && IntStream.range(0, types.size())
                        .allMatch(index ->
                                TypeCoercion.canCast(types.get(index), targets.get(index), CastContext.IMPLICIT));
    }
}
