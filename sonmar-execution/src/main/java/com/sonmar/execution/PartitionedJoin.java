package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.HashPartitioner;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An equality join whose sides are both too large to build: a Grace hash join. Both sides are divided by the hash of
 * their keys, on disk if need be, and each pair of partitions is an ordinary join. The order keys travel as columns,
 * and nothing runs until a consumer says which columns it reads. The partitions are joined on the gateway or on workers.
 */
final class PartitionedJoin {
    /** The memory that building a join takes, relative to its rows. */
    static final int BUILD_SIZE_FACTOR = 6;

    private static final int MIN_BATCH_ROW_COUNT = 2048;
    private static final long MIN_BATCH_BYTES = 256 << 10;

    private final PipelineRunner runner;
    private final EvaluationContext context;
    private final int level;
    private final JoinType joinType;
    private final Side left;
    private final Side right;

    /** Reads the columns of {@link #left} and then those of {@link #right}. */
    private final Expression condition;

    /** One side, whose columns are its outputs, a constant that is NULL in NULL-extended rows, and its order keys. */
    private record Side(PipelineRelation rows, List<Expression> keys, List<Expression> outputs, List<OrderKey> order) {
        static Side create(PipelineRelation input, List<Expression> keys, int firstColumn) {
            PipelineRelation marked = PipelineRelation.concatenate(List.of(input));
            PipelineRelation rows = marked.mapBranches(branch -> branch.withOutputs(Lists.concatenate(
                    branch.outputs(),
                    branch.order().stream().map(OrderKey::value).toList())));
            List<Expression> columns = ColumnMapping.createReferences(rows.getTypes(), firstColumn);
            int outputCount = input.getTypes().size();
            List<OrderKey> order = new ArrayList<>();
            for (OrderKey key : marked.branches().getFirst().order()) {
                order.add(key.withValue(columns.get(outputCount + order.size())));
            }
            return new Side(rows, keys, columns.subList(0, outputCount), order);
        }

        /** Returns references to this side's columns among {@code joinColumns}, in which they start at {@code firstColumn}. */
        List<Expression> selectColumns(BitSet joinColumns, int firstColumn) {
            return joinColumns.get(firstColumn, firstColumn + getColumnCount()).stream()
                    .mapToObj(ColumnMapping.createReferences(rows.getTypes(), 0)::get)
                    .toList();
        }

        /** Returns the indexes of the keys in {@code expressions}, to which the missing ones are appended. */
        List<Integer> addKeys(List<Expression> expressions) {
            return keys.stream().map(key -> Lists.addIfAbsent(expressions, key)).toList();
        }

        int getColumnCount() {
            return outputs.size() + order.size();
        }
    }

    /** {@code keys} are the equalities of {@code condition}; their right operands read the right side alone. */
    PartitionedJoin(
            PipelineRunner runner,
            EvaluationContext context,
            int level,
            JoinType joinType,
            PipelineRelation leftInput,
            PipelineRelation rightInput,
            Expression condition,
            List<Comparison> keys) {
        this.runner = runner;
        this.context = context;
        this.level = level;
        this.joinType = joinType;
        left = Side.create(leftInput, keys.stream().map(Comparison::left).toList(), 0);
        right = Side.create(rightInput, keys.stream().map(Comparison::right).toList(), left.getColumnCount());
        this.condition = Expressions.remapColumns(
                condition,
                column -> column < left.outputs().size()
                        ? column
                        : column + left.order().size());
    }

    PipelineRelation createRelation() {
        return toRelation(new Source.Streamed(
                this::readRows, left.getColumnCount() + right.getColumnCount(), estimateRowCount()));
    }

