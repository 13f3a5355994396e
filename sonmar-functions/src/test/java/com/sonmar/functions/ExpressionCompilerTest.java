package com.sonmar.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.In;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.BinaryFormat;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.numeric.NumericMath;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what single values cannot show: selections, null slots, dictionaries, and the shapes that folding gives. */
class ExpressionCompilerTest {
    private static final EvaluationContext CONTEXT = new EvaluationContext(0, "Europe/Paris", "token");
    private static final TextFormat FORMAT = new TextFormat("UTC");
    private static final Expression NUMBER = new ColumnReference(0, DataType.BIGINT);
    private static final Expression WORD = new ColumnReference(1, DataType.TEXT);
    private static final Expression ZERO = new Constant(Value.ofBigint(0));
    /** NUMBER is 0, 2, NULL, 5, 2, 0, 7, NULL, and WORD is 1, 22, 1, NULL, 22, 1, 1, 22; the entry "x" is unused. */
    private static final Batch BATCH = Batch.of(
            new LongVector(
                    new long[] {0, 2, Long.MAX_VALUE, 5, 2, 0, 7, 0},
                    new boolean[] {false, false, true, false, false, false, false, true},
                    8),
            new DictionaryVector(
                    new BytesVector("x122".getBytes(StandardCharsets.UTF_8), new int[] {0, 1, 2, 4}, null, 3),
                    new int[] {1, 2, 1, 0, 2, 1, 1, 2},
                    new boolean[] {false, false, false, true, false, false, false, false},
                    8));

    @Test
    void ignoresSlotsOfNullRows() {
        assertThat(evaluate(createCall("*", NUMBER, NUMBER))).isEqualTo("0 4 null 25 4 0 49 null");
        assertThat(evaluate(createCall("+", NUMBER, NUMBER))).isEqualTo("0 4 null 10 4 0 14 null");
    }

    @Test
    void ignoresUnusedDictionaryEntries() {
        assertThat(evaluate(createCall("=", Expressions.cast(WORD, DataType.INTEGER), parseNumber("22"))))
                .isEqualTo("f t f null t f f t");
        assertThat(evaluate(createCall("||", WORD, WORD))).isEqualTo("11 2222 11 null 2222 11 11 2222");
        assertThat(evaluate(new Expression.IsNull(WORD))).isEqualTo("f f f t f f f f");
    }

    @Test
    void evaluatesBranchesOnlyOnRowsThatReachThem() {
        Expression isNonZero = createCall("<>", NUMBER, ZERO);
        Expression quotient = createCall("/", parseNumber("10"), NUMBER);
        assertThat(evaluate(new Expression.Case(List.of(isNonZero), List.of(quotient), ZERO)))
                .isEqualTo("0 5 0 2 5 0 1 0");
        assertThat(evaluate(new Expression.Case(List.of(isNonZero), List.of(WORD), new Constant(Value.ofText("-")))))
                .isEqualTo("- 22 - null 22 - 1 -");
        assertThat(evaluate(Expressions.and(List.of(isNonZero, createCall(">", quotient, parseNumber("1"))))))
                .isEqualTo("f t null t t f f null");
        assertThat(evaluate(
                        Expressions.or(List.of(isNonZero, createCall("=", WORD, new Constant(Value.ofText("22")))))))
                .isEqualTo("f t null t t f t t");
        assertThat(evaluate(
                        new Expression.Coalesce(List.of(NUMBER, quotient, Expressions.cast(WORD, DataType.BIGINT)))))
                .isEqualTo("0 2 1 5 2 0 7 22");
        assertState(() -> evaluate(quotient), SqlState.DIVISION_BY_ZERO);
    }

    @Test
    void comparesJsonbInListsByValue() {
        Expression candidate = new Constant(FORMAT.parse(DataType.JSONB, "22.0"));
        assertThat(evaluate(new In(Expressions.cast(WORD, DataType.JSONB), List.of(candidate))))
                .isEqualTo("f t f null t f f t");
    }

