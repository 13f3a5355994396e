package com.sonmar.functions.scalar;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.JsonbSortKey;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Comparisons of any type: the operators, IS DISTINCT FROM, NULLIF, GREATEST and LEAST. */
final class ComparisonFunctions {
    private ComparisonFunctions() {}

    static void register(FunctionRegistry registry) {
        for (ComparisonOperator operator : ComparisonOperator.values()) {
            registry.define(operator.getSymbol())
                    .withTypeRule(ComparisonFunctions::deriveComparison)
                    .withTraits(Trait.NEVER_FAILS)
                    .implement(site -> createKernel(operator, site.getType(0)));
        }
        defineDistinct(registry, "is distinct from", ComparisonOperator.NOT_EQUAL);
        defineDistinct(registry, "is not distinct from", ComparisonOperator.EQUAL);
        registry.define("nullif")
                .withTypeRule(ComparisonFunctions::deriveNullIf)
                .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                .implement(ComparisonFunctions::createNullIfKernel);
        registry.define(JsonbSortKey.FUNCTION)
                .withTypeRule(types -> JsonbSortKey.findKeyType(types.getFirst()) instanceof DataType keyType
                        ? new Signature(types, keyType)
                        : null)
                .withTraits(Trait.NEVER_FAILS)
                .implementBoxed(row -> encodeJsonb(row.getObject(0)));
        defineExtreme(registry, "greatest", ComparisonOperator.GREATER);
        defineExtreme(registry, "least", ComparisonOperator.LESS);
    }

    private static @Nullable Signature deriveComparison(List<DataType> types) {
        DataType common = types.size() == 2 ? TypeCoercion.findComparisonType(types) : null;
        return common == null ? null : new Signature(List.of(common, common), DataType.BOOLEAN);
    }

    /** The result has the type that the first argument has as an operand of PostgreSQL's {@code =}. */
    private static @Nullable Signature deriveNullIf(List<DataType> types) {
        Signature comparison = deriveComparison(types);
        if (comparison == null) {
            return null;
        }
        DataType common = comparison.argumentTypes().getFirst();
        DataType first = types.getFirst();
        boolean isPromoted = first.kind() == TypeKind.UNKNOWN
                || first.kind() == TypeKind.VARCHAR
                || (Numerics.isExact(first.kind())
                        && first.kind() != common.kind()
                        && !Numerics.isInteger(common.kind()));
        DataType result =
                isPromoted ? DataType.of(first.kind() == TypeKind.VARCHAR ? TypeKind.TEXT : common.kind()) : first;
        if (first.kind() == TypeKind.UNKNOWN) {
            result = TypeCoercion.removeModifiers(common);
        }
        return new Signature(List.of(result, TypeCoercion.getComparisonType(List.of(result, types.get(1)))), result);
    }

    private static Kernel createNullIfKernel(CallSite site) {
        Kernel conversion =
                Casts.createKernel(site.getType(0), site.getType(1), Expression.CastContext.IMPLICIT, site.context());
        Kernel equality = createKernel(ComparisonOperator.EQUAL, site.getType(1));
        return (arguments, count) -> {
            Vector converted = conversion.apply(new Vector[] {arguments[0]}, count);
            LongVector equal = (LongVector) equality.apply(new Vector[] {converted, arguments[1]}, count);
            int[] equalRows = SharedArrays.getPool().takeInts(count);
            int equalCount = SimdKernels.selectRange(equal.values(), count, 1, 1, equalRows);
            if (equalCount == 0) {
                return arguments[0];
            }
            boolean[] nulls = SharedArrays.getPool().takeFlags(count);
            if (arguments[0].nulls() instanceof boolean[] previousNulls) {
                System.arraycopy(previousNulls, 0, nulls, 0, count);
            }
            for (int i = 0; i < equalCount; i++) {
                nulls[equalRows[i]] |= !equal.isNull(equalRows[i]);
            }
            return arguments[0].withNulls(nulls);
        };
    }

