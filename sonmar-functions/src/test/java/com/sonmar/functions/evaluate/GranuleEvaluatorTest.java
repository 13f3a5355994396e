package com.sonmar.functions.evaluate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.Dates;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GranuleEvaluatorTest {
    private static final Expression TIME = new Expression.ColumnReference(0, DataType.TIMESTAMPTZ);

    @ParameterizedTest
    @CsvSource({
        "UTC, 2024-12-31T23:58:00Z",
        "America/New_York, 2024-11-03T05:58:00Z",
        "Australia/Lord_Howe, 2024-04-06T14:58:00Z",
        "America/St_Johns, 2006-10-29T02:29:00Z",
        "Africa/Monrovia, 1971-05-01T00:43:00Z",
        "Asia/Kathmandu, 2250-01-01T18:13:00Z"
    })
    void batchResultsEqualSingleRowResults(String zone, Instant start) {
        Expression local = createCall("timezone", toText(zone), TIME);
        Expression epoch = createCall(DateField.EPOCH.getExtractFunction(), TIME);
        Expression origin = new Expression.Constant(new Value(DataType.TIMESTAMPTZ, 7_000_000L));
        List<Expression> stepwise = List.of(
                createCall("date_trunc", toText("second"), TIME),
                createCall("date_trunc", toText("hour"), TIME),
                createCall("date_trunc", toText("day"), createCall("-", TIME, toInterval(120_000_000)), toText(zone)),
                createCall("date_bin", toInterval(60_000_000), TIME, origin),
                createCall(DateField.MINUTE.getExtractFunction(), local),
                createCall("date_part", toText("dow"), TIME),
                Expressions.cast(Expressions.cast(local, DataType.DATE), DataType.TEXT),
                createCall("floor", createCall("/", epoch, new Expression.Constant(Value.ofBigint(60)))));
        List<Expression> continuous = List.of(
                local,
                epoch,
                createCall("date_part", toText("second"), TIME),
                createCall("date_bin", toInterval(1_500_000), TIME, origin),
                createCall("date_trunc", toText("minute"), createCall("+", TIME, toInterval(500_000))),
                createCall("-", TIME, createCall("date_trunc", toText("hour"), TIME)));
        Batch times = Batch.of(createTimes(start));
        for (Expression expression :
                Stream.concat(stepwise.stream(), continuous.stream()).toList()) {
            Evaluator evaluator = ExpressionCompiler.compile(expression, new EvaluationContext(0, zone, ""));
            assertThat(evaluator instanceof SplittingEvaluator(DataType _, GranuleEvaluator _))
                    .as("%s", expression)
                    .isEqualTo(stepwise.contains(expression));
            assertThat(IntStream.range(0, times.rowCount())
                            .mapToObj(evaluator.evaluate(times)::getObject)
                            .toList())
                    .as("%s", expression)
                    .isEqualTo(IntStream.range(0, times.rowCount())
                            .mapToObj(row -> evaluator
                                    .evaluate(times, new int[] {row}, 1)
                                    .getObject(0))
                            .toList());
        }
    }

    /** Returns four minutes of times, with late events and with times at both ends of a second. */
    private static LongVector createTimes(Instant start) {
        Random random = new Random(1);
        return LongVector.of(LongStream.range(0, 9600)
                .map(row -> {
                    long time = start.toEpochMilli() * 1000 + row * 25_000;
                    return switch (random.nextInt(60)) {
                        case 0 -> time - random.nextLong(Dates.MICROS_PER_DAY);
                        case 1, 2 -> time / 1_000_000 * 1_000_000 - random.nextInt(2);
                        default -> time;
                    };
                })
                .toArray());
    }

    private static Expression createCall(String function, Expression... arguments) {
        return FunctionResolver.createCall(function, List.of(arguments));
    }

    private static Expression toText(String text) {
        return new Expression.Constant(Value.ofText(text));
    }

    private static Expression toInterval(long micros) {
        return new Expression.Constant(new Value(DataType.INTERVAL, new Interval(0, 0, micros)));
    }
}
