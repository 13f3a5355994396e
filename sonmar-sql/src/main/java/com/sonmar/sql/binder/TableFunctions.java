package com.sonmar.sql.binder;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.SqlException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Resolves the set-returning functions. */
final class TableFunctions {
    private static final String CUT_OFFSETS = "sonmar.cut_offsets";
    private static final Set<String> NAMES = Set.of("generate_series", "unnest", CUT_OFFSETS);
    private static final List<String> CUT_OFFSETS_NAMES =
            List.of("table_name", "snapshot_id", "bucket", "archive_offset", "end_offset");
    private static final List<DataType> CUT_OFFSETS_TYPES =
            List.of(DataType.TEXT, DataType.BIGINT, DataType.INTEGER, DataType.BIGINT, DataType.BIGINT);
    private static final List<DataType> SERIES_TYPES =
            List.of(DataType.INTEGER, DataType.BIGINT, DataType.NUMERIC, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);

    private TableFunctions() {}

    static boolean isTableFunction(String name) {
        return NAMES.contains(name);
    }

    /** Binds a function in FROM. A scalar function gives one row. */
    static BoundQuery bind(ExpressionBinder binder, FunctionCall call) {
        BindContext context = binder.getEnvironment().context();
        String name = call.name();
        if (!isTableFunction(name)) {
            return new BoundQuery(context.getRelations().createSingleRow(), List.of(name), List.of(binder.bind(call)));
        }
        List<Expression> arguments = binder.bindAll(call.arguments());
        if (!arguments.stream().allMatch(FunctionBinder::isConstant)) {
            throw SqlException.forUnsupported(call.offset(), name + " with arguments that are not constants");
        }
        List<DataType> types = Coercions.getTypes(arguments);
        List<DataType> targets = switch (name) {
            case CUT_OFFSETS -> List.of(DataType.TEXT);
            case "unnest" ->
                types.stream().filter(type -> type.kind() == TypeKind.ARRAY).toList();
            default -> findSeriesSignature(types);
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
            default -> List.of(targets.getFirst());
        };
        PlanNode plan =
                new PlanNode.TableFunction(name, context.getCoercions().convertAll(arguments, targets), outputTypes);
        List<String> names =
                name.equals(CUT_OFFSETS) ? CUT_OFFSETS_NAMES : Collections.nCopies(outputTypes.size(), name);
        return BoundQuery.of(context.getRelations().createLeaf(plan), names);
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
