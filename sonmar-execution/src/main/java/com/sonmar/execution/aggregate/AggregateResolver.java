package com.sonmar.execution.aggregate;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.AggregateCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Resolves aggregate calls to PostgreSQL's argument and result types.
 *
 * <p>{@code percentile_cont(f) WITHIN GROUP (ORDER BY x)} has the arguments {@code (x, f)}, as has {@code
 * percentile_disc}; a third, boolean argument is true for a descending order.
 */
public final class AggregateResolver {
    private static final Map<String, AggregateFunction> FUNCTIONS_BY_NAME = indexFunctions();
    private static final Set<TypeKind> KINDS_WITHOUT_EXTREMA =
            Set.of(TypeKind.BOOLEAN, TypeKind.UUID, TypeKind.BYTEA, TypeKind.JSONB);

    private AggregateResolver() {}

    /** The {@link AggregateCall#function} ID, the types to which the arguments must be cast, and the result type. */
    public record ResolvedAggregate(String function, List<DataType> argumentTypes, DataType resultType) {}

    public static boolean isAggregate(String name) {
        return FUNCTIONS_BY_NAME.containsKey(name);
    }

    /** Resolves a call, or throws SQLSTATE 42883. {@code count(*)} has no argument types. */
    public static ResolvedAggregate resolve(String name, List<DataType> argumentTypes) {
        AggregateFunction function = FUNCTIONS_BY_NAME.get(name);
        ResolvedAggregate resolved = function == null ? null : findSignature(function, argumentTypes);
        if (resolved == null) {
            String types =
                    argumentTypes.stream().map(type -> type.kind().getSqlName()).collect(Collectors.joining(", "));
            throw new SonmarException(
                    SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + types + ") does not exist");
        }
        return resolved;
    }

    private static @Nullable ResolvedAggregate findSignature(AggregateFunction function, List<DataType> types) {
        if (types.isEmpty()) {
            return function == AggregateFunction.COUNT
                    ? new ResolvedAggregate(function.getId(), types, DataType.BIGINT)
                    : null;
        }
        DataType valueType = findValueType(function, types.getFirst());
        if (valueType == null) {
            return null;
        }
        List<DataType> argumentTypes = new ArrayList<>(List.of(valueType));
        boolean takesFraction = function.isOrderedSet() || function == AggregateFunction.APPROX_PERCENTILE;
        if (takesFraction && types.size() > 1 && isCastableToDouble(types.get(1))) {
            argumentTypes.add(DataType.DOUBLE);
        } else if (takesFraction) {
            return null;
        }
        if (function.isOrderedSet() && types.size() == 3) {
            argumentTypes.add(DataType.BOOLEAN);
        }
        return argumentTypes.size() == types.size()
                ? new ResolvedAggregate(function.getId(), argumentTypes, getResultType(function, valueType))
                : null;
    }

    private static @Nullable DataType findValueType(AggregateFunction function, DataType type) {
        TypeKind kind = type.kind();
        return switch (function) {
            case COUNT, APPROX_COUNT_DISTINCT, PERCENTILE_DISC -> kind == TypeKind.UNKNOWN ? DataType.TEXT : type;
            case SUM, AVG -> isNumber(type) ? type : isDuration(kind) ? DataType.INTERVAL : null;
            case MIN, MAX -> {
                if (kind == TypeKind.UNKNOWN || kind == TypeKind.VARCHAR) {
                    yield DataType.TEXT;
                }
                yield KINDS_WITHOUT_EXTREMA.contains(kind) ? null : type;
            }
            case BOOL_AND, BOOL_OR -> kind == TypeKind.BOOLEAN || kind == TypeKind.UNKNOWN ? DataType.BOOLEAN : null;
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                isNumber(type) ? type : findValueType(AggregateFunction.APPROX_PERCENTILE, type);
            case APPROX_PERCENTILE -> isCastableToDouble(type) ? DataType.DOUBLE : null;
            case PERCENTILE_CONT ->
                isDuration(kind) ? DataType.INTERVAL : findValueType(AggregateFunction.APPROX_PERCENTILE, type);
            default -> null;
        };
    }

    /** PostgreSQL converts a time to an interval implicitly. */
    private static boolean isDuration(TypeKind kind) {
        return kind == TypeKind.INTERVAL || kind == TypeKind.TIME;
    }

    private static DataType getResultType(AggregateFunction function, DataType valueType) {
        return switch (function) {
            case COUNT, APPROX_COUNT_DISTINCT -> DataType.BIGINT;
            case SUM ->
                switch (valueType.kind()) {
                    case SMALLINT, INTEGER -> DataType.BIGINT;
                    case BIGINT, NUMERIC -> DataType.NUMERIC;
                    default -> valueType;
                };
            case AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                switch (valueType.kind()) {
                    case REAL, DOUBLE -> DataType.DOUBLE;
                    case INTERVAL -> valueType;
                    default -> DataType.NUMERIC;
                };
            default -> valueType;
        };
    }

    private static boolean isCastableToDouble(DataType type) {
        return isNumber(type) || type.kind() == TypeKind.UNKNOWN;
    }

    private static boolean isNumber(DataType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> true;
            default -> false;
        };
    }

    private static Map<String, AggregateFunction> indexFunctions() {
        Map<String, AggregateFunction> functions = new HashMap<>();
        for (AggregateFunction function : AggregateFunction.values()) {
            functions.put(function.getId(), function);
        }
        functions.values().removeIf(AggregateFunction::isCounted);
        functions.put("every", AggregateFunction.BOOL_AND);
        functions.put("variance", AggregateFunction.VAR_SAMP);
        functions.put("stddev", AggregateFunction.STDDEV_SAMP);
        return Map.copyOf(functions);
    }
}
