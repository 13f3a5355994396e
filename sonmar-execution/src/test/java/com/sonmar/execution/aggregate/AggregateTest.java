package com.sonmar.execution.aggregate;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.createAggregate;
import static com.sonmar.execution.TestPlans.createBigint;
import static com.sonmar.execution.TestPlans.createConstant;
import static com.sonmar.execution.TestPlans.createValues;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static com.sonmar.execution.TestPlans.toBatch;
import static com.sonmar.execution.TestPlans.toRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AggregateTest {
    private static final DataType MONEY = DataType.ofNumeric(12, 2);

    @Test
    void roundsFloatingPointSumOnce() {
        assertThat(aggregateValues("sum", DataType.DOUBLE, 1e300, 1.0, -1e300, Double.MIN_VALUE))
                .isEqualTo(1.0);
        assertThat(aggregateValues("sum", DataType.DOUBLE, Double.MIN_VALUE, Double.MIN_VALUE))
                .isEqualTo(2 * Double.MIN_VALUE);
        assertThat(aggregateValues("sum", DataType.DOUBLE, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY))
                .isEqualTo(Double.NaN);
        assertThatThrownBy(() -> aggregateValues("sum", DataType.DOUBLE, Double.MAX_VALUE, Double.MAX_VALUE))
                .extracting("state")
                .isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    }

    @Test
    void groupsEqualValuesUnderOneRepresentative() {
        assertThat(countByValue(DataType.DOUBLE, 0.0, Double.NaN, -0.0, 0.0 / 0.0))
                .containsExactly(List.of(-0.0, 2L), List.of(Double.NaN, 2L));
        assertThat(countByValue(
                        DataType.NUMERIC, new BigDecimal("1.00"), new BigDecimal("1.0"), new BigDecimal("1.000")))
                .containsExactly(List.of(new BigDecimal("1.0"), 3L));
        assertThat(countByValue(DataType.INTERVAL, new Interval(1, 0, 0), new Interval(0, 30, 0)))
                .containsExactly(List.of(new Interval(0, 30, 0), 2L));
    }

    @Test
    void separatesGroupsOnceFirstKeyStopsDeterminingSecond() {
        List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT);
        List<List<Object>> dependent = LongStream.range(0, 1000)
                .mapToObj(id -> Arrays.<Object>asList(id, id == 0 ? null : ByteString.ofUtf8("name " + id), 1L))
                .toList();
        List<List<Object>> others = List.of(
                List.of(1000L, ByteString.ofUtf8(""), 1L),
                Arrays.asList(1000L, null, 1L),
                List.of(0L, ByteString.ofUtf8(""), 1L));
        GroupTable table = new GroupTable(types.subList(0, 2), List.of(createAggregate("count")));
        Stream.of(dependent, dependent, others, dependent, others, others)
                .forEach(rows -> table.mergeStates(toBatch(types, rows)));

        assertThat(toRows(List.of(table.getResults())))
                .containsExactlyInAnyOrderElementsOf(Stream.concat(dependent.stream(), others.stream())
                        .map(row -> Arrays.asList(row.get(0), row.get(1), 3L))
                        .toList());
    }

    @Test
    void keepsFloatingPointKeysOfGroupsThatShareFirstKey() {
        List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.DOUBLE, DataType.BIGINT);
        List<List<Object>> rows = LongStream.range(0, 1000)
                .mapToObj(id -> List.<Object>of(id / 2, id, 1000.0 - id, 1L))
                .toList();
        GroupTable table = new GroupTable(types.subList(0, 3), List.of(createAggregate("count")));
        table.mergeStates(toBatch(types, rows));

        assertThat(toRows(List.of(table.getResults()))).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void subtractsStatesOfCountsAndSums() {
        Expression value = new Expression.ColumnReference(0, DataType.BIGINT);
        PartialAggregator aggregator = new PartialAggregator(
                List.of(), List.of(createAggregate("count"), createAggregate("sum", value)), CONTEXT);
        GroupTable table = aggregator.createTable();
        table.mergeStates(computeStates(aggregator, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 5));
        table.subtractStates(computeStates(aggregator, Long.MIN_VALUE));
        table.subtractStates(computeStates(aggregator, Long.MAX_VALUE, Long.MAX_VALUE));
        assertThat(toRows(List.of(table.getResults()))).containsExactly(List.of(1L, BigDecimal.valueOf(5)));
    }

    @Test
    void mergesSketchesIndependentlyOfDivision() {
        Expression value = new Expression.ColumnReference(0, DataType.BIGINT);
        PartialAggregator aggregator = new PartialAggregator(
                List.of(),
                List.of(
                        createAggregate("approx_count_distinct", value),
                        createAggregate("approx_percentile", value, createConstant(DataType.DOUBLE, 0.9))),
                CONTEXT);
        for (int count : new int[] {1, 100, 512, 513, 20_000, 500_000}) {
            long[] values = LongStream.rangeClosed(1, count).toArray();
            GroupTable whole = aggregator.createTable();
            aggregator.addRows(whole, Batch.of(LongVector.of(values)));
            GroupTable merged = aggregator.createTable();
            Random random = new Random(count);
            for (int end = count, start; end > 0; end = start) {
                start = Math.max(0, end - 1 - random.nextInt(1000));
                merged.mergeStates(computeStates(aggregator, Arrays.copyOfRange(values, start, end)));
            }
            List<Object> results = toRows(List.of(whole.getResults())).getFirst();
            assertThat(toRows(List.of(merged.getResults()))).containsExactly(results);
            assertThat((Long) results.get(0)).isCloseTo(count, withinPercentage(count <= 512 ? 0 : 3));
            assertThat((Double) results.get(1)).isCloseTo(Math.ceil(0.9 * count), withinPercentage(0.8));
        }
    }

    /** Each result has at least 16,000 digits, which take over 6,000 bytes. The values arrive in separate batches. */
    @ParameterizedTest
    @CsvSource({
        "sum, 1e-16383, 1000",
        "sum, 1000, 1e-16383",
        "sum, 0.5, 1e-16383",
        "var_pop, 1e-8000, 1000",
        "max, 1e16000, 1"
    })
    void countsDigitsOfDecimalStates(String function, BigDecimal first, BigDecimal second) {
        PartialAggregator aggregator = new PartialAggregator(
                List.of(new Expression.ColumnReference(0, DataType.BIGINT)),
                List.of(createAggregate(function, new Expression.ColumnReference(1, DataType.NUMERIC))),
                CONTEXT);
        GroupTable table = aggregator.createTable();
        int groupCount = 100;
        for (BigDecimal value : List.of(first, second)) {
            BigDecimal expanded = value.setScale(Math.max(0, value.scale()));
            aggregator.addRows(
                    table,
                    toBatch(
                            List.of(DataType.BIGINT, DataType.NUMERIC),
                            LongStream.range(0, groupCount)
                                    .mapToObj(group -> List.<Object>of(group, expanded))
                                    .toList()));
        }

        assertThat(table.getSizeInBytes()).isGreaterThan(6000L * groupCount);
    }

    /** Each value takes 7 kB. Computing a power of ten of that size allocates over 300 kB. */
    @ParameterizedTest
    @ValueSource(strings = {"sum", "max"})
    void computesNoPowerOfTenForEachLongDecimal(String function) {
        BigDecimal fraction = new BigDecimal("1e-16383");
        BigDecimal longValue = fraction.add(BigDecimal.TEN);
        int groupCount = 200;
        Batch rows = toBatch(
                List.of(DataType.BIGINT, DataType.NUMERIC),
                LongStream.range(0, 2 * groupCount)
                        .mapToObj(row ->
                                List.<Object>of(row / 2, row % 2 == 0 ? longValue.add(fraction) : BigDecimal.TEN))
                        .toList());
        PartialAggregator aggregator = new PartialAggregator(
                List.of(new Expression.ColumnReference(0, DataType.BIGINT)),
                List.of(createAggregate(function, new Expression.ColumnReference(1, DataType.NUMERIC))),
                CONTEXT);
        GroupTable table = aggregator.createTable();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        aggregator.addRows(table, rows);

        assertThat(table.getResults().rowCount()).isEqualTo(groupCount);
        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / groupCount)
                .isLessThan(200_000);
    }

    @Test
    void rejectsUnknownSignatureAndInvalidFraction() {
        assertThatThrownBy(() -> AggregateResolver.resolve("sum", List.of(DataType.TEXT)))
                .hasMessage("function sum(text) does not exist");
        PlanNode input = createValues(MONEY, 1L);
        AggregateCall call = createAggregate("approx_percentile", getColumn(input, 0), createBigint(2));
        assertThatThrownBy(() -> executePlan(new PlanNode.Aggregate(input, List.of(), List.of(call))))
                .hasMessage("percentile value 2.0 is not between 0 and 1");
    }

    private static Batch computeStates(PartialAggregator aggregator, long... values) {
        GroupTable table = aggregator.createTable();
        aggregator.addRows(table, Batch.of(LongVector.of(values)));
        return table.getStates();
    }

    private static Object aggregateValues(String function, DataType type, Object... values) {
        PlanNode input = createValues(type, values);
        List<AggregateCall> calls = List.of(createAggregate(function, getColumn(input, 0)));
        return executePlan(new PlanNode.Aggregate(input, List.of(), calls))
                .getFirst()
                .getFirst();
    }

    private static List<List<Object>> countByValue(DataType type, Object... values) {
        PlanNode input = createValues(type, values);
        return executePlan(
                new PlanNode.Aggregate(input, List.of(getColumn(input, 0)), List.of(createAggregate("count"))));
    }
}
