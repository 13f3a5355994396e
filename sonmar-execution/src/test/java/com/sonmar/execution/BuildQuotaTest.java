package com.sonmar.execution;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.createAggregate;
import static com.sonmar.execution.TestPlans.createCall;
import static com.sonmar.execution.TestPlans.createScan;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static com.sonmar.execution.TestPlans.toBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BuildQuotaTest {
    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    private static final int JOIN_COUNT = 3;
    private static final DataType[] TYPES = {DataType.TIMESTAMPTZ, DataType.BIGINT, DataType.TEXT};

    @Test
    void buildSidesOfOneFragmentFitInAMessage() {
        InMemoryFragmentRunner runner =
                new InMemoryFragmentRunner(Map.of(0L, createTable(3000, 1), 1L, createTable(2400, 10_000)));
        PlanNode dimension = createScan(1, TYPES);
        PlanNode joined = createScan(0, TYPES);
        for (int join = 1; join <= JOIN_COUNT; join++) {
            joined = new PlanNode.Join(
                    JoinType.LEFT,
                    joined,
                    dimension,
                    createCall("=", getColumn(joined, 1), getColumn(joined, dimension, join * TYPES.length + 1)));
        }
        PlanNode input = joined;
        PlanNode counts = new PlanNode.Aggregate(
                input,
                List.of(),
                IntStream.rangeClosed(1, JOIN_COUNT)
                        .mapToObj(join -> createAggregate("count", getColumn(input, join * TYPES.length + 2)))
                        .toList());

        try (MemoryBudget budget = new MemoryBudget(1L << 30)) {
            assertThat(executePlan(counts, runner, CONTEXT, budget)).containsExactly(List.of(2400L, 2400L, 2400L));
        }
        assertThat(runner.getFragments().stream()
                        .mapToInt(fragment -> MessageCodec.encode(fragment).length)
                        .max()
                        .orElseThrow())
                .isBetween(MAX_MESSAGE_BYTES / 2, MAX_MESSAGE_BYTES);
    }

    private static List<Batch> createTable(int rowCount, int textLength) {
        Random random = new Random(1);
        return List.of(toBatch(
                List.of(TYPES),
                LongStream.range(0, rowCount)
                        .mapToObj(key -> List.<Object>of(
                                0L,
                                key,
                                ByteString.ofUtf8(new String(
                                        random.ints(textLength, 1, 128).toArray(), 0, textLength))))
                        .toList()));
    }
}
