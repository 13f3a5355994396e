package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.TEXT;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.scalar.ScalarFunction.TypeRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions that search, combine and edit one-dimensional arrays. */
final class ArrayEditFunctions {
    private ArrayEditFunctions() {}

    private enum ParameterKind {
        ARRAY,
        ELEMENT
    }

    static void register(FunctionRegistry registry) {
        define(
                registry.define("array_cat", "||"),
                List.of(ParameterKind.ARRAY, ParameterKind.ARRAY),
                null,
                row -> row.findObject(0) == null && row.findObject(1) == null
                        ? null
                        : Stream.concat(streamElements(row, 0), streamElements(row, 1))
                                .toList());
        List<ParameterKind> arrayAndElement = List.of(ParameterKind.ARRAY, ParameterKind.ELEMENT);
        define(
                registry.define("array_append", "||"),
                arrayAndElement,
                null,
                row -> Stream.concat(streamElements(row, 0), Stream.of(row.findObject(1)))
                        .toList());
        define(
                registry.define("array_prepend", "||"),
                arrayAndElement.reversed(),
                null,
                row -> Stream.concat(Stream.of(row.findObject(0)), streamElements(row, 1))
                        .toList());
        defineSearch(
                registry.define("array_remove"),
                arrayAndElement,
                null,
                type -> skipNullArray(row -> streamElements(row, 0)
                        .filter(element -> !isSought(type, element, row))
                        .toList()));
        defineSearch(
                registry.define("array_replace"),
                List.of(ParameterKind.ARRAY, ParameterKind.ELEMENT, ParameterKind.ELEMENT),
                null,
                type -> skipNullArray(row -> row.getResultLimit()
                        .collectElements(streamElements(row, 0)
                                .map(element -> isSought(type, element, row) ? row.findObject(2) : element))));
        defineSearch(
                registry.define("array_position"),
                arrayAndElement,
                INTEGER,
                type -> skipNullArray(
                        row -> findPositions(type, row).findFirst().orElse(null)));
        defineSearch(
                registry.define("array_positions"),
                arrayAndElement,
                DataType.ofArray(INTEGER),
                type -> skipNullArray(row -> findPositions(type, row).toList()));
        registry.define("width_bucket")
                .withTypeRule(acceptCompatible(arrayAndElement.reversed(), INTEGER))
                .implement(site -> Kernels.mapRows(INTEGER, row -> countThresholds(site.getType(0), row)));
        registry.define("array slice")
                .withTypeRule(ArrayFunctions.acceptArrayAnd(List.of(INTEGER, INTEGER), null))
                .implementBoxed(row -> streamElements(row, 0)
                        .limit(Math.max(row.getLong(2), 0))
                        .skip(Math.max(row.getLong(1) - 1, 0))
                        .toList());
        registry.define("array_ndims")
                .withTypeRule(ArrayFunctions.acceptArrayAnd(List.of(), INTEGER))
                .implementBoxed(row -> row.getList(0).isEmpty() ? null : 1);
        registry.define("array_dims")
                .withTypeRule(ArrayFunctions.acceptArrayAnd(List.of(), TEXT))
                .implementBoxed(row ->
                        row.getList(0).isEmpty() ? null : "[1:" + row.getList(0).size() + "]");
    }

    private static void define(
            FunctionRegistry.Definition definition,
            List<ParameterKind> parameters,
            @Nullable DataType resultType,
            Kernels.RowFunction function) {
        defineSearch(definition, parameters, resultType, _ -> function);
    }

    /** {@code createFunction} receives the type of the first argument. */
    private static void defineSearch(
            FunctionRegistry.Definition definition,
            List<ParameterKind> parameters,
            @Nullable DataType resultType,
            Function<DataType, Kernels.RowFunction> createFunction) {
        definition
                .withTypeRule(acceptCompatible(parameters, resultType))
                .withTraits(Trait.ACCEPTS_NULL, Trait.NEVER_FAILS)
                .implement(site -> Kernels.mapNullableRows(site.resultType(), createFunction.apply(site.getType(0))));
    }

    /** Returns the rule of arrays and elements of one common type. A null {@code resultType} means that of the arrays. */
    private static TypeRule acceptCompatible(List<ParameterKind> parameters, @Nullable DataType resultType) {
        return types -> {
            if (types.size() != parameters.size()) {
                return null;
            }
            List<DataType> elementTypes = new ArrayList<>();
            for (DataType type : types) {
                boolean isArray = parameters.get(elementTypes.size()) == ParameterKind.ARRAY;
                if (type.kind() != TypeKind.UNKNOWN && isArray != (type.kind() == TypeKind.ARRAY)) {
                    return null;
                }
                elementTypes.add(Objects.requireNonNullElse(type.elementType(), type));
            }
            DataType common = TypeCoercion.findCommonType(elementTypes);
            return common == null
                    ? null
                    : new Signature(
                            parameters.stream()
                                    .map(kind -> kind == ParameterKind.ARRAY ? DataType.ofArray(common) : common)
                                    .toList(),
                            Objects.requireNonNullElse(resultType, DataType.ofArray(common)));
        };
    }

    private static Kernels.RowFunction skipNullArray(Kernels.RowFunction function) {
        return row -> row.findObject(0) == null ? null : function.apply(row);
    }

    private static Stream<?> streamElements(Row row, int argument) {
        return row.findObject(argument) instanceof List<?> elements ? elements.stream() : Stream.empty();
    }

    /** Returns whether {@code element} is not distinct from the second argument. */
    private static boolean isSought(DataType type, @Nullable Object element, Row row) {
        return Comparator.nullsLast((left, right) -> ComparisonFunctions.compareValues(type, left, right))
                        .compare(element, row.findObject(1))
                == 0;
    }

    private static Stream<Long> findPositions(DataType type, Row row) {
        List<?> elements = row.getList(0);
        return IntStream.range(0, elements.size())
                .filter(index -> isSought(type, elements.get(index), row))
                .mapToObj(index -> index + 1L);
    }

    private static long countThresholds(DataType type, Row row) {
        if (streamElements(row, 1).anyMatch(Objects::isNull)) {
            throw SqlState.NULL_VALUE_NOT_ALLOWED.toException("thresholds array must not contain NULLs");
        }
        List<?> thresholds = row.getList(1);
        return BinarySearch.findPartitionPoint(
                0,
                thresholds.size(),
                index -> ComparisonFunctions.compareValues(
                                type, row.getObject(0), Objects.requireNonNull(thresholds.get(index)))
                        >= 0);
    }
}
