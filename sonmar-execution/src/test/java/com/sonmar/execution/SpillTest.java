package com.sonmar.execution;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.createAggregate;
import static com.sonmar.execution.TestPlans.createBigint;
import static com.sonmar.execution.TestPlans.createCall;
import static com.sonmar.execution.TestPlans.createScan;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static com.sonmar.execution.TestPlans.toBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.memory.SpillSpace;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.functions.expression.Expression;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs plans with limits far below their data, and compares them with the same plans in ample memory. */
class SpillTest {
    private static final int ROW_COUNT = 200_000;
    private static final long LIMIT_BYTES = 4 << 20;
    private static final long AMPLE_BYTES = 1L << 30;
    private static final DataType[] TYPES = {DataType.TIMESTAMPTZ, DataType.BIGINT, DataType.TEXT};
    private static final PlanNode FIRST = createScan(0, TYPES);
    private static final PlanNode SECOND = createScan(1, TYPES);
    private static final Map<Long, List<Batch>> TABLES = Map.of(0L, createTable(1), 1L, createTable(2));

    @TempDir
    Path directory;

    @Test
    void sortsMoreRowsThanFit() {
        assertSpills(new PlanNode.Sort(FIRST, List.of(new SortKey(2, true, true))));
    }

    @Test
    void aggregatesMoreGroupsThanFit() {
        assertSpills(new PlanNode.Aggregate(
                FIRST,
                List.of(getColumn(FIRST, 1), getColumn(FIRST, 2)),
                List.of(
                        createAggregate("count"),
                        createAggregate("max", getColumn(FIRST, 0)),
                        createAggregate("sum", getColumn(FIRST, 1)))));
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL", "ANTI"})
    void joinsSidesThatDoNotFit(JoinType joinType) {
        assertSpills(new PlanNode.Join(
                joinType, FIRST, SECOND, createCall("=", getColumn(FIRST, 1), getColumn(FIRST, SECOND, 4))));
    }

    @Test
    void joinsBuildSidesThatFitOnlyOneByOne() {
        List<PlanNode> joins = IntStream.range(0, 60)
                .<PlanNode>mapToObj(index -> {
                    Expression filter = createCall("<", getColumn(FIRST, 1), createBigint(6000 + index));
                    return new PlanNode.Join(
                            JoinType.INNER,
                            new PlanNode.Filter(FIRST, filter),
                            new PlanNode.Filter(SECOND, filter),
                            createCall("=", getColumn(FIRST, 1), getColumn(FIRST, SECOND, 4)));
                })
                .toList();
        assertSpills(new PlanNode.UnionAll(joins));
    }

    @Test
    void ordersJoinsOfInputsThatDoNotFit() {
        PlanNode pairs = new PlanNode.Join(
                JoinType.INNER, FIRST, SECOND, createCall("=", getColumn(FIRST, 1), getColumn(FIRST, SECOND, 4)));
        assertSpills(new PlanNode.Join(
                JoinType.INNER, pairs, FIRST, createCall("=", getColumn(pairs, 4), getColumn(pairs, FIRST, 7))));
    }

    @Test
    void evaluatesSeriesAndWindowOverMoreRowsThanFit() {
        // The series keeps the input on the gateway.
        Expression bound = getColumn(FIRST, 1);
        PlanNode input = new PlanNode.Expansion(
                FIRST,
                List.of(new PlanNode.TableFunction(
                        "generate_series", List.of(bound, bound), List.of(DataType.BIGINT))));
        PlanNode window =
                new PlanNode.Window(input, List.of(0), List.of(), List.of(WindowCall.of(createAggregate("count"))));
        assertSpills(window);
        MemoryPool pool = new MemoryPool(AMPLE_BYTES, AMPLE_BYTES, null);
        assertThat(executeInPool(
                        new PlanNode.Aggregate(window, List.of(getColumn(window, 0), getColumn(window, 5)), List.of()),
                        pool))
                .isEqualTo(executeInPool(
                        new PlanNode.Aggregate(input, List.of(getColumn(input, 0)), List.of(createAggregate("count"))),
                        pool));
    }

    @Test
    void failsAtSpillLimit() {
        MemoryPool pool = new MemoryPool(AMPLE_BYTES, LIMIT_BYTES, new SpillSpace(directory, 100_000));
        assertThatThrownBy(() -> executeInPool(FIRST, pool)).extracting("state").isEqualTo(SqlState.DISK_FULL);
        assertThat(pool.getReservedBytes()).isZero();
        assertThat(pool.getSpilledBytes()).isZero();
    }

    private void assertSpills(PlanNode plan) {
        List<List<Object>> expected = executeInPool(plan, new MemoryPool(AMPLE_BYTES, AMPLE_BYTES, null));
        assertThatThrownBy(() -> executeInPool(plan, new MemoryPool(AMPLE_BYTES, LIMIT_BYTES, null)))
                .extracting("state")
                .isEqualTo(SqlState.OUT_OF_MEMORY);

        MemoryPool pool = new MemoryPool(AMPLE_BYTES, LIMIT_BYTES, new SpillSpace(directory, AMPLE_BYTES));
        assertThat(executeInPool(plan, pool).equals(expected))
                .as("the rows equal those in ample memory")
                .isTrue();
        assertThat(pool.getReservedBytes()).isZero();
        assertThat(pool.getSpilledBytes()).isZero();
        assertThat(directory).isEmptyDirectory();
    }

    private static List<List<Object>> executeInPool(PlanNode plan, MemoryPool pool) {
        try (MemoryBudget budget = pool.createBudget()) {
            return executePlan(plan, new InMemoryFragmentRunner(TABLES), CONTEXT, budget);
        }
    }

    private static List<Batch> createTable(long seed) {
        Random random = new Random(seed);
        List<Batch> batches = new ArrayList<>();
        for (int rowCount = 0; rowCount < ROW_COUNT; rowCount += 10_000) {
            List<List<Object>> rows = Stream.generate(() -> Arrays.<Object>asList(
                            random.nextLong(1000),
                            random.nextInt(100) == 0 ? null : random.nextLong(2 * ROW_COUNT),
                            random.nextInt(100) == 0 ? null : ByteString.ofUtf8("text " + random.nextInt(5000))))
                    .limit(10_000)
                    .toList();
            batches.add(toBatch(List.of(TYPES), rows));
        }
        return batches;
    }
}