    /** Returns the join on workers, which hold the source rows of one side as {@code build}. */
    PipelineRelation createExchange(Shuffle build, boolean buildsLeft) {
        return toRelation(new Source.Exchange(
                columns -> {
                    BitSet usedColumns = findUsedColumns(columns);
                    ColumnMapping mapping = new ColumnMapping(usedColumns);
                    List<Expression> leftColumns = left.selectColumns(usedColumns, 0);
                    List<Expression> rightColumns = right.selectColumns(usedColumns, left.getColumnCount());
                    PartitionOperator join = new PartitionOperator.Join(
                            joinType,
                            buildsLeft
                                    ? readBuildSide(left, leftColumns, build)
                                    : shuffleProbeSide(left, leftColumns, build),
                            buildsLeft
                                    ? shuffleProbeSide(right, rightColumns, build)
                                    : readBuildSide(right, rightColumns, build),
                            mapping.mapExpression(condition));
                    return new Source.OperatorColumns(
                            join, columns.stream().map(mapping::mapColumn).toList());
                },
                left.getColumnCount() + right.getColumnCount(),
                Math.max(build.summary().rowCount(), estimateRowCount())));
    }

    /** Passes {@code columns} of the join of two partitions, which have been divided {@code level} times, to {@code consumer}. */
    static void joinPartitions(
            PipelineRunner runner,
            int level,
            JoinType joinType,
            List<PipelineRelation> sides,
            Expression condition,
            List<Integer> columns,
            Consumer<Batch> consumer) {
        AggregateExecutor aggregates = new AggregateExecutor(runner, runner.getContext(), runner.getBudget());
        PipelineRelation joined = new JoinExecutor(runner, aggregates, runner.getContext(), level)
                .executeJoin(
                        joinType,
                        sides.getFirst().withoutOrder(),
                        sides.getLast().withoutOrder(),
                        condition);
        runner.readRows(
                joined, branch -> columns.stream().map(branch.outputs()::get).toList(), consumer);
    }

    private PartitionOperator.JoinSide readBuildSide(Side side, List<Expression> columns, Shuffle build) {
        Pipeline branch = side.rows().branches().getFirst();
        return new PartitionOperator.JoinSide(
                build.withoutKeyFilter(), Plans.rewriteAll(columns, column -> branch.bindExpression(column, context)));
    }

    private PartitionOperator.JoinSide shuffleProbeSide(Side side, List<Expression> columns, Shuffle build) {
        List<Expression> expressions = new ArrayList<>(columns);
        List<Integer> keyColumns = side.addKeys(expressions);
        List<DataType> types = ColumnMapping.getTypes(expressions);
        Shuffle rows = runner.shuffleBranches(
                side.rows(),
                branch -> new FragmentOutput.Rows(
                        Plans.rewriteAll(expressions, expression -> branch.bindExpression(expression, context))),
                new Partitioning(
                        types,
                        keyColumns,
                        Partitioning.NEVER_INLINE,
                        false,
                        build.summary().keyFilter()),
                _ -> {
                    throw new IllegalStateException("the probe side of an exchange was sent to the gateway");
                });
        return new PartitionOperator.JoinSide(
                rows == null ? new Shuffle(List.of(), types, new Shuffle.Summary(0, 0, null)) : rows,
                ColumnMapping.createReferences(ColumnMapping.getTypes(columns), 0));
    }

    private BitSet findUsedColumns(List<Integer> outputColumns) {
        BitSet columns = Expressions.getReferencedColumns(condition);
        outputColumns.forEach(columns::set);
        return columns;
    }

    private long estimateRowCount() {
        return Math.max(runner.estimateRowCount(left.rows()), runner.estimateRowCount(right.rows()));
    }

    private PipelineRelation toRelation(Source source) {
        boolean outputsRight = joinType.outputsPairs();
        return PipelineRelation.of(new Pipeline(
                source,
                List.of(),
                outputsRight ? Lists.concatenate(left.outputs(), right.outputs()) : left.outputs(),
                outputsRight ? Lists.concatenate(left.order(), right.order()) : left.order()));
    }

