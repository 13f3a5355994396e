package com.sonmar.execution;

import static com.sonmar.execution.TestPlans.CONTEXT;
import static com.sonmar.execution.TestPlans.createAggregate;
import static com.sonmar.execution.TestPlans.createBigint;
import static com.sonmar.execution.TestPlans.createCall;
import static com.sonmar.execution.TestPlans.createConjunction;
import static com.sonmar.execution.TestPlans.createConstant;
import static com.sonmar.execution.TestPlans.createLimit;
import static com.sonmar.execution.TestPlans.createScan;
import static com.sonmar.execution.TestPlans.createText;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static com.sonmar.execution.TestPlans.toBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.memory.SpillSpace;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the rows and the order of random plans with the reference, under random splits and row estimates. */
class RandomPlanTest {
    private static final int PLAN_COUNT = 1500;
    /** Every generated plan has these output types, so any node can be the input of any other. */
    private static final DataType[] TYPES = {
        DataType.TIMESTAMPTZ, DataType.BIGINT, DataType.TEXT, DataType.ofNumeric(12, 2), DataType.DOUBLE
    };

    private static final int COMPARABLE_COLUMN_COUNT = 4;
    private static final List<String> OPERATORS = List.of("=", "=", "<", "<=", ">", ">=", "<>");

    private static final int SMALL_LIMIT_PLAN_PERIOD = 3;

    /** A sixteenth of it, the largest build side, is a few rows. */
    private static final long SMALL_LIMIT_BYTES = 12 << 10;

    @TempDir
    Path directory;

    private Random random;

    @Test
    void matchesReferenceForEveryDivision() {
        int nonEmptyCount = 0;
        int spilledCount = 0;
        for (long seed = 0; seed < PLAN_COUNT; seed++) {
            random = new Random(seed * 7919);
            Map<Long, List<Batch>> tables = Map.of(0L, createBatches(30), 1L, createBatches(6));
            PlanNode plan = random.nextInt(3) == 0 ? createSummary(createPlan(2)) : createPlan(3);
            List<List<Object>> expected = new ReferenceExecutor(tables, CONTEXT).executePlan(plan);
            for (int division = 0; division < 2; division++) {
                assertThat(executePlan(plan, createRunner(tables)))
                        .as("seed %d", seed)
                        .isEqualTo(expected);
            }
            if (seed % SMALL_LIMIT_PLAN_PERIOD == 0) {
                spilledCount += checkWithSmallLimit(plan, tables, expected, seed) ? 1 : 0;
            }
            nonEmptyCount += expected.isEmpty() ? 0 : 1;
        }
        assertThat(nonEmptyCount).isGreaterThan(PLAN_COUNT / 2);
        assertThat(spilledCount).isGreaterThan(PLAN_COUNT / SMALL_LIMIT_PLAN_PERIOD / 10);
    }

    @Test
    void matchesReferenceThroughExchanges() {
        Multiset<Class<?>> operators = HashMultiset.create();
        for (long seed = 0; seed < PLAN_COUNT; seed++) {
            random = new Random(seed * 7919);
            Map<Long, List<Batch>> tables = Map.of(0L, createBatches(30), 1L, createBatches(6));
            PlanNode plan = random.nextBoolean() ? createSummary(createPlan(2)) : createPlan(3);
            InMemoryFragmentRunner runner = createRunner(tables, 1_000_000).enableExchange(random.nextInt(400));
            assertThat(executePlan(plan, runner))
                    .as("seed %d", seed)
                    .isEqualTo(new ReferenceExecutor(tables, CONTEXT).executePlan(plan));
            operators.addAll(runner.getPartitionOperators());
        }
        assertThat(operators.count(PartitionOperator.Join.class)).isGreaterThan(PLAN_COUNT / 50);
        assertThat(operators.count(PartitionOperator.Aggregation.class)).isGreaterThan(PLAN_COUNT / 50);
    }

