package com.sonmar.execution.aggregate;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.toRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.FragmentOutput.PartialAggregate;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectKeysTest {
    private static final Expression KEY = new Expression.ColumnReference(0, DataType.BIGINT);
    private static final List<AggregateCall> COUNT = List.of(RetractableAggregation.COUNT_ROWS);

    @Test
    void returnsOnlyGroupsWithRows() {
        PartialAggregator aggregator = new PartialAggregator(List.of(KEY), COUNT, CONTEXT);
        GroupTable indexed = aggregator.createTable();
        aggregator.addRows(indexed, createKeys(LongStream.range(0, 5000).map(key -> 3 * key)));
        assertThat(indexed.convertToDirectKeys(2, _ -> true)).isSameAs(indexed);
        assertThat(indexed.convertToDirectKeys(4, _ -> false)).isSameAs(indexed);
        GroupTable direct = indexed.convertToDirectKeys(4, _ -> true);
        assertThat(direct.getGroupCount()).isGreaterThan(15_000);

        Batch laterRows = Batch.of(new LongVector(
                new long[] {1, 3, -70_000, 0, 70_000, -70_000},
                new boolean[] {false, false, false, true, false, false},
                6));
        aggregator.addRows(indexed, laterRows);
        aggregator.addRows(direct, laterRows);
        assertThat(direct.getStates().rowCount()).isEqualTo(5004);
        assertThat(new HashSet<>(toRows(List.of(direct.getStates()))))
                .isEqualTo(new HashSet<>(toRows(List.of(indexed.getStates()))));
    }

    @Test
    void countsDenseDistinctValuesInAboutEightBytesEach() {
        RetractableTable table = new RetractableAggregation(new PartialAggregate(
                        List.of(),
                        List.of(new AggregateCall("count", List.of(KEY), true, null, DataType.BIGINT)),
                        null))
                .createTable();
        table.applyDelta(createStates(0, 100_000), List.of());
        assertThat(table.getSizeInBytes()).isLessThan(900_000);
        for (int step = 1; step <= 12; step++) {
            long end = 100_000 + 19_000L * step;
            assertThat(table.applyDelta(
                            createStates(end - 19_000, end), createStates(20_000L * (step - 1), 20_000L * step)))
                    .isTrue();
            assertThat(toRows(List.of(table.computeOriginalStates(null).orElseThrow())))
                    .containsExactly(List.of(100_000 - 1000L * step));
            assertThat(table.getSizeInBytes()).isLessThan(2_500_000);
        }
    }

    @Test
    void reportsChangesAcrossNewLayout() {
        RetractableTable table =
                new RetractableAggregation(new PartialAggregate(List.of(KEY), COUNT, null)).createTable();
        table.applyDelta(createStates(0, 100), List.of());
        ChangeCursor cursor =
                table.readChanges(List.of(), _ -> {}).orElseThrow().end();
        table.applyDelta(createStates(100, 10_000), createStates(0, 10));
        GroupChanges changes = table.readChanges(List.of(cursor), _ -> {}).orElseThrow();
        assertThat(requireNonNull(changes.start())).isEqualTo(cursor);
        assertThat(toRows(List.of(changes.states())))
                .hasSize(9910)
                .contains(List.of(9L, 0L), List.of(100L, 1L))
                .doesNotContain(List.of(10L, 1L));
    }

    @Test
    void copyResumesTheChangesOfItsOriginal() {
        RetractableAggregation aggregation =
                new RetractableAggregation(new PartialAggregate(List.of(KEY), COUNT, null));
        RetractableTable original = aggregation.createTable();
        original.applyDelta(createStates(0, 10_000), List.of());
        ChangeCursor stale =
                original.readChanges(List.of(), _ -> {}).orElseThrow().end();
        original.applyDelta(List.of(), createStates(0, 10));
        ChangeCursor current =
                original.readChanges(List.of(stale), _ -> {}).orElseThrow().end();

        RetractableTable copy = copyTable(aggregation, original);
        copy.applyDelta(createStates(20, 21), createStates(10, 11));

        assertThat(toRows(List.of(copy.readChanges(List.of(current), _ -> {})
                        .orElseThrow()
                        .states())))
                .containsExactly(List.of(10L, 0L), List.of(20L, 2L));
        assertThat(copy.readChanges(List.of(stale), _ -> {}).orElseThrow().start())
                .isNull();
    }

    /** Applies each delta to a new copy, as to a view that is packed between its steps. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000_003})
    void copiesKeepTheChangesThatNoReaderHasSeen(int keyStride) {
        RetractableAggregation aggregation =
                new RetractableAggregation(new PartialAggregate(List.of(KEY), COUNT, null));
        RetractableTable table = aggregation.createTable();
        table.addStates(createStates(LongStream.range(0, 10_000).map(key -> key * keyStride)));
        Map<Object, Object> mirror = new HashMap<>();
        ChangeCursor cursor = applyChanges(table.readChanges(List.of(), _ -> {}).orElseThrow(), mirror);
        Random random = new Random(1);
        for (int step = 1; step <= 60; step++) {
            Batch added = createStates(random.longs(100, 0, 11_000).distinct().map(key -> key * keyStride));
            table.addStates(added);
            Batch states = table.getStates();
            int[] removed = random.ints(100, 0, states.rowCount()).distinct().toArray();
            assertThat(table.applyDelta(List.of(), List.of(states.select(removed, removed.length))))
                    .isTrue();
            table = copyTable(aggregation, table);
            if (step % 6 == 0) {
                GroupChanges changes =
                        table.readChanges(List.of(cursor), _ -> {}).orElseThrow();
                assertThat(changes.states().rowCount()).isLessThanOrEqualTo(1200);
                cursor = applyChanges(changes, mirror);
                assertThat(mirror)
                        .isEqualTo(toRows(List.of(table.getStates())).stream()
                                .collect(Collectors.toMap(List::getFirst, List::getLast)));
            }
        }

        table.addStates(table.getStates());
        assertThat(table.findUnreadChanges()).isNull();
    }

    @Test
    void pairsWithManyValuesKeepTheirGroupsInLessMemory() {
        GroupTable table = new GroupTable(List.of(DataType.BIGINT, DataType.BIGINT), COUNT);
        Map<List<Object>, Long> expected = new HashMap<>();
        Random random = new Random(1);
        for (int batch = 0; batch < 40; batch++) {
            long[] categories = random.longs(8000, 0, 5).toArray();
            long[] values = random.longs(8000, 0, 1_000_000).toArray();
            boolean[] nulls = new boolean[8000];
            for (int row = 0; row < values.length; row++) {
                if (batch >= 30 && row % 50 == 0) {
                    nulls[row] = row % 200 == 0;
                    values[row] = (long) random.nextInt(-2, 3) << (Integer.SIZE - 1) | random.nextInt(3);
                }
                expected.merge(Arrays.asList(categories[row], nulls[row] ? null : values[row]), 1L, Long::sum);
            }
            table.mergeStates(Batch.of(
                    LongVector.of(categories),
                    new LongVector(values, batch >= 30 ? nulls : null, values.length),
                    LongVector.of(LongStream.of(values).map(_ -> 1).toArray())));
        }
        Map<List<Object>, Object> actual = new HashMap<>();
        toRows(List.of(table.getStates())).forEach(row -> actual.put(row.subList(0, 2), row.get(2)));
        assertThat(table.getGroupCount()).isEqualTo(expected.size());
        assertThat(actual.equals(expected)).isTrue();
        assertThat(table.getSizeInBytes()).isLessThan(65L * expected.size());
    }

    private static Batch createKeys(LongStream keys) {
        return Batch.of(LongVector.of(keys.toArray()));
    }

    /** Returns one row for each key from {@code firstKey} to {@code endKey}, exclusive. */
    private static List<Batch> createStates(long firstKey, long endKey) {
        return List.of(createStates(LongStream.range(firstKey, endKey)));
    }

    private static Batch createStates(LongStream keys) {
        long[] values = keys.toArray();
        return Batch.of(
                LongVector.of(values),
                LongVector.of(LongStream.of(values).map(_ -> 1).toArray()));
    }

    private static RetractableTable copyTable(RetractableAggregation aggregation, RetractableTable original) {
        RetractableTable copy = aggregation.createTable();
        copy.applyDelta(List.of(original.getStates()), List.of());
        copy.resumeChanges(requireNonNull(original.findUnreadChanges()));
        return copy;
    }

    private static ChangeCursor applyChanges(GroupChanges changes, Map<Object, Object> countsByKey) {
        toRows(List.of(changes.states())).forEach(row -> countsByKey.put(row.getFirst(), row.getLast()));
        countsByKey.values().removeIf(count -> count.equals(0L));
        return changes.end();
    }
}
