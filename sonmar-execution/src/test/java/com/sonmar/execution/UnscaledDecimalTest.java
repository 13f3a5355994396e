package com.sonmar.execution;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.createAggregate;
import static com.sonmar.execution.TestPlans.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.batch.Projection;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wide decimals give the same values and display scales whether they are unscaled or boxed. */
class UnscaledDecimalTest {
    private static final int ROW_COUNT = 200;
    private static final Expression LEFT = new Expression.ColumnReference(0, DataType.NUMERIC);
    private static final Expression RIGHT = new Expression.ColumnReference(1, DataType.NUMERIC);

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(strings = {"+", "-", "*", "<", "=", "nullif"})
    void operatorAgreesAtEveryMagnitude(String operator) {
        Projection projection = new Projection(List.of(createCall(operator, LEFT, RIGHT)), CONTEXT);
        for (int trial = 0; trial < 2000; trial++) {
            Batch operands = Batch.of(
                    createDecimals(1 + random.nextInt(64), random.nextInt(4) * 7),
                    createDecimals(1 + random.nextInt(64), random.nextInt(3)));
            assertThat(toRows(projection.evaluate(operands)))
                    .isEqualTo(toRows(projection.evaluate(boxColumns(operands))));
        }
    }

    static Stream<Expression> listNestedExpressions() {
        Expression mixed = new Expression.Coalesce(
                List.of(LEFT, RIGHT, TestPlans.createConstant(DataType.NUMERIC, BigDecimal.ONE)));
        Expression divisor = createCall("nullif", RIGHT, TestPlans.createConstant(DataType.NUMERIC, BigDecimal.ZERO));
        return Stream.of(mixed, createCall("/", mixed, divisor))
                .flatMap(operand -> Stream.of(
                        operand,
                        createCall("+", operand, RIGHT),
                        createCall("*", operand, mixed),
                        createCall("<", operand, RIGHT),
                        createCall(
                                "greatest", operand, TestPlans.createConstant(DataType.NUMERIC, new BigDecimal("1.0"))),
                        createCall("abs", operand),
                        createCall(
                                "-",
                                createCall(
                                        "/",
                                        RIGHT,
                                        createCall(
                                                "nullif",
                                                LEFT,
                                                TestPlans.createConstant(DataType.NUMERIC, BigDecimal.ZERO))),
                                operand),
                        createCall("*", RIGHT, operand),
                        createCall(
                                "<=",
                                operand,
                                createCall("round", operand, TestPlans.createConstant(DataType.INTEGER, 6L))),
                        createCall("floor", operand),
                        createCall("ceil", operand),
                        createCall("round", operand, TestPlans.createConstant(DataType.INTEGER, 7L)),
                        createCall("round", operand, TestPlans.createConstant(DataType.INTEGER, 6L)),
                        createCall("trunc", operand, TestPlans.createConstant(DataType.INTEGER, -2L)),
                        Expressions.cast(operand, DataType.DOUBLE)));
    }

    /** A batch has one row, because any row of unusual magnitude makes its whole batch take the general path. */
    @ParameterizedTest
    @MethodSource("listNestedExpressions")
    void mixedScalesAndQuotientsAgree(Expression expression) {
        Projection projection = new Projection(List.of(expression), CONTEXT);
        for (int trial = 0; trial < 150; trial++) {
            Batch operands = Batch.of(
                    createDecimals(1 + random.nextInt(56), random.nextInt(10)),
                    createDecimals(1 + random.nextInt(50), random.nextInt(10)));
            for (int row = 0; row < 10; row++) {
                Batch single = operands.slice(row, row + 1);
                assertThat(toRows(projection.evaluate(single)))
                        .isEqualTo(toRows(projection.evaluate(boxColumns(single))));
            }
        }
    }

    @Test
    void sumsAgreeAcrossOverflowsAndScales() {
        PartialAggregator aggregator = new PartialAggregator(
                List.of(LEFT),
                List.of(
                        createAggregate("sum", RIGHT),
                        createAggregate("avg", RIGHT),
                        createAggregate("sum", new Expression.Coalesce(List.of(RIGHT, LEFT))),
                        createAggregate(
                                "sum",
                                createCall(
                                        "/",
                                        RIGHT,
                                        TestPlans.createConstant(DataType.NUMERIC, new BigDecimal("0.00007"))))),
                CONTEXT);
        for (int trial = 0; trial < 300; trial++) {
            GroupTable merged = aggregator.createTable();
            GroupTable expected = aggregator.createTable();
            for (int part = 0; part < 3; part++) {
                Batch rows = Batch.of(
                        createDecimals(2 + random.nextInt(6), random.nextInt(2)),
                        createDecimals(random.nextBoolean() ? 64 : 20, random.nextInt(2)));
                GroupTable partial = aggregator.createTable();
                aggregator.addRows(partial, rows);
                merged.mergeStates(BatchCodec.decode(BatchCodec.encodeTransient(partial.getStates())));
                aggregator.addRows(expected, boxColumns(rows));
            }
            assertThat(toRows(merged.getResults())).isEqualTo(toRows(expected.getResults()));
        }
    }

    private Vector createDecimals(int bitCount, int scale) {
        VectorBuilder builder = new VectorBuilder(DataType.BIGINT, ROW_COUNT);
        for (int row = 0; row < ROW_COUNT; row++) {
            long bits = random.nextInt(5) == 0 ? Long.MIN_VALUE : random.nextLong();
            builder.appendObject(random.nextInt(10) == 0 ? null : bits >> (Long.SIZE - bitCount));
        }
        return ((LongVector) builder.build()).toWideNumeric(scale);
    }

    private static Batch boxColumns(Batch batch) {
        return BatchCodec.decode(BatchCodec.encode(batch));
    }

    private static List<List<Object>> toRows(Batch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> batch.columns().stream()
                        .map(column -> column.getObject(row))
                        .toList())
                .toList();
    }
}
