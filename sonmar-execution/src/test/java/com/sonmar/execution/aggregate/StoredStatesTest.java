package com.sonmar.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredStatesTest {
    private static final EvaluationContext CONTEXT = new EvaluationContext(0, "UTC", "");

    private final Random random = new Random(1);

    /** Few distinct values make most extremums occur several times, of which the converted state counts only one. */
    @ParameterizedTest
    @ValueSource(strings = {"min", "max"})
    void convertedStatesGiveTheExtremumOfTheRemainingRowsOrNone(String function) {
        RetractableAggregation aggregation = new RetractableAggregation(new FragmentOutput.PartialAggregate(
                List.of(),
                List.of(new AggregateCall(
                        function,
                        List.of(new Expression.ColumnReference(0, DataType.BIGINT)),
                        false,
                        null,
                        DataType.BIGINT)),
                null));
        List<AggregateCall> counted = aggregation.getOutput().aggregates();
        List<AggregateCall> plain = counted.stream()
                .flatMap(call -> StoredStates.listStoredCalls(call).stream())
                .toList();
        int knownCount = 0;
        for (int trial = 0; trial < 300; trial++) {
            RetractableTable table = aggregation.createTable();
            List<Long> values = new ArrayList<>();
            for (int cell = 0; cell < 4; cell++) {
                List<Long> cellValues = drawValues(trial);
                values.addAll(cellValues);
                table.addStates(
                        StoredStates.createConversion(aggregation.getOutput()).apply(computeStates(plain, cellValues)));
            }
            assertThat(table.computeOriginalStates(null)).isPresent();
            while (!values.isEmpty()) {
                List<Long> added = random.nextInt(5) == 0 ? drawValues(trial) : List.of();
                values.addAll(added);
                Collections.shuffle(values, random);
                List<Long> removed = values.subList(0, Math.min(values.size(), 1 + random.nextInt(4)));
                assertThat(table.applyDelta(
                                List.of(computeStates(counted, added)), List.of(computeStates(counted, removed))))
                        .isTrue();
                removed.clear();
                Batch states = table.getStates();
                table = aggregation.createTable();
                table.addStates(states);
                if (table.computeOriginalStates(null).orElse(null) instanceof Batch result) {
                    knownCount++;
                    assertThat(result.getColumn(0).getObject(0))
                            .isEqualTo(computeStates(plain, values).getColumn(0).getObject(0));
                } else {
                    assertThat(values).isNotEmpty();
                }
            }
        }
        assertThat(knownCount).isGreaterThan(600);
    }

    private List<Long> drawValues(int trial) {
        long first = List.of(0L, Long.MIN_VALUE, Long.MAX_VALUE - 3).get(trial % 3);
        return random.longs(random.nextInt(6), 0, 4)
                .mapToObj(offset -> first + offset)
                .toList();
    }

    private static Batch computeStates(List<AggregateCall> calls, List<Long> values) {
        PartialAggregator aggregator = new PartialAggregator(List.of(), calls, CONTEXT);
        GroupTable table = aggregator.createTable();
        if (!values.isEmpty()) {
            aggregator.addRows(table, Batch.of(LongVector.of(Longs.toArray(values))));
        }
        return table.getStates();
    }
}
