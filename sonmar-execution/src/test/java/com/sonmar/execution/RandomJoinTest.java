package com.sonmar.execution;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.createCall;
import static com.sonmar.execution.TestPlans.createConjunction;
import static com.sonmar.execution.TestPlans.createConstant;
import static com.sonmar.execution.TestPlans.createScan;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.memory.SpillSpace;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.functions.expression.Expression;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The values of {@code random()} in and above a join do not depend on how the join runs. */
class RandomJoinTest {
    private static final int ROW_COUNT = 60_000;
    private static final long AMPLE_BYTES = 1L << 30;
    private static final DataType[] TYPES = {DataType.TIMESTAMPTZ, DataType.BIGINT};
    private static final PlanNode LEFT = createScan(0, TYPES);
    private static final PlanNode RIGHT = createScan(1, TYPES);
    private static final Map<Long, List<Batch>> TABLES = Map.of(0L, createTable(1), 1L, createTable(2));

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"})
    void givesEachRowItsOwnValueWithEveryStrategy(JoinType joinType, @TempDir Path directory) {

        PlanNode join = new PlanNode.Join(
                joinType,
                LEFT,
                RIGHT,
                createConjunction(
                        createCall("=", getColumn(LEFT, 1), getColumn(LEFT, RIGHT, 3)),
                        createCall(
                                "<",
                                new Expression.Volatile("random", 0, List.of(), DataType.DOUBLE),
                                createConstant(DataType.DOUBLE, 0.5))));
        PlanNode plan = VolatileCallBinder.bindPlan(new PlanNode.Project(
                join, List.of(new Expression.Volatile("random", 1, List.of(), DataType.DOUBLE), getColumn(join, 1))));

        List<List<Object>> expected = executePlan(plan, new InMemoryFragmentRunner(TABLES));

        assertThat(expected.stream().map(List::getFirst).distinct().count())
                .isGreaterThan(ROW_COUNT / 4)
                .isEqualTo(expected.size());
        InMemoryFragmentRunner exchange = new InMemoryFragmentRunner(TABLES, 1).enableExchange(0);
        assertThat(executePlan(plan, exchange).equals(expected))
                .as("an exchange gives the same rows")
                .isTrue();
        assertThat(exchange.getPartitionOperators()).contains(PartitionOperator.Join.class);
        MemoryPool pool = new MemoryPool(AMPLE_BYTES, 4 << 20, new SpillSpace(directory, AMPLE_BYTES));
        try (MemoryBudget budget = pool.createBudget()) {
            assertThat(executePlan(plan, new InMemoryFragmentRunner(TABLES, 2), CONTEXT, budget)
                            .equals(expected))
                    .as("a spilled join gives the same rows")
                    .isTrue();
        }
    }

    private static List<Batch> createTable(long seed) {
        Random random = new Random(seed);
        return List.of(Batch.of(
                LongVector.of(random.longs(ROW_COUNT, 0, 1000).toArray()),
                LongVector.of(random.longs(ROW_COUNT, 0, ROW_COUNT).toArray())));
    }
}
