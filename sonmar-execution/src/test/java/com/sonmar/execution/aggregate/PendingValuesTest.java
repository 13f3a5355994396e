package com.sonmar.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.TestPlans;
import com.sonmar.functions.expression.Expression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingValuesTest {
    private static final int GROUP_COUNT = 3000;

    /** Group 0 has more pending rows than a batch, and the table is read between flushes. */
    @Test
    void sumsEveryRowOfManyGroupsOnce() {
        PartialAggregator aggregator = new PartialAggregator(
                List.of(new Expression.ColumnReference(0, DataType.BIGINT)),
                List.of(TestPlans.createAggregate("sum", new Expression.ColumnReference(1, DataType.DOUBLE))),
                TestPlans.CONTEXT);
        GroupTable table = aggregator.createTable();
        Random random = new Random(1);
        Map<Long, Double> expected = new HashMap<>();
        for (int batch = 1; batch <= 40; batch++) {
            long[] keys = random.longs(Batch.TARGET_ROW_COUNT, -GROUP_COUNT, GROUP_COUNT)
                    .map(key -> Math.max(0, key))
                    .toArray();
            double[] values =
                    random.ints(keys.length).mapToDouble(value -> value / 8.0).toArray();
            IntStream.range(0, keys.length).forEach(row -> expected.merge(keys[row], values[row], Double::sum));
            aggregator.addRows(table, Batch.of(LongVector.of(keys), new DoubleVector(values, null, values.length)));
            if (batch % 20 == 0) {
                Map<Object, Object> actual = new HashMap<>();
                TestPlans.toRows(List.of(table.getResults())).forEach(row -> actual.put(row.getFirst(), row.getLast()));
                assertThat(actual).isEqualTo(expected);
            }
        }
    }
}
