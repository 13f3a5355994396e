package com.sonmar.execution.aggregate;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.toRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.execution.Lists;
import com.sonmar.execution.fragment.FragmentOutput.GroupLimit;
import com.sonmar.execution.fragment.FragmentOutput.PartialAggregate;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.functions.expression.Expression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a {@link RetractableTable} with a new {@link GroupTable} over the remaining rows, which have a key and a value. */
class RetractableTableTest {
    private static final DataType MONEY = DataType.ofNumeric(12, 2);
    private static final DataType WIDE_MONEY = DataType.ofNumeric(30, 2);
    private static final DataType NUMERIC_ARRAY = DataType.ofArray(DataType.NUMERIC);
    private static final List<DataType> NUMBER_TYPES =
            List.of(DataType.INTEGER, DataType.BIGINT, MONEY, WIDE_MONEY, DataType.NUMERIC, DataType.DOUBLE);
    private static final List<DataType> ORDERED_TYPES = Lists.concatenate(
            NUMBER_TYPES, List.of(DataType.TEXT, DataType.INTERVAL, NUMERIC_ARRAY, DataType.ofArray(DataType.DOUBLE)));

    static List<AggregateCall> listCalls() {
        List<AggregateCall> calls = new ArrayList<>();
        for (String function : List.of("sum", "avg", "var_samp", "stddev_pop")) {
            NUMBER_TYPES.forEach(type -> calls.add(createCall(function, type)));
        }
        for (String function : List.of("min", "max")) {
            ORDERED_TYPES.forEach(type -> calls.add(createCall(function, type)));
        }
        calls.addAll(List.of(
                createCall("count", DataType.TEXT),
                createCall("sum", DataType.INTERVAL),
                createCall("avg", DataType.INTERVAL),
                createCall("bool_and", DataType.BOOLEAN),
                createCall("bool_or", DataType.BOOLEAN),
                createCall("approx_count_distinct", DataType.NUMERIC)));
        for (double fraction : new double[] {0, 0.02, 0.5, 1}) {
            calls.add(createCall(
                    "approx_percentile",
                    DataType.DOUBLE,
                    new Expression.Constant(new Value(DataType.DOUBLE, fraction))));
        }
        return calls;
    }

    @ParameterizedTest
    @MethodSource("listCalls")
    void matchesScanAfterRandomChanges(AggregateCall call) {
        int stepCount = 0;
        int knownCount = 0;
        for (int seed = 0; seed < 3 * (ORDERED_TYPES.size() + 1); seed++) {
            Random random = new Random(VectorHashes.hashLong(seed));
            boolean isGlobal = seed / 3 == ORDERED_TYPES.size();
            Model model = new Model(isGlobal ? DataType.BIGINT : ORDERED_TYPES.get(seed / 3), isGlobal, call);
            int keyRange = seed % 3 == 1 ? 60 : 2;
            int valueRange = random.nextBoolean() ? 3 : 100_000;
            int maxAddedCount = seed % 3 == 0 ? 8 : 400;
            for (int step = 0; step < 12; step++) {
                List<List<Object>> added = Stream.generate(() -> Arrays.asList(
                                createValue(random, model.types.getFirst(), keyRange),
                                createValue(random, model.types.getLast(), valueRange)))
                        .limit(random.nextInt(maxAddedCount))
                        .toList();
                Collections.shuffle(model.rows, random);
                int rowCount = model.rows.size() + added.size();
                model.applyChanges(added, random.nextInt(10) == 0 ? rowCount : random.nextInt(rowCount + 1));
                if (random.nextInt(4) == 0) {
                    model.copyTable();
                }
                stepCount++;
                if (model.isKnown()) {
                    knownCount++;
                    model.checkResults();
                    model.checkLimit(new GroupLimit(
                            new SortKey(0, random.nextBoolean(), random.nextBoolean()), 1 + random.nextInt(5)));
                }
            }
        }
        boolean keepsAllValues = !Set.of("min", "max", "approx_percentile").contains(call.function());
        assertThat(knownCount).isGreaterThanOrEqualTo(keepsAllValues ? stepCount : stepCount * 9 / 10);
    }

    /** The keys are dense, then move out of their range, and then become sparse. Some are NULL or far outside the range. */
    @ParameterizedTest
    @MethodSource("listCalls")
    void matchesScanWithDirectKeys(AggregateCall call) {
        Random random = new Random(7);
        Model model = new Model(DataType.BIGINT, false, call);
        for (int step = 0; step < 6; step++) {
            long firstKey = Long.MAX_VALUE - 1_000_000 + 2000L * step;
            List<List<Object>> added = new ArrayList<>();
            for (int row = 0; row < (step < 4 ? 6000 : 100); row++) {
                Long key = random.nextInt(500) == 0 ? null : firstKey + row;
                added.add(Arrays.asList(
                        step == 1 && row == 0 ? Long.valueOf(Long.MIN_VALUE) : key,
                        createValue(random, model.types.getLast(), 3)));
            }
            model.applyChanges(added, step < 2 ? 0 : model.rows.size() - 50);
            model.checkResults();
        }
    }