    @Test
    void repeatsRandomValuesForEveryDivision() {
        for (long seed = 0; seed < PLAN_COUNT / 5; seed++) {
            random = new Random(seed * 7919);
            Map<Long, List<Batch>> tables = Map.of(0L, createBatches(30), 1L, createBatches(6));
            PlanNode plan = VolatileCallBinder.bindPlan(new PlanNode.Project(
                    createPlan(2),
                    List.of(
                            new Expression.Volatile("random", 0, List.of(), DataType.DOUBLE),
                            new Expression.Volatile("random", 1, List.of(), DataType.DOUBLE))));
            List<List<Object>> rows = executePlan(plan, createRunner(tables));
            assertThat(executePlan(plan, createRunner(tables)))
                    .as("seed %d", seed)
                    .isEqualTo(rows);
            assertThat(rows.stream().flatMap(List::stream).toList())
                    .as("seed %d", seed)
                    .doesNotHaveDuplicates();
        }
    }

    /** Returns whether the plan spilled and finished. An operator that cannot spill may refuse so small a limit. */
    private boolean checkWithSmallLimit(
            PlanNode plan, Map<Long, List<Batch>> tables, List<List<Object>> expected, long seed) {
        MemoryPool pool = new MemoryPool(1L << 30, SMALL_LIMIT_BYTES, new SpillSpace(directory, 1L << 30));
        try (MemoryBudget budget = pool.createBudget()) {
            assertThat(executePlan(plan, createRunner(tables), CONTEXT, budget))
                    .as("seed %d with a small limit", seed)
                    .isEqualTo(expected);
            return pool.getSpilledBytes() > 0;
        } catch (SonmarException e) {
            assertThat(e.getState()).as("seed %d: %s", seed, e).isEqualTo(SqlState.OUT_OF_MEMORY);
            return false;
        }
    }

    private InMemoryFragmentRunner createRunner(Map<Long, List<Batch>> tables) {
        return createRunner(tables, 100);
    }