    @Test
    void skipsUnusedDictionaryEntryThatIsNotValidJsonb() {
        Expression candidate = new Constant(FORMAT.parse(DataType.JSONB, "22"));
        assertThat(evaluate(createCall("=", new ColumnReference(1, DataType.JSONB), candidate)))
                .isEqualTo("f t f null t f f t");
    }

    @Test
    void appliesThreeValuedLogicToInLists() {
        assertThat(evaluate(new In(NUMBER, List.of(ZERO, new Constant(Value.ofBigint(7))))))
                .isEqualTo("t f null f f t t null");
        assertThat(evaluate(new In(NUMBER, List.of(ZERO, new Constant(Value.ofNull(DataType.BIGINT))))))
                .isEqualTo("t null null null null t null null");
        assertThat(evaluate(new In(
                        WORD, List.of(new Constant(Value.ofText("22")), Expressions.cast(NUMBER, DataType.TEXT)))))
                .isEqualTo("f t null null t f f t");
    }

    @Test
    void movesCastsFromColumnsToConstants() {
        assertThat(ConstantFolder.fold(createCall(">", parseNumber("2.5"), NUMBER), CONTEXT))
                .isEqualTo(Expressions.compare("<=", NUMBER, new Constant(Value.ofBigint(2))));
        Expression local = new ColumnReference(0, DataType.TIMESTAMP);
        assertThat(ConstantFolder.fold(createCall(">=", local, createCall("now")), CONTEXT))
                .isEqualTo(Expressions.compare(
                        ">=", local, new Constant(FORMAT.parse(DataType.TIMESTAMP, "1970-01-01 01:00"))));
    }

    @Test
    void keepsEpochBucketsOnLongs() {
        Expression epoch = FunctionResolver.resolveExtract("epoch", DataType.TIMESTAMPTZ)
                .createCall(List.of(new ColumnReference(0, DataType.TIMESTAMPTZ)));
        Expression bucket = ConstantFolder.fold(
                createCall("*", createCall("floor", createCall("/", epoch, parseNumber("60"))), parseNumber("60")),
                CONTEXT);
        assertThat(Expressions.anyMatch(
                        ((Expression.Cast) bucket).operand(),
                        node -> !node.equals(epoch) && node.type().getRepresentation() != Representation.LONG))
                .isFalse();
    }

    @Test
    void alignsTimeBucketsToMondayAndJanuary() {
        Expression time = new Constant(FORMAT.parse(DataType.TIMESTAMPTZ, "2024-05-16 10:11:12"));
        Map.of(
                        "60.000s",
                        "2024-05-16 10:11:00+00",
                        "1 week",
                        "2024-05-13 00:00:00+00",
                        "3 months",
                        "2024-04-01 00:00:00+00")
                .forEach((width, expected) -> {
                    Expression bucket =
                            createCall("time_bucket", new Constant(FORMAT.parse(DataType.UNKNOWN, width)), time);
                    assertThat(FORMAT.format(ConstantFolder.evaluate(bucket, CONTEXT)))
                            .isEqualTo(expected);
                });
    }

    @Test
    void derivesRandomValuesFromCutAndArguments() {
        Expression random = createCall("random", ZERO, NUMBER);
        Vector values = ExpressionCompiler.compile(random, CONTEXT).evaluate(BATCH);
        assertThat((Double) values.getObject(1))
                .isBetween(0.0, 1.0)
                .isEqualTo(values.getObject(4))
                .isNotEqualTo(values.getObject(3))
                .isNotEqualTo(ExpressionCompiler.compile(random, new EvaluationContext(0, "UTC", "other"))
                        .evaluate(BATCH)
                        .getObject(1));
    }