    @Test
    void estimatesDistinctValuesInSlidingWindow() {
        Random random = new Random(1);
        for (int stepSize : new int[] {100, 171, 700, 1030, 4000, 30_000}) {
            Model model = new Model(DataType.BIGINT, true, createCall("approx_count_distinct", DataType.BIGINT));
            for (int step = 0; step < 8; step++) {
                model.applyChanges(createRows(random.longs(stepSize, 0, 200L * stepSize)), step < 3 ? 0 : stepSize);
                model.checkResults();
                if (step == 5) {
                    model.copyTable();
                }
            }
        }
    }

    @Test
    void countsFrequentHashAndDetectsTooFewCells() {
        Model model = new Model(DataType.BIGINT, true, createCall("approx_count_distinct", DataType.BIGINT));
        model.applyChanges(createRows(LongStream.range(0, 400_000).map(row -> -1 - row % 4)), 0);
        model.applyChanges(createRows(LongStream.range(0, 5000)), 0);
        for (int removedCount : new int[] {100_000, 37_856, 4, 262_139, 1, 4000}) {
            model.copyTable();
            model.checkResults();
            model.applyChanges(List.of(), removedCount);
            model.checkResults();
        }
        model.applyChanges(List.of(), 488);
        assertThat(model.isKnown()).isFalse();
        model.applyChanges(List.of(), 512);
        model.checkResults();
    }

    @Test
    void knowsMinimumAgainOnceOmittedValuesAreRemoved() {
        Model model = new Model(DataType.BIGINT, true, createCall("min", DataType.BIGINT));
        model.applyChanges(createRows(LongStream.range(0, 1000)), 500);
        assertThat(model.isKnown()).isFalse();
        model.applyChanges(createRows(LongStream.of(-1)), 500);
        model.applyChanges(createRows(LongStream.of(2000)), 1);
        model.checkResults();
    }

    @Test
    void knowsGroupAgainAfterItsRowsAreReplaced() {
        for (String function : List.of("min", "approx_count_distinct")) {
            Model model = new Model(DataType.BIGINT, true, createCall(function, DataType.BIGINT));
            model.applyChanges(createRows(LongStream.range(0, 5000)), 4900);
            assertThat(model.isKnown()).isFalse();
            model.applyChanges(List.of(), 100);
            model.applyChanges(createRows(LongStream.range(4900, 5000)), 0);
            model.checkResults();
        }
    }

    @Test
    void ranksAveragesThatDoublesCannotDistinguish() {
        Random random = new Random(1);
        Model model = new Model(DataType.BIGINT, false, createCall("avg", DataType.BIGINT));
        model.applyChanges(
                Stream.generate(() -> List.<Object>of(random.nextLong(100), (1L << 58) + random.nextInt(200)))
                        .limit(500)
                        .toList(),
                0);
        for (int count = 1; count < 100; count++) {
            model.checkLimit(new GroupLimit(new SortKey(0, true, true), count));
        }
    }

    @Test
    void dropsEmptyGroups() {
        Model model = new Model(DataType.BIGINT, false, createCall("sum", DataType.BIGINT));
        model.applyChanges(createRows(LongStream.range(0, 1000)), 0);
        long initialBytes = model.table.getSizeInBytes();
        for (long start = 1000; start < 50_000; start += 100) {
            model.applyChanges(createRows(LongStream.range(start, start + 100)), 100);
        }
        model.checkResults();
        model.checkLimit(new GroupLimit(new SortKey(0, true, true), 100));
        assertThat(model.table.getSizeInBytes()).isLessThan(3 * initialBytes);
    }

    @Test
    void refusesRemovalOfAbsentRows() {
        Model model = new Model(DataType.BIGINT, false, createCall("max", DataType.BIGINT));
        assertThat(model.table.applyDelta(List.of(), model.computeDelta(createRows(LongStream.of(1)))))
                .isFalse();
    }

    private static Set<List<Object>> toRowSet(Batch batch) {
        return new HashSet<>(toRows(List.of(batch)));
    }

    private static List<List<Object>> createRows(LongStream values) {
        return values.mapToObj(value -> List.<Object>of(value, value)).toList();
    }

    private static AggregateCall createCall(String function, DataType type, Expression... constants) {
        List<Expression> arguments =
                Lists.concatenate(List.<Expression>of(new Expression.ColumnReference(1, type)), List.of(constants));
        return new AggregateCall(
                function,
                arguments,
                false,
                null,
                AggregateResolver.resolve(function, ColumnMapping.getTypes(arguments))
                        .resultType());
    }

