package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.TEXT;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.ArrayLimit;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.scalar.ScalarFunction.TypeRule;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions of one-dimensional arrays. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.define("array")
                .withTypeRule(ArrayFunctions::deriveConstructor)
                .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                .implementBoxed(row -> IntStream.range(0, row.getArgumentCount())
                        .mapToObj(row::findObject)
                        .toList());
        registry.define("subscript")
                .withTraits(Trait.NEVER_FAILS)
                .withTypeRule(types -> types.size() == 2
                                && types.getFirst().elementType() instanceof DataType elementType
                                && TypeCoercion.canCast(types.get(1), INTEGER, Expression.CastContext.ASSIGNMENT)
                        ? new Signature(List.of(types.getFirst(), INTEGER), elementType)
                        : null)
                .implement(site -> Kernels.mapRows(site.resultType(), row -> {
                    long index = row.getLong(1) - site.getType(0).getLowerBound();
                    return index < 0 || index >= row.getList(0).size()
                            ? null
                            : row.getList(0).get((int) index);
                }));
        registry.define("cardinality")
                .withTypeRule(acceptArrayAnd(List.of(), INTEGER))
                .implementBoxed(row -> row.getList(0).size());
        defineBound(registry, "array_length", (_, length) -> length);
        defineBound(registry, "array_lower", (lowerBound, _) -> lowerBound);
        defineBound(registry, "array_upper", (lowerBound, length) -> lowerBound + length - 1);
        for (List<DataType> otherTypes : List.of(List.of(TEXT), List.of(TEXT, TEXT))) {
            registry.define("array_to_string")
                    .withTypeRule(acceptArrayAnd(otherTypes, TEXT))
                    .withTraits(Trait.USES_TIME_ZONE, Trait.ACCEPTS_NULL)
                    .implement(ArrayFunctions::createJoinKernel);
        }
        registry.define("@>")
                .withTypeRule(ArrayFunctions::deriveSetOperator)
                .implement(site -> Kernels.mapRows(
                        BOOLEAN,
                        row -> row.getList(1).stream()
                                .allMatch(element -> contains(site.getType(0), row.getList(0), element))));
        registry.define("<@")
                .withTypeRule(ArrayFunctions::deriveSetOperator)
                .implement(site -> Kernels.mapRows(
                        BOOLEAN,
                        row -> row.getList(0).stream()
                                .allMatch(element -> contains(site.getType(0), row.getList(1), element))));
        registry.define("&&")
                .withTypeRule(ArrayFunctions::deriveSetOperator)
                .implement(site -> Kernels.mapRows(
                        BOOLEAN,
                        row -> row.getList(0).stream()
                                .anyMatch(element -> contains(site.getType(0), row.getList(1), element))));
        for (ComparisonOperator operator : ComparisonOperator.values()) {
            registry.define(operator.getSymbol() + " any")
                    .withTypeRule(ArrayFunctions::deriveQuantified)
                    .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                    .implementBoxed(row -> testAny(operator, row));
            registry.define(operator.getSymbol() + " all")
                    .withTypeRule(ArrayFunctions::deriveQuantified)
                    .withTraits(Trait.NEVER_FAILS, Trait.ACCEPTS_NULL)
                    .implementBoxed(
                            row -> testAny(operator.negate(), row) instanceof Boolean isViolated ? !isViolated : null);
        }
    }

    /** Defines ANY and ALL for {@code symbol}, a registered operator that matches a text with a pattern. */
    static void defineQuantifiedMatch(FunctionRegistry registry, String symbol) {
        for (String quantifier : List.of(" any", " all")) {
            registry.define(symbol + quantifier)
                    .withParameters(TEXT, DataType.ofArray(TEXT))
                    .withResult(BOOLEAN)
                    .withTraits(Trait.ACCEPTS_NULL)
                    .implement(site -> Kernels.specializeNullableOn(site, 1, patterns -> {
                        List<Expression> matches = ((List<?>) patterns)
                                .stream()
                                        .<Expression>map(pattern -> new Expression.Call(
                                                symbol,
                                                List.of(
                                                        new Expression.ColumnReference(0, TEXT),
                                                        new Expression.Constant(new Value(TEXT, pattern))),
                                                BOOLEAN))
                                        .toList();
                        Evaluator evaluator = ExpressionCompiler.compile(
                                quantifier.equals(" any") ? Expressions.or(matches) : Expressions.and(matches),
                                site.context());
                        return (arguments, count) -> evaluator.evaluate(new Batch(List.of(arguments[0]), count));
                    }));
        }
    }

    static List<@Nullable Object> toTextArray(Stream<? extends @Nullable String> texts, Row row) {
        return row.getResultLimit().collectElements(texts.map(text -> text == null ? null : ByteString.ofUtf8(text)));
    }

    private static void defineBound(FunctionRegistry registry, String name, IntBinaryOperator function) {
        registry.define(name)
                .withTypeRule(acceptArrayAnd(List.of(INTEGER), INTEGER))
                .implement(site -> Kernels.mapRows(
                        INTEGER,
                        row -> row.getInt(1) != 1 || row.getList(0).isEmpty()
                                ? null
                                : function.applyAsInt(
                                        site.getType(0).getLowerBound(),
                                        row.getList(0).size())));
    }

    private static Kernel createJoinKernel(CallSite site) {
        TextFormat format = new TextFormat(site.context());
        DataType elementType = requireNonNull(site.getType(0).elementType());
        return Kernels.mapNullableRows(TEXT, row -> {
            String nullText = row.getArgumentCount() > 2 ? Objects.toString(row.findObject(2), null) : null;
            if (row.findObject(0) == null || row.findObject(1) == null) {
                return null;
            }
            StringFunctions.checkAddedLength((long) row.getList(0).size()
                    * (row.getText(1).length() + Strings.nullToEmpty(nullText).length()));
            ArrayLimit.checkFractions(row.getList(0));
            return row.getResultLimit()
                    .joinTexts(
                            row.getList(0).stream()
                                    .map(element -> element == null
                                            ? nullText
                                            : format.format(new Value(elementType, element))),
                            row.getText(1));
        });
    }

    static Vector toVector(DataType elementType, List<?> elements) {
        VectorBuilder builder = new VectorBuilder(elementType, elements.size());
        elements.forEach(builder::appendObject);
        return builder.build();
    }

    static List<?> toList(Vector elements) {
        return IntStream.range(0, elements.size()).mapToObj(elements::getObject).toList();
    }

    private static @Nullable Signature deriveConstructor(List<DataType> types) {
        DataType elementType = TypeCoercion.getCommonType("ARRAY", types);
        if (elementType.kind() == TypeKind.ARRAY) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("arrays with several dimensions are not supported");
        }
        return types.isEmpty()
                ? null
                : new Signature(Collections.nCopies(types.size(), elementType), DataType.ofArray(elementType));
    }

    /** Returns the rule of a function whose parameters are any array and then {@code otherTypes}. A null {@code resultType} means that of the array. */
    static TypeRule acceptArrayAnd(List<DataType> otherTypes, @Nullable DataType resultType) {
        return types -> {
            boolean isAccepted = types.size() == otherTypes.size() + 1
                    && types.getFirst().kind() == TypeKind.ARRAY
                    && IntStream.range(1, types.size())
                            .allMatch(i -> TypeCoercion.canCast(
                                    types.get(i), otherTypes.get(i - 1), Expression.CastContext.IMPLICIT));
            return isAccepted
                    ? new Signature(
                            Stream.concat(Stream.of(types.getFirst()), otherTypes.stream())
                                    .toList(),
                            Objects.requireNonNullElse(
                                    resultType,
                                    DataType.ofArray(
                                            requireNonNull(types.getFirst().elementType()))))
                    : null;
        };
    }

    private static @Nullable Signature deriveSetOperator(List<DataType> types) {
        DataType common = types.size() == 2 ? TypeCoercion.findCommonType(types) : null;
        return common == null || common.kind() != TypeKind.ARRAY
                ? null
                : new Signature(List.of(common, common), BOOLEAN);
    }

    private static @Nullable Signature deriveQuantified(List<DataType> types) {
        DataType elementType = types.getLast().kind() == TypeKind.UNKNOWN
                ? DataType.UNKNOWN
                : types.getLast().elementType();
        if (elementType == null) {
            throw SqlState.WRONG_OBJECT_TYPE.toException(
                    "op ANY/ALL (array) requires array on right side, not %s", types.getLast());
        }
        DataType common = TypeCoercion.getComparisonType(List.of(types.getFirst(), elementType));
        return new Signature(List.of(common, DataType.ofArray(common)), BOOLEAN);
    }

    private static boolean contains(DataType arrayType, List<?> elements, @Nullable Object value) {
        return value != null
                && elements.stream()
                        .anyMatch(element ->
                                element != null && ComparisonFunctions.compareValues(arrayType, element, value) == 0);
    }

    private static @Nullable Boolean testAny(ComparisonOperator operator, Row row) {
        if (!(row.findObject(1) instanceof List<?> elements)) {
            return null;
        }
        Object value = row.findObject(0);
        boolean sawNull = false;
        for (Object element : elements) {
            if (value == null || element == null) {
                sawNull = true;
            } else if (operator.test(Value.compare(value, element)) != 0) {
                return true;
            }
        }
        return sawNull ? null : false;
    }
}