    @Test
    void cancelsSleepOnInterrupt() {
        Evaluator sleep = ExpressionCompiler.compile(createCall("pg_sleep", parseNumber("600")), CONTEXT);
        Thread.currentThread().interrupt();
        assertState(() -> sleep.evaluate(BATCH), SqlState.QUERY_CANCELED);
        assertThat(Thread.interrupted()).isTrue();
    }

    /** A comparison of all pairs would take many minutes. */
    @ParameterizedTest
    @ValueSource(strings = {"%d", "{\"kind\": [true, null], \"id\": %d}"})
    @Timeout(300)
    void testsContainmentOfLongJsonbArraysInLinearTime(String elementFormat) {
        String elements =
                IntStream.range(0, 100_000).mapToObj(elementFormat::formatted).collect(Collectors.joining(", "));
        assertThat(testContainment("[1.50, {}, " + elements + "]", "[" + elements + ", 1.5, {}]"))
                .isTrue();
        assertThat(testContainment("[" + elements + "]", "[" + elements + ", " + elementFormat.formatted(-1) + "]"))
                .isFalse();
    }

    /** Each constant's vector for a whole batch has 64 KiB, and those of all constants exceed the heap. */
    @Test
    void retainsOnlySomeVectorsOfManyConstants() {
        Batch rows = Batch.of(LongVector.of(new long[Batch.TARGET_ROW_COUNT]));
        int constantCount = (int) (Runtime.getRuntime().maxMemory() / (60 << 10));
        List<Evaluator> evaluators = IntStream.range(0, constantCount)
                .mapToObj(number -> ExpressionCompiler.compile(new Constant(Value.ofBigint(number)), CONTEXT))
                .toList();
        for (int index = 0; index < constantCount + 10; index++) {
            long number = index % constantCount;
            assertThat(evaluators.get((int) number).evaluate(rows).getObject(Batch.TARGET_ROW_COUNT - 1))
                    .isEqualTo(number);
        }
    }

    @Test
    void interruptEndsTheFoldingAndEvaluationOfALargeExpression() {
        Expression sum = Stream.iterate(NUMBER, half -> createCall("+", half, half))
                .skip(13)
                .findFirst()
                .orElseThrow();
        Evaluator evaluator = ExpressionCompiler.compile(sum, CONTEXT);
        assertCanceledByInterrupt(() -> ConstantFolder.fold(sum, CONTEXT));
        assertCanceledByInterrupt(() -> evaluator.evaluate(BATCH));
    }

    @Test
    void interruptEndsALogarithmWithThousandsOfDigits() {
        assertCanceledByInterrupt(
                () -> NumericMath.computeLogarithm(BigDecimal.ONE.add(new BigDecimal("1e-3000")), BigDecimal.TWO));
    }

    /** A logarithm with all 16,383 decimals allocates gigabytes. */
    @Test
    void estimatesAPowerFromTheLeadingDigitsOfItsBase() {
        BigDecimal number = new BigDecimal("1e-16383");
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(NumericMath.computePower(number, number)).isEqualTo(BigDecimal.ONE.setScale(1000));
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(200 << 20);
        assertThat(NumericMath.computePower(BigDecimal.ONE.add(number), new BigDecimal("1e16383"))
                        .doubleValue())
                .isEqualTo(Math.E);
    }

    private static void assertCanceledByInterrupt(Runnable action) {
        Thread.currentThread().interrupt();
        try {
            assertState(action, SqlState.QUERY_CANCELED);
        } finally {
            Thread.interrupted();
        }
    }

    private static boolean testContainment(String container, String part) {
        Expression call = createCall(
                "@>",
                new Constant(FORMAT.parse(DataType.JSONB, container)),
                new Constant(FORMAT.parse(DataType.JSONB, part)));
        return Long.valueOf(1)
                .equals(ExpressionCompiler.compile(call, CONTEXT)
                        .evaluate(new Batch(List.of(), 1))
                        .getObject(0));
    }