    private static @Nullable Object createValue(Random random, DataType type, int range) {
        if (random.nextInt(8) == 0) {
            return null;
        }
        long number = random.nextInt(range) - range / 2;
        boolean isExtreme = random.nextInt(300) == 0;
        return switch (type.kind()) {
            case BOOLEAN -> number & 1;
            case BIGINT -> isExtreme ? random.nextLong() : number;
            case DOUBLE -> isExtreme ? random.nextInt(-1, 2) / 0.0 : number * (random.nextBoolean() ? 0.1 : -0.1);
            case TEXT -> ByteString.ofUtf8(Long.toString(number));
            case INTERVAL ->
                random.nextBoolean()
                        ? new Interval(0, (int) number, 0)
                        : new Interval(1, -30, number * Interval.MICROS_PER_DAY / (range > 100 ? 1000 : 1));
            case ARRAY ->
                Stream.generate(() -> createValue(random, requireNonNull(type.elementType()), range))
                        .limit(random.nextInt(3))
                        .toList();
            default -> {
                if (type.getRepresentation() == Representation.LONG) {
                    yield number;
                }
                BigDecimal value = BigDecimal.valueOf(
                        isExtreme ? random.nextLong() : number, type.equals(WIDE_MONEY) ? 2 : random.nextInt(2));
                yield type.equals(DataType.NUMERIC) && random.nextInt(5) == 0
                        ? value.setScale(1 + random.nextInt(3))
                        : value;
            }
        };
    }

    private static final class Model {
        private final List<DataType> types;
        private final PartialAggregate original;
        private final RetractableAggregation aggregation;
        private final List<List<Object>> rows = new ArrayList<>();
        private RetractableTable table;

        Model(DataType keyType, boolean isGlobal, AggregateCall call) {
            types = List.of(keyType, call.arguments().getFirst().type());
            original = new PartialAggregate(
                    isGlobal ? List.of() : List.of(new Expression.ColumnReference(0, keyType)), List.of(call), null);
            aggregation = new RetractableAggregation(original);
            table = aggregation.createTable();
        }

        /** Appends {@code added}, and removes the first {@code removedCount} rows. */
        void applyChanges(List<List<Object>> added, int removedCount) {
            rows.addAll(added);
            List<List<Object>> removed = rows.subList(0, removedCount);
            assertThat(table.applyDelta(computeDelta(added), computeDelta(removed)))
                    .isTrue();
            removed.clear();
        }

        List<Batch> computeDelta(List<List<Object>> changed) {
            int splitRow = changed.size() / 3;
            return Stream.of(changed.subList(0, splitRow), changed.subList(splitRow, changed.size()))
                    .map(part -> scanRows(aggregation.getOutput(), part).getStates())
                    .toList();
        }

        void copyTable() {
            Batch states = table.getStates();
            assertThat(states.columns()).hasSameSizeAs(aggregation.getStateTypes());
            table = aggregation.createTable();
            assertThat(table.applyDelta(List.of(states), List.of())).isTrue();
        }

        boolean isKnown() {
            return table.computeOriginalStates(null).isPresent();
        }

        void checkResults() {
            assertThat(computeResults(null))
                    .isEqualTo(toRowSet(scanRows(original, rows).getResults()));
        }

        void checkLimit(GroupLimit limit) {
            Batch all = scanRows(original, rows).getResults();
            RowComparator comparator = RowComparator.create(
                    all,
                    all,
                    List.of(limit.key().withColumn(original.groupKeys().size())));
            int[] expected = IntStream.range(0, all.rowCount())
                    .filter(row -> IntStream.range(0, all.rowCount())
                                    .filter(other -> comparator.compareRows(other, row) < 0)
                                    .count()
                            < limit.count())
                    .toArray();
            assertThat(computeResults(limit)).isEqualTo(toRowSet(all.select(expected, expected.length)));
        }

        private Set<List<Object>> computeResults(@Nullable GroupLimit limit) {
            GroupTable merged = new GroupTable(ColumnMapping.getTypes(original.groupKeys()), original.aggregates());
            merged.mergeStates(table.computeOriginalStates(limit).orElseThrow());
            return toRowSet(merged.getResults());
        }

        private GroupTable scanRows(PartialAggregate output, List<List<Object>> input) {
            PartialAggregator aggregator = new PartialAggregator(output.groupKeys(), output.aggregates(), CONTEXT);
            GroupTable groups = aggregator.createTable();
            if (!input.isEmpty()) {
                aggregator.addRows(groups, Batch.of(buildColumn(input, 0), buildColumn(input, 1)));
            }
            return groups;
        }

        /** Decimals of one scale are unscaled if the row count is even, so that both forms occur. */
        private Vector buildColumn(List<List<Object>> input, int column) {
            VectorBuilder boxed = new VectorBuilder(types.get(column), input.size());
            VectorBuilder unscaled = new VectorBuilder(DataType.BIGINT, input.size());
            Set<Integer> scales = new HashSet<>();
            for (List<Object> row : input) {
                boxed.appendObject(row.get(column));
                if (row.get(column) == null) {
                    unscaled.appendNull();
                } else if (row.get(column) instanceof BigDecimal value
                        && value.unscaledValue().bitLength() < Long.SIZE) {
                    scales.add(value.scale());
                    unscaled.appendLong(value.unscaledValue().longValueExact());
                }
            }
            return scales.size() == 1 && unscaled.size() == input.size() && input.size() % 2 == 0
                    ? ((LongVector) unscaled.build())
                            .toWideNumeric(scales.iterator().next())
                    : boxed.build();
        }
    }
}
