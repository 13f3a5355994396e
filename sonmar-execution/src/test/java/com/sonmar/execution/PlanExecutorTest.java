package com.sonmar.execution;

import static com.sonmar.execution.TestPlans.createAggregate;
import static com.sonmar.execution.TestPlans.createCall;
import static com.sonmar.execution.TestPlans.createConstant;
import static com.sonmar.execution.TestPlans.createLimit;
import static com.sonmar.execution.TestPlans.createSeries;
import static com.sonmar.execution.TestPlans.createValues;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class PlanExecutorTest {
    private static final PlanNode LARGE_PRODUCT = new PlanNode.Join(
            JoinType.INNER, createSeries(1, 100_000), createSeries(1, 1_000_000_000), Expressions.TRUE);

    @Test
    void failsLargeProductAtMemoryLimit() {
        assertFailsWith(LARGE_PRODUCT, SqlState.OUT_OF_MEMORY);
    }

    @Test
    void cancelsLargeProductOnInterrupt() throws InterruptedException {
        PlanNode count = new PlanNode.Aggregate(LARGE_PRODUCT, List.of(), List.of(createAggregate("count")));
        PlanNode plan = new PlanNode.UnionAll(List.of(count, count));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            CountDownLatch started = new CountDownLatch(1);
            Future<?> result = executor.submit(() -> {
                started.countDown();
                return executePlan(plan);
            });
            started.await();
            assertThatThrownBy(() -> result.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            executor.shutdownNow();
            assertThatThrownBy(() -> Futures.getResult(result))
                    .extracting("state")
                    .isEqualTo(SqlState.QUERY_CANCELED);
        }
    }

    @Test
    void stopsSeriesAtLimit() {
        assertThat(executePlan(createLimit(createSeries(1, Long.MAX_VALUE), 2, 1)))
                .containsExactly(List.of(2L), List.of(3L));
        assertThat(executePlan(createSeries(Long.MAX_VALUE, Long.MAX_VALUE))).containsExactly(List.of(Long.MAX_VALUE));
    }

    @Test
    void addsMonthsOfSeriesCumulatively() {
        long day = Interval.MICROS_PER_DAY;
        List<Expression> arguments = List.of(
                createConstant(DataType.TIMESTAMP, 30 * day),
                createConstant(DataType.TIMESTAMP, 100 * day),
                createConstant(DataType.INTERVAL, new Interval(1, 0, 0)));
        assertThat(executePlan(new PlanNode.TableFunction("generate_series", arguments, List.of(DataType.TIMESTAMP))))
                .containsExactly(List.of(30 * day), List.of(58 * day), List.of(86 * day));
    }

    @Test
    void unnestsArrayAndDelegatesOtherFunctions() {
        List<Expression> array = List.of(createConstant(DataType.ofArray(DataType.BIGINT), List.of(7L, 8L)));
        assertThat(executePlan(new PlanNode.TableFunction("unnest", array, List.of(DataType.BIGINT))))
                .containsExactly(List.of(7L), List.of(8L));
        assertThat(executePlan(new PlanNode.TableFunction("sonmar.cut_offsets", array, List.of(DataType.BIGINT))))
                .containsExactly(List.of(1L));
    }

    @Test
    void rejectsSecondMatchOfScalarSubqueryOnEitherSide() {
        PlanNode subquery = createValues(DataType.BIGINT, 1L, 5L, 5L);
        Expression condition = createCall("=", getColumn(subquery, 0), getColumn(subquery, subquery, 1));
        for (long firstValue : new long[] {1, -9}) {
            assertThat(executePlan(
                            new PlanNode.Join(JoinType.SINGLE, createSeries(firstValue, 2), subquery, condition)))
                    .endsWith(List.of(1L, 1L), Arrays.asList(2L, null));
        }
        for (long firstValue : new long[] {5, -9}) {
            assertFailsWith(
                    new PlanNode.Join(JoinType.SINGLE, createSeries(firstValue, 5), subquery, condition),
                    SqlState.CARDINALITY_VIOLATION);
        }
    }

    @Test
    void joinsDecimalsOfDifferentScales() {
        PlanNode left = createValues(DataType.ofNumeric(5, 1), 15L, 150L);
        PlanNode right = createValues(DataType.ofNumeric(5, 2), 150L);
        Expression condition = createCall("=", getColumn(left, 0), getColumn(left, right, 1));
        assertThat(executePlan(new PlanNode.Join(JoinType.INNER, left, right, condition)))
                .containsExactly(List.of(15L, 150L));
    }

    @Test
    void joinsMoreMatchesThanFitOneBatch() {
        PlanNode left = createSeries(1, 20_000);
        PlanNode right = createSeries(1, 300);
        PlanNode join = new PlanNode.Join(
                JoinType.INNER, left, right, createCall(">", getColumn(left, 0), getColumn(left, right, 1)));
        assertThat(executePlan(new PlanNode.Aggregate(join, List.of(), List.of(createAggregate("count")))))
                .containsExactly(List.of(300L * 20_000 - 300 * 301 / 2));
    }

    @Test
    void rejectsExponentialInlining() {
        PlanNode plan = createSeries(0, 0);
        for (int level = 0; level < 40; level++) {
            Expression column = getColumn(plan, 0);
            plan = new PlanNode.Project(plan, List.of(createCall("+", column, column)));
        }
        assertFailsWith(plan, SqlState.STATEMENT_TOO_COMPLEX);
        assertFailsWith(
                new PlanNode.Filter(plan, new Expression.IsNull(getColumn(plan, 0))), SqlState.STATEMENT_TOO_COMPLEX);
    }

    @Test
    void rejectsNegativeLimitAndOffset() {
        assertFailsWith(createLimit(createSeries(1, 2), -1, 0), SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
        assertFailsWith(createLimit(createSeries(1, 2), 1, -1), SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
    }

    private static void assertFailsWith(PlanNode plan, SqlState expected) {
        assertThatThrownBy(() -> executePlan(plan)).extracting("state").isEqualTo(expected);
    }
}