    /** The comparison holds memory that other queries wait for. */
    @Test
    void cancelsJsonbContainmentOnInterrupt() {
        Expression array = new ColumnReference(0, DataType.JSONB);
        Evaluator containment = ExpressionCompiler.compile(createCall("@>", array, array), CONTEXT);
        Batch batch = Batch.of(new BytesVector("[1, 2]".getBytes(StandardCharsets.UTF_8), new int[] {0, 6}, null, 1));
        Thread.currentThread().interrupt();
        try {
            assertState(() -> containment.evaluate(batch), SqlState.QUERY_CANCELED);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void refusesWhatItCannotHoldOrCompute() {
        assertState(() -> FORMAT.parse(DataType.DATE, "01/02/2024"), SqlState.INVALID_DATETIME_FORMAT);
        assertState(() -> FORMAT.parse(DataType.TIMESTAMP, "infinity"), SqlState.FEATURE_NOT_SUPPORTED);
        assertState(() -> FORMAT.parse(DataType.NUMERIC, "NaN"), SqlState.FEATURE_NOT_SUPPORTED);
        assertState(
                () -> evaluate(
                        Expressions.cast(new Constant(new Value(DataType.DOUBLE, Double.NaN)), DataType.NUMERIC)),
                SqlState.FEATURE_NOT_SUPPORTED);
        assertState(() -> FORMAT.parse(DataType.ofVarchar(2), "abc"), SqlState.STRING_DATA_RIGHT_TRUNCATION);
        assertState(() -> FORMAT.parse(DataType.TEXT, "a\0"), SqlState.CHARACTER_NOT_IN_REPERTOIRE);
        assertState(
                () -> BinaryFormat.parse(DataType.TEXT, new byte[] {'a', (byte) 0xC3}),
                SqlState.CHARACTER_NOT_IN_REPERTOIRE);
        assertState(() -> BinaryFormat.parse(DataType.BIGINT, new byte[4]), SqlState.INVALID_BINARY_REPRESENTATION);
        assertState(() -> createCall("to_tsvector", WORD), SqlState.FEATURE_NOT_SUPPORTED);
        assertState(() -> createCall("no_such_function", WORD), SqlState.UNDEFINED_FUNCTION);
        assertState(() -> createCall("lower", NUMBER), SqlState.UNDEFINED_FUNCTION);
    }

    /** Returns the texts of all rows, after checking that a selection and a filter agree with them. */
    private static String evaluate(Expression expression) {
        Evaluator evaluator = ExpressionCompiler.compile(expression, CONTEXT);
        Vector values = evaluator.evaluate(BATCH);
        int[] rows = {1, 2, 3, 5, 7};
        Vector selected = evaluator.evaluate(BATCH, rows, rows.length);
        for (int i = 0; i < rows.length; i++) {
            assertThat(selected.getObject(i)).isEqualTo(values.getObject(rows[i]));
        }
        if (expression.type().equals(DataType.BOOLEAN)) {
            int[] expected = IntStream.of(rows)
                    .filter(row -> Objects.equals(values.getObject(row), 1L))
                    .toArray();
            int count =
                    ExpressionCompiler.compileFilter(expression, CONTEXT).selectRows(BATCH, rows, rows.length, rows);
            assertThat(Arrays.copyOf(rows, count)).isEqualTo(expected);
        }
        return IntStream.range(0, values.size())
                .mapToObj(row -> FORMAT.format(new Value(expression.type(), values.getObject(row))))
                .collect(Collectors.joining(" "));
    }

    private static Expression createCall(String name, Expression... arguments) {
        return FunctionResolver.createCall(name, List.of(arguments));
    }

    private static Expression parseNumber(String text) {
        return new Constant(TypeCoercion.parseNumberLiteral(text));
    }

    private static void assertState(Runnable action, SqlState expected) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        error -> assertThat(error.getState()).isEqualTo(expected));
    }
}