    private void readRows(List<Integer> columns, Consumer<Batch> consumer) {
        BitSet usedColumns = findUsedColumns(columns);
        ColumnMapping mapping = new ColumnMapping(usedColumns);
        List<Integer> outputColumns = columns.stream().map(mapping::mapColumn).toList();

        try (MemoryBudget budget = runner.getBudget().createPhase()) {
            List<Partition> leftPartitions = partitionRows(left, left.selectColumns(usedColumns, 0), budget);
            List<Partition> rightPartitions =
                    partitionRows(right, right.selectColumns(usedColumns, left.getColumnCount()), budget);
            long buildBytes = IntStream.range(0, HashPartitioner.PARTITION_COUNT)
                    .mapToLong(index -> Math.min(
                            leftPartitions.get(index).getBuildBytes(),
                            rightPartitions.get(index).getBuildBytes()))
                    .max()
                    .orElseThrow();
            HashPartitioner.forEachPartition(BUILD_SIZE_FACTOR * buildBytes, budget, index -> {
                try (MemoryBudget phase = budget.createPhase();
                        SpillBuffer _ = leftPartitions.get(index).rows;
                        SpillBuffer _ = rightPartitions.get(index).rows) {
                    joinPartitions(
                            runner.withBudget(phase),
                            level + 1,
                            joinType,
                            List.of(
                                    leftPartitions.get(index).toRelation(),
                                    rightPartitions.get(index).toRelation()),
                            mapping.mapExpression(condition),
                            outputColumns,
                            consumer);
                }
            });
        }
    }

    private List<Partition> partitionRows(Side side, List<Expression> columns, MemoryBudget budget) {
        List<Expression> expressions = new ArrayList<>(columns);
        List<DataType> types = ColumnMapping.getTypes(columns);
        List<Integer> keyColumns = side.addKeys(expressions);
        List<Partition> partitions = Stream.generate(() -> new Partition(types, new SpillBuffer(budget)))
                .limit(HashPartitioner.PARTITION_COUNT)
                .toList();
        runner.readRows(
                side.rows(),
                branch -> Plans.rewriteAll(expressions, expression -> branch.bindExpression(expression, context)),
                batch -> {
                    long keyBytesPerRow = Batches.sliceColumns(batch, types.size(), expressions.size())
                                    .getSizeInBytes()
                            / Math.max(1, batch.rowCount());
                    new HashPartitioner(level)
                            .splitRows(
                                    Batches.sliceColumns(batch, 0, types.size()),
                                    batch.selectColumns(keyColumns).columns(),
                                    (rows, index) -> partitions.get(index).addRows(rows, keyBytesPerRow));
                });
        partitions.forEach(Partition::flushRows);
        return partitions;
    }

    /** Collects the small pieces that partitioning makes into batches. */
    private static final class Partition {
        private final List<DataType> types;
        private final SpillBuffer rows;
        private final List<Batch> pieces = new ArrayList<>();
        private int pieceRowCount;
        private long pieceBytes;

        /** The size of the computed keys, which are not stored. */
        private long keyBytes;

        Partition(List<DataType> types, SpillBuffer rows) {
            this.types = types;
            this.rows = rows;
        }

        synchronized void addRows(Batch piece, long keyBytesPerRow) {
            keyBytes += keyBytesPerRow * piece.rowCount();
            pieces.add(piece);
            pieceRowCount += piece.rowCount();
            pieceBytes += Batches.getFlatSizeInBytes(piece);
            if (pieceRowCount >= MIN_BATCH_ROW_COUNT || pieceBytes >= MIN_BATCH_BYTES) {
                flushRows();
            }
        }

        synchronized long getBuildBytes() {
            return rows.getSizeInBytes() + keyBytes;
        }

        void flushRows() {
            rows.addRows(Batch.concatenate(types, pieces));
            pieces.clear();
            pieceRowCount = 0;
            pieceBytes = 0;
        }

        PipelineRelation toRelation() {
            return PipelineRelation.of(rows, types);
        }
    }
}
