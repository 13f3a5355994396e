package com.sonmar.functions.scalar;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.FoldingLimit;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The program of {@link AmplifyingCallsTest}. It prints each call that exhausts the heap, and then the number of calls. */
final class AmplifyingCalls {
    private static final EvaluationContext CONTEXT = new EvaluationContext(0, "UTC", "");
    private static final DataType TEXT_ARRAY = DataType.ofArray(DataType.TEXT);

    /** The product of two such sizes exceeds the heap. */
    private static final int MEDIUM_COUNT = 10_000;

    /** An object for each of this many parts exceeds the heap. */
    private static final int LARGE_COUNT = 1_000_000;

    /** The first sample of each type is small. */
    private static final List<Sample> SAMPLES = List.of(
            createString("a comma", DataType.TEXT, ",", false),
            createString("the global flag", DataType.TEXT, "g", false),
            createString("commas", DataType.TEXT, ",".repeat(MEDIUM_COUNT), false),
            createString("specifiers", DataType.TEXT, "%1$s\\&".repeat(MEDIUM_COUNT), false),
            createString("a pattern of any text", DataType.TEXT, ".+", false),
            createString("a repeating path", DataType.TEXT, "$" + "[0,0,0,0,0,0,0,0]".repeat(9), false),
            createString("fields", DataType.TEXT, "9,".repeat(LARGE_COUNT), true),
            createString("dotted names", DataType.TEXT, "a.".repeat(LARGE_COUNT) + "a", true),
            createString("a byte", DataType.BYTEA, "a", false),
            createString("bytes", DataType.BYTEA, "a".repeat(LARGE_COUNT), true),
            createString("a number", DataType.JSONB, "1", false),
            createString(
                    "nested numbers",
                    DataType.JSONB,
                    "[".repeat(400) + "1,".repeat(5 * MEDIUM_COUNT) + "1" + "]".repeat(400),
                    false),
            createString("a number", DataType.JSON, "1", false),
            createString("numbers", DataType.JSON, "[" + "1,".repeat(2 * LARGE_COUNT) + "1]", true),
            new Sample("no elements", new Value(TEXT_ARRAY, List.of()), false),
            new Sample(
                    "commas", new Value(TEXT_ARRAY, Collections.nCopies(MEDIUM_COUNT, ByteString.ofUtf8(","))), false),
            new Sample("1", new Value(DataType.INTEGER, 1L), false),
            new Sample("50,000,000", new Value(DataType.INTEGER, 50_000_000L), false),
            new Sample("1e-300", new Value(DataType.NUMERIC, new BigDecimal("1e-300")), false),
            new Sample("0", new Value(DataType.TIMESTAMP, 0L), false),
            new Sample("true", Value.ofBoolean(true), false));

    private static final List<DataType> TYPES =
            SAMPLES.stream().map(sample -> sample.value().type()).distinct().toList();

    /** The samples of functions that accept many signatures. */
    private static final List<Sample> POLYMORPHIC_SAMPLES = SAMPLES.stream()
            .filter(sample -> Set.of("a comma", "commas", "specifiers", "1").contains(sample.name()))
            .toList();

    private int callCount;

    /** A sample that {@code isLarge} is combined only with short ones, because many functions take quadratic time. */
    private record Sample(String name, Value value, boolean isLarge) {
        boolean isShort() {
            return value.object() instanceof ByteString text
                    ? text.bytes().length < 4
                    : !(value.object() instanceof List<?> elements) || elements.isEmpty();
        }

        @Override
        public String toString() {
            return name + " as " + value.type();
        }
    }

    private AmplifyingCalls() {}

    static void main() {
        AmplifyingCalls program = new AmplifyingCalls();
        for (String name : new TreeSet<>(FunctionRegistry.getNames())) {
            program.callOverloads(name);
        }
        program.evaluateRepeatedExpressions();
        System.out.println(program.callCount + " calls");
    }

    private static Sample createString(String name, DataType type, String text, boolean isLarge) {
        return new Sample(name, new Value(type, ByteString.ofUtf8(text)), isLarge);
    }

    private void callOverloads(String name) {
        for (ScalarFunction overload : FunctionRegistry.getOverloads(name)) {
            if (!overload.traits().contains(Trait.VOLATILE)) {
                listSignatures(overload)
                        .forEach(types -> callWithSamples(
                                name, types, overload.parameterKinds() == null ? POLYMORPHIC_SAMPLES : SAMPLES));
            }
        }
    }