    private InMemoryFragmentRunner createRunner(Map<Long, List<Batch>> tables, int maxEstimate) {
        long seed = random.nextLong();
        Random estimates = new Random(random.nextLong());
        return new InMemoryFragmentRunner(tables, seed) {
            @Override
            public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
                return estimates.nextInt(maxEstimate);
            }
        };
    }

    private PlanNode createPlan(int depth) {
        if (depth == 0) {
            return random.nextInt(5) > 0 ? createScan(random.nextInt(2), TYPES) : createRandomValues();
        }
        PlanNode input = createPlan(depth - 1);
        return switch (random.nextInt(9)) {
            case 0, 1 -> new PlanNode.Filter(input, createPredicate(2, false));
            case 2 -> new PlanNode.Sort(input, List.of(createSortKey(), createSortKey()));
            case 3 -> createLimit(input, random.nextInt(12), random.nextInt(3));
            case 4 -> new PlanNode.UnionAll(List.of(input, createPlan(depth - 1)));
            case 5 -> createGrouping(input);
            default -> createJoin(input, createPlan(random.nextInt(Math.min(depth, 2))));
        };
    }

    private PlanNode createRandomValues() {
        List<List<Expression>> rows = new ArrayList<>();
        for (int row = random.nextInt(5); row > 0; row--) {
            rows.add(IntStream.range(0, TYPES.length)
                    .mapToObj(column -> createConstant(TYPES[column], createValue(column)))
                    .toList());
        }
        return new PlanNode.Values(List.of(TYPES), rows);
    }

    private PlanNode createJoin(PlanNode left, PlanNode right) {
        JoinType joinType = JoinType.values()[random.nextInt(JoinType.SINGLE.ordinal())];
        Expression condition =
                createConjunction(createComparison(true), createPredicate(1, true), createPredicate(0, true));
        PlanNode join = new PlanNode.Join(joinType, left, right, condition);
        int sideCount = join.getOutputTypes().size() / TYPES.length;
        return new PlanNode.Project(
                join,
                IntStream.range(0, TYPES.length)
                        .mapToObj(column -> getColumn(join, column + TYPES.length * random.nextInt(sideCount)))
                        .toList());
    }

    private PlanNode createGrouping(PlanNode input) {
        return new PlanNode.Aggregate(
                input,
                IntStream.range(0, 3)
                        .mapToObj(column -> random.nextBoolean()
                                ? getColumn(input, column)
                                : createConstant(TYPES[column], createValue(column)))
                        .toList(),
                List.of(createAggregate("max", getColumn(input, 3)), createAggregate("sum", getColumn(input, 4))));
    }

    private PlanNode createSummary(PlanNode input) {
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : List.of(
                createAggregate("count"),
                createAggregate("count", getColumn(input, 2)),
                createAggregate("sum", getColumn(input, 1)),
                createAggregate("sum", getColumn(input, 3)),
                createAggregate("sum", createCall("*", getColumn(input, 3), createBigint(3))),
                createAggregate("sum", getColumn(input, 4)),
                createAggregate("min", getColumn(input, random.nextInt(TYPES.length))),
                createAggregate("max", getColumn(input, random.nextInt(TYPES.length))),
                createAggregate("percentile_disc", getColumn(input, 1), createConstant(DataType.DOUBLE, 0.5)))) {
            boolean distinct = call.arguments().size() == 1 && random.nextInt(4) == 0;
            Expression filter = random.nextInt(4) == 0 ? createPredicate(1, false) : null;
            calls.add(new AggregateCall(call.function(), call.arguments(), distinct, filter, call.type()));
        }
        List<Expression> keys = random.ints(random.nextInt(4), 0, TYPES.length)
                .mapToObj(column -> getColumn(input, column))
                .toList();
        return new PlanNode.Aggregate(input, keys, calls);
    }

    private Expression createPredicate(int depth, boolean isJoin) {
        if (depth == 0) {
            return random.nextInt(3) == 0 ? Expressions.TRUE : createComparison(isJoin && random.nextBoolean());
        }
        List<Expression> operands = List.of(createPredicate(depth - 1, isJoin), createPredicate(depth - 1, isJoin));
        return switch (random.nextInt(5)) {
            case 0 -> Expressions.or(operands);
            case 1 -> new Expression.IsNull(new Expression.ColumnReference(isJoin ? TYPES.length + 1 : 1, TYPES[1]));
            case 2 ->
                new Expression.In(
                        new Expression.ColumnReference(2, TYPES[2]),
                        List.of(createConstant(TYPES[2], createValue(2)), createText("text1")));
            default -> Expressions.and(operands);
        };
    }

    private Expression createComparison(boolean readsBothSides) {
        int column = random.nextInt(COMPARABLE_COLUMN_COUNT);
        Expression other = readsBothSides
                ? new Expression.ColumnReference(TYPES.length + column, TYPES[column])
                : createConstant(TYPES[column], createValue(column));
        return Expressions.compare(
                OPERATORS.get(random.nextInt(OPERATORS.size())),
                new Expression.ColumnReference(column, TYPES[column]),
                other);
    }

    private SortKey createSortKey() {
        return new SortKey(random.nextInt(TYPES.length), random.nextBoolean(), random.nextBoolean());
    }

    private List<Batch> createBatches(int rowCount) {
        List<List<Object>> rows = Stream.generate(() -> IntStream.range(0, TYPES.length)
                        .mapToObj(this::createValue)
                        .toList())
                .limit(rowCount)
                .toList();
        Batch batch = toBatch(List.of(TYPES), rows);
        BytesVector dictionary = (BytesVector) toBatch(
                        List.of(DataType.TEXT),
                        Stream.of("text1", "unused", "text0", "text1")
                                .map(text -> List.<Object>of(ByteString.ofUtf8(text)))
                                .toList())
                .getColumn(0);
        List<Vector> columns = new ArrayList<>(batch.columns());
        int[] indexes = random.ints(rowCount, 0, dictionary.size()).toArray();
        columns.set(
                2, new DictionaryVector(dictionary, indexes, batch.getColumn(2).nulls(), rowCount));
        return List.of(batch.slice(0, rowCount / 2), new Batch(columns, rowCount).slice(rowCount / 2, rowCount));
    }

    private Object createValue(int column) {
        if (random.nextInt(10) == 0) {
            return null;
        }
        return switch (column) {
            case 0 -> CONTEXT.nowMicros() + random.nextInt(8);
            case 1 -> List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L, 0L, 1L, 2L).get(random.nextInt(6));
            case 2 -> ByteString.ofUtf8("text" + random.nextInt(4));
            case 3 -> (long) random.nextInt(-3, 4) * 50;
            default -> Math.scalb(random.nextGaussian(), random.nextInt(-60, 60));
        };
    }
}
