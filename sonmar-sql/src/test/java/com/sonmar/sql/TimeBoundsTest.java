package com.sonmar.sql;

import static org.assertj.core.api.Assertions.fail;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.bounds.ScanBoundsBuilder;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.time.Dates;
import com.sonmar.sql.statement.BoundStatement;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the scan bounds of conditions on a time column with their values at random times, most of them near the bounds. */
class TimeBoundsTest {
    private static final long DAY = Dates.MICROS_PER_DAY;
    private static final List<String> ZONES = List.of(
            "UTC", "America/New_York", "America/Sao_Paulo", "Australia/Lord_Howe", "Asia/Kathmandu", "Pacific/Apia");

    /** Less than two days after a transition in New York. No condition then has a bound within hours of a transition, or at the end of a month. */
    private static final long REGULAR_TIME = Dates.toDay(2016, 11, 7) * DAY + 12 * Dates.MICROS_PER_HOUR;

    private final TestDatabase database = new TestDatabase(new Planner());
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t ? now() - interval '1 hour'",
                "now() - t ? interval '1 hour'",
                "interval '1 month' ? now() - t",
                "t - now() ? interval '-3 days'",
                "-(t - now()) ? interval '10 minutes'",
                "now() - date_trunc('hour', t) ? interval '3 hours'",
                "age(now(), t) ? interval '1 hour'",
                "age(t, now()) ? interval '-27 days'",
                "extract(epoch FROM age(now(), t)) ? 600",
                "extract(epoch FROM t) ? extract(epoch FROM now())::bigint - 600",
                "extract(epoch FROM t)::integer ? extract(epoch FROM now())",
                "(extract(epoch FROM t) * 1000)::bigint ? (extract(epoch FROM now()) * 1000)::bigint",
                "extract(epoch FROM t)::bigint / 60 ? extract(epoch FROM now())::bigint / 60",
                "floor(extract(epoch FROM t) / 60) * 60 ? floor(extract(epoch FROM now()) / 60) * 60",
                "date_part('epoch', t) ? date_part('epoch', now()) - 600",
                "ceil(date_part('epoch', t) / 3600) ? ceil(date_part('epoch', now()) / 3600)",
                "date_part('epoch', now() - t) / 60 ? 10",
                "extract(epoch FROM now() - t) ? 600",
                "round(extract(epoch FROM t - now()) / -3600, 1) ? 2",
                "trunc(-0.001 * extract(epoch FROM t - now())) ? 0",
                "extract(epoch FROM now()) - extract(epoch FROM t) ? 600",
                "1000 * extract(epoch FROM now()) - 1000 * extract(epoch FROM t) ? 600000",
                "extract(epoch FROM t AT TIME ZONE 'Asia/Tokyo') + 600 ? extract(epoch FROM now())",
                "extract(year FROM t) ? extract(year FROM now())",
                "t + interval '1 day' ? now() + interval '1 day'",
                "interval '3 days 2 hours' + t ? now()",
                "t + interval '1 month' ? now()",
                "t - interval '1 year 1 month 3 days -1 hour' ? now()",
                "date_trunc('minute', t) ? now()",
                "date_trunc('hour', t) ? now()",
                "date_trunc('hour', t) ? date_trunc('hour', now())",
                "date_trunc('day', t) ? current_date",
                "date_trunc('day', t, 'America/New_York') ? now()",
                "date_trunc('week', t) ? now()",
                "date_trunc('quarter', t) ? date_trunc('quarter', now())",
                "date_bin('7 minutes', t, '2001-01-01 00:00:01') ? now()",
                "time_bucket('5 days', t) ? time_bucket('5 days', now())",
                "time_bucket('7 months', t) ? now()",
                "time_bucket('7 months', t, '2001-02-01') ? now()",
                "time_bucket('1 week', t, 'Asia/Tokyo') ? now()",
                "t AT TIME ZONE 'America/New_York' ? now() AT TIME ZONE 'America/New_York'",
                "(t AT TIME ZONE 'Asia/Tokyo')::date ? current_date + 1",
                "current_date - t::date ? 7",
                "t::date + 7 ? current_date",
                "t::date - 7 ? current_date",
                "t::date + time '06:00' ? now()",
            })
    void boundsContainMatchingTimesAndAreTight(String template) {
        for (String type : List.of("timestamptz", "timestamp", "date")) {
            for (ComparisonOperator operator : ComparisonOperator.values()) {
                Expression condition = bindCondition(type, template.replace("?", operator.getSymbol()));
                for (String zone : ZONES) {
                    checkBounds(condition, new EvaluationContext(REGULAR_TIME, zone, ""), true);
                    checkBounds(
                            condition, new EvaluationContext(REGULAR_TIME + random.nextLong(DAY / 4), zone, ""), true);
                    checkIrregularTimes(condition, zone);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "age(now(), t) ? interval '1 month'",
                "age(t, now()) ? interval '30 days 1 hour'",
                "abs(extract(epoch FROM now() - t)) ? 600",
                "extract(epoch FROM t) % 60 ? 30",
                "extract(epoch FROM t) * 0 ? 0",
                "1 / (extract(epoch FROM now() - t) + 0.0000001) ? 0.001",
                "date_part('epoch', now() - t) * 'Infinity'::float8 ? 0",
                "date_part('epoch', t) ? 'NaN'::float8",
                "extract(epoch FROM t) ? 1e30",
                "extract(hour FROM now() - t) ? 2",
            })
    void boundsOfOtherConditionsContainMatchingTimes(String template) {
        for (ComparisonOperator operator : ComparisonOperator.values()) {
            Expression condition = bindCondition("timestamptz", template.replace("?", operator.getSymbol()));
            ZONES.forEach(zone -> checkIrregularTimes(condition, zone));
        }
    }

    private Expression bindCondition(String type, String condition) {
        database.execute("CREATE TABLE times (t " + type + ")");
        PlanNode.Project plan =
                (PlanNode.Project) ((BoundStatement.Query) database.plan("SELECT " + condition + " FROM times")).plan();
        return plan.expressions().getFirst();
    }

    /** Checks with current times near the transitions of {@code zone}, and near the ends of months. */
    private void checkIrregularTimes(Expression condition, String zone) {
        for (int iteration = 0; iteration < 12; iteration++) {
            long time = Dates.toDay(2011, 1 + random.nextInt(12), 1) * DAY;
            ZoneOffsetTransition transition =
                    ZoneId.of(zone).getRules().nextTransition(Instant.ofEpochSecond(time / Dates.MICROS_PER_SECOND));
            if (transition != null && iteration % 4 != 0) {
                time = transition.toEpochSecond() * Dates.MICROS_PER_SECOND;
            }
            long radius = random.nextBoolean() ? DAY / 8 : 2 * DAY;
            checkBounds(condition, new EvaluationContext(time + random.nextLong(-radius, radius), zone, ""), false);
        }
    }

    private void checkBounds(Expression condition, EvaluationContext context, boolean expectsTight) {
        TableDefinition table = database.findTable("times").orElseThrow();
        ScanBounds bounds = new ScanBoundsBuilder(
                        table, List.of(0), List.of(ConstantFolder.fold(condition, context)), context)
                .build();
        long unit = table.getColumnTypes().getFirst().equals(DataType.DATE) ? DAY : 1;
        long[] times = LongStream.concat(
                        LongStream.of(context.nowMicros() / unit),
                        bounds.ranges().getOrDefault(0, List.of()).stream()
                                .flatMap(range -> Stream.of(
                                        range.low().object(), range.high().object()))
                                .filter(Long.class::isInstance)
                                .mapToLong(Long.class::cast))
                .flatMap(center -> LongStream.concat(
                        LongStream.rangeClosed(center - 1, center + 1),
                        LongStream.of(DAY / 1000, DAY / 12, 4 * DAY, 500 * DAY)
                                .flatMap(radius -> random.longs(12, -radius, radius))
                                .map(distance -> center + distance / unit)))
                .toArray();
        LongVector matches =
                (LongVector) ExpressionCompiler.compile(condition, context).evaluate(Batch.of(LongVector.of(times)));
        for (int row = 0; row < times.length; row++) {
            boolean isMatch = matches.values()[row] != 0;
            if ((isMatch || expectsTight) && isMatch != bounds.overlaps(0, times[row], times[row])) {
                fail(
                        "the condition is %s at %s %d in %s, but has %s",
                        isMatch, table.getColumnTypes(), times[row], context, bounds);
            }
        }
    }
}