    private static List<List<DataType>> listSignatures(ScalarFunction overload) {
        if (overload.parameterKinds() instanceof List<TypeKind> kinds) {
            return Lists.cartesianProduct(kinds.stream()
                    .map(kind ->
                            TYPES.stream().filter(type -> type.kind() == kind).toList())
                    .toList());
        }
        List<DataType> polymorphicTypes = List.of(DataType.TEXT, TEXT_ARRAY, DataType.INTEGER);
        return IntStream.rangeClosed(1, 3)
                .boxed()
                .flatMap(count -> Lists.cartesianProduct(Collections.nCopies(count, polymorphicTypes)).stream())
                .filter(types -> acceptsTypes(overload, types))
                .toList();
    }

    private static boolean acceptsTypes(ScalarFunction overload, List<DataType> types) {
        try {
            return overload.typeRule().derive(types) instanceof ScalarFunction.Signature signature
                    && signature.argumentTypes().size() == types.size();
        } catch (SonmarException | IndexOutOfBoundsException _) {
            // The rule of an internal function assumes the number of arguments that the binder passes.
            return false;
        }
    }

    private void callWithSamples(String name, List<DataType> types, List<Sample> samples) {
        List<Expression> columns = IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Expression.ColumnReference(index, types.get(index)))
                .toList();
        for (List<Sample> arguments : Lists.cartesianProduct(types.stream()
                .map(type -> samples.stream()
                        .filter(sample -> sample.value().type().equals(type))
                        .toList())
                .toList())) {
            long longCount =
                    arguments.stream().filter(sample -> !sample.isShort()).count();
            // A long pattern takes seconds to match.
            boolean hasLongPattern = name.matches(".*~.*|regexp_.*|substring")
                    && arguments.size() > 1
                    && !arguments.get(1).isShort();
            if (!hasLongPattern && longCount <= (arguments.stream().anyMatch(Sample::isLarge) ? 1 : 2)) {
                runCall(
                        name + arguments,
                        () -> evaluateRow(
                                FunctionResolver.createCall(name, columns), Lists.transform(arguments, Sample::value)));
            }
        }
    }

    /** Each part of these expressions is within the limits, and only their sum is not. */
    private void evaluateRepeatedExpressions() {
        Value text = Value.ofText("x".repeat(LARGE_COUNT));
        Expression column = new Expression.ColumnReference(0, DataType.TEXT);
        Expression concatenation = FunctionResolver.createCall("||", List.of(column, column));
        for (String name : List.of("concat", "array", "json_build_array", "greatest")) {
            for (Expression argument : List.of(column, concatenation, new Expression.Constant(text))) {
                runCall(
                        name + " of 200 times a " + argument.getClass().getSimpleName(),
                        () -> evaluateRow(
                                FunctionResolver.createCall(name, Collections.nCopies(200, argument)), List.of(text)));
            }
        }
        runCall("200 folded constants", () -> {
            Expression repetition = FunctionResolver.createCall(
                    "repeat",
                    List.of(new Expression.Constant(text), new Expression.Constant(new Value(DataType.INTEGER, 2L))));
            FoldingLimit limit = new FoldingLimit();
            List<Expression> constants = new ArrayList<>();
            while (constants.size() < 200) {
                constants.add(ConstantFolder.fold(repetition, CONTEXT, limit));
            }
        });
        runCall(
                "30 patterns of 50,000 states",
                () -> evaluateRow(
                        Expressions.or(Collections.nCopies(
                                30,
                                FunctionResolver.createCall(
                                        "~", List.of(column, new Expression.Constant(Value.ofText("(a{250}){200}")))))),
                        List.of(Value.ofText("b"))));
    }

    private static void evaluateRow(Expression expression, List<Value> row) {
        ExpressionCompiler.compile(expression, CONTEXT)
                .evaluate(new Batch(
                        row.stream()
                                .map(value -> VectorBuilder.repeat(value, 1))
                                .toList(),
                        1));
    }

    private void runCall(String description, Runnable call) {
        callCount++;
        try {
            call.run();
        } catch (SonmarException _) {
            // An SQL error is a valid outcome.
        } catch (OutOfMemoryError _) {
            System.out.println("OutOfMemoryError in " + description);
        }
    }
}
