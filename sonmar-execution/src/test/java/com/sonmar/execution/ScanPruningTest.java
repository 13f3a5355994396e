package com.sonmar.execution;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.createBigint;
import static com.sonmar.execution.TestPlans.createCall;
import static com.sonmar.execution.TestPlans.createConjunction;
import static com.sonmar.execution.TestPlans.createConstant;
import static com.sonmar.execution.TestPlans.createLimit;
import static com.sonmar.execution.TestPlans.createScan;
import static com.sonmar.execution.TestPlans.createText;
import static com.sonmar.execution.TestPlans.createValues;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static com.sonmar.execution.TestPlans.toRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks that bounds select few rows and lose none. The table has a row every 20 minutes around changes of offset. */
class ScanPruningTest {
    private static final long HOUR = 3_600_000_000L;
    private static final int ROWS_PER_HOUR = 3;
    private static final String ZONE = "America/New_York";
    private static final EvaluationContext LOCAL_CONTEXT = new EvaluationContext(0, ZONE, "cut");
    private static final List<LocalDate> DAYS =
            List.of(LocalDate.of(2024, 3, 10), LocalDate.of(2024, 7, 4), LocalDate.of(2024, 11, 3));
    private static final PlanNode EVENTS = createScan(1, DataType.TIMESTAMPTZ);
    private static final PlanNode HOLIDAYS =
            createValues(DataType.DATE, DAYS.stream().map(LocalDate::toEpochDay).toArray());
    private static final Expression TIME = getColumn(EVENTS, 0);
    private static final Expression LOCAL_TIME = createCall("timezone", createText(ZONE), TIME);
    private static final Expression DAY = getColumn(EVENTS, HOLIDAYS, 1);
    private static final Expression MIDNIGHT = Expressions.cast(DAY, DataType.TIMESTAMP);
    private static final Expression LOCAL_START = createCall("+", MIDNIGHT, createHours(14));
    private static final Expression START = createCall("timezone", createText(ZONE), LOCAL_START);
    private static final Map<Long, List<Batch>> TABLES = Map.of(1L, createBatches());

    @Test
    void prunesByRangesOfCalendar() {
        Expression end = createCall("+", START, createHours(1));
        assertJoinScansAtMost(1, createCall(">=", TIME, START), createCall("<", TIME, end));
    }

    @Test
    void prunesThroughTruncation() {
        assertJoinScansAtMost(3, createCall("=", createCall("date_trunc", createText("hour"), TIME), START));
        assertJoinScansAtMost(
                2, createCall("=", LOCAL_START, createCall("date_trunc", createText("hour"), LOCAL_TIME)));
        Expression dayStart = Expressions.cast(DAY, DataType.TIMESTAMPTZ);
        assertJoinScansAtMost(26, createCall("=", createCall("date_trunc", createText("day"), TIME), dayStart));
    }

    @Test
    void prunesThroughLocalDateAndHour() {
        for (Expression time : List.of(LOCAL_TIME, TIME)) {
            Expression isHoliday = createCall("=", Expressions.cast(time, DataType.DATE), DAY);
            Expression hour =
                    FunctionResolver.resolveExtract("hour", time.type()).createCall(List.of(time));
            assertJoinScansAtMost(25, isHoliday);
            for (int value : new int[] {0, 1, 2, 3, 23}) {
                assertJoinScansAtMost(2, isHoliday, createCall("=", hour, createBigint(value)));
            }
        }
    }

    @Test
    void prunesThroughShiftAndBin() {
        Expression shifted = createCall("-", TIME, createHours(5));
        assertJoinScansAtMost(1, createCall("=", shifted, START));
        Expression bin = createCall("date_bin", createHours(2), TIME, createConstant(DataType.TIMESTAMPTZ, 0L));
        assertJoinScansAtMost(2, createCall("=", bin, START));
    }

    @Test
    void prunesBelowOuterJoinThatPreservesCalendar() {
        Expression time = getColumn(HOLIDAYS, EVENTS, 1);
        Expression condition = createCall("=", Expressions.cast(time, DataType.DATE), getColumn(HOLIDAYS, 0));
        assertScansAtMost(2 * 25, new PlanNode.Join(JoinType.LEFT, HOLIDAYS, EVENTS, condition));
    }

    @Test
    void prunesByScalarSubquery() {
        PlanNode latest = new PlanNode.Aggregate(
                HOLIDAYS, List.of(), List.of(TestPlans.createAggregate("max", getColumn(HOLIDAYS, 0))));
        PlanNode join = new PlanNode.Join(JoinType.SINGLE, EVENTS, latest, Expressions.TRUE);
        assertScansAtMost(1, new PlanNode.Filter(join, createCall("=", TIME, START)));
    }

    @Test
    void readsNothingForEmptyResults() {
        Expression zero = createConstant(DataType.TIMESTAMPTZ, 0L);
        InMemoryFragmentRunner runner = new InMemoryFragmentRunner(TABLES);
        for (PlanNode plan : List.of(
                createLimit(EVENTS, 0, 0),
                new PlanNode.Filter(EVENTS, Expressions.FALSE),
                new PlanNode.Filter(
                        EVENTS, createConjunction(createCall("<", TIME, zero), createCall(">", TIME, zero))),
                new PlanNode.Join(JoinType.INNER, EVENTS, createValues(DataType.DATE), Expressions.TRUE))) {
            assertThat(executePlan(plan, runner)).isEmpty();
        }
        assertThat(runner.getFragments()).isEmpty();
    }

    @Test
    void skipsOldSplitsForBareLimit() {
        InMemoryFragmentRunner runner = new InMemoryFragmentRunner(TABLES);
        PlanNode plan = createLimit(EVENTS, 5, 0);
        assertThat(executePlan(plan, runner)).isEqualTo(new ReferenceExecutor(TABLES, CONTEXT).executePlan(plan));
        assertThat(runner.getScannedRowCount())
                .isLessThan(toRows(TABLES.get(1L)).size() / 2);
    }

    private static void assertJoinScansAtMost(int hoursPerDay, Expression... conjuncts) {
        PlanNode product = new PlanNode.Join(JoinType.INNER, EVENTS, HOLIDAYS, Expressions.TRUE);
        assertScansAtMost(hoursPerDay, new PlanNode.Filter(product, createConjunction(conjuncts)));
    }

    private static void assertScansAtMost(int hoursPerDay, PlanNode plan) {
        InMemoryFragmentRunner runner = new InMemoryFragmentRunner(TABLES);
        assertThat(executePlan(plan, runner, LOCAL_CONTEXT))
                .isNotEmpty()
                .isEqualTo(new ReferenceExecutor(TABLES, LOCAL_CONTEXT).executePlan(plan));
        assertThat(runner.getScannedRowCount()).isLessThanOrEqualTo((long) hoursPerDay * ROWS_PER_HOUR * DAYS.size());
    }

    private static Expression createHours(int hourCount) {
        return createConstant(DataType.INTERVAL, new Interval(0, 0, hourCount * HOUR));
    }

    private static List<Batch> createBatches() {
        return DAYS.stream()
                .map(day -> Batch.of(LongVector.of(LongStream.range(0, 10 * 24 * ROWS_PER_HOUR)
                        .map(row -> (day.toEpochDay() - 5) * 24 * HOUR + row * HOUR / ROWS_PER_HOUR)
                        .toArray())))
                .toList();
    }
}