    private static void defineDistinct(FunctionRegistry registry, String name, ComparisonOperator operator) {
        registry.define(name)
                .withTypeRule(ComparisonFunctions::deriveComparison)
                .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                .implement(site -> {
                    Kernel comparison = createKernel(operator, site.getType(0));
                    return (arguments, count) -> {
                        LongVector compared = (LongVector) comparison.apply(arguments, count);
                        long[] results = compared.values();
                        for (int i = 0; i < count; i++) {
                            if (compared.isNull(i)) {
                                results[i] =
                                        operator.test(Boolean.compare(arguments[0].isNull(i), arguments[1].isNull(i)));
                            }
                        }
                        return new LongVector(results, null, count);
                    };
                });
    }

    private static void defineExtreme(FunctionRegistry registry, String name, ComparisonOperator operator) {
        registry.define(name)
                .withTypeRule(types -> {
                    DataType common = TypeCoercion.getCommonType(name.toUpperCase(Locale.ROOT), types);
                    return types.isEmpty() ? null : new Signature(Collections.nCopies(types.size(), common), common);
                })
                .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                .implement(site -> Kernels.withFallback(
                        (arguments, _) -> selectExtremeOfPair(operator, arguments),
                        Kernels.mapNullableRows(site.resultType(), row -> {
                            Object extreme = null;
                            for (int i = 0; i < row.getArgumentCount(); i++) {
                                Object value = row.findObject(i);
                                if (value != null
                                        && (extreme == null
                                                || operator.test(compareValues(site.resultType(), value, extreme))
                                                        != 0)) {
                                    extreme = value;
                                }
                            }
                            return extreme;
                        })));
    }

    private static @Nullable Vector selectExtremeOfPair(ComparisonOperator operator, Vector[] arguments) {
        if (arguments.length != 2 || arguments[0].nulls() != null || arguments[1].nulls() != null) {
            return null;
        }
        return arguments[0] instanceof LongVector left
                ? LongKernels.selectExtremes(operator, left, (LongVector) arguments[1])
                : DecimalKernels.selectExtremes(operator, arguments);
    }

    private static Kernel createKernel(ComparisonOperator operator, DataType type) {
        if (JsonbSortKey.findKeyType(type) != null) {
            return Kernels.mapRows(
                    DataType.BOOLEAN, row -> operator.test(compareValues(type, row.getObject(0), row.getObject(1))));
        }
        return switch (type.getRepresentation()) {
            case LONG ->
                (arguments, _) ->
                        LongKernels.compareValues(operator, (LongVector) arguments[0], (LongVector) arguments[1]);
            case DOUBLE ->
                (arguments, _) -> LongKernels.compareValues(
                        operator,
                        ((DoubleVector) arguments[0]).toSortableLongs(true),
                        ((DoubleVector) arguments[1]).toSortableLongs(true));
            case BYTES -> (arguments, count) -> compareBytes(operator, arguments, count);
            case OBJECT ->
                Kernels.withFallback(
                        (arguments, _) -> DecimalKernels.compareValues(operator, arguments),
                        Kernels.mapRows(
                                DataType.BOOLEAN,
                                row -> operator.test(Value.compare(row.getObject(0), row.getObject(1)))));
        };
    }

    private static Vector compareBytes(ComparisonOperator operator, Vector[] arguments, int count) {
        BinaryVector left = (BinaryVector) arguments[0];
        BinaryVector right = (BinaryVector) arguments[1];
        long[] results = SharedArrays.getPool().takeLongs(count);
        for (int i = 0; i < count; i++) {
            results[i] = operator.test(Arrays.compareUnsigned(
                    left.data(), left.getStart(i), left.getEnd(i), right.data(), right.getStart(i), right.getEnd(i)));
        }
        return new LongVector(results, Kernels.combineNulls(arguments, count), count);
    }

    /** Compares non-null values of {@code type}, or non-null elements if that is an array type. */
    static int compareValues(DataType type, Object left, Object right) {
        return JsonbSortKey.findKeyType(type) == null
                ? Value.compare(left, right)
                : Value.compare(encodeJsonb(left), encodeJsonb(right));
    }

    private static Object encodeJsonb(Object value) {
        return value instanceof List<?> elements
                ? elements.stream()
                        .map(element -> element == null ? null : encodeJsonb(element))
                        .toList()
                : JsonbSortKey.encode((ByteString) value);
    }
}
