package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.HashPartitioner;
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
 * and nothing runs until a consumer says which columns it reads.
 */
final class PartitionedJoin {
    /** The memory that building a join takes, relative to its rows. */
    private static final int BUILD_SIZE_FACTOR = 6;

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
    private record Side(Relation rows, List<Expression> keys, List<Expression> outputs, List<OrderKey> order) {
        static Side create(Relation input, List<Expression> keys, int firstColumn) {
            Relation marked = Relation.concatenate(List.of(input));
            Relation rows = marked.mapBranches(branch -> branch.withOutputs(Lists.concatenate(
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
            Relation leftInput,
            Relation rightInput,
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

    Relation createRelation() {
        boolean outputsRight = joinType != JoinType.SEMI && joinType != JoinType.ANTI;
        Source source = new Source.Streamed(
                this::readRows,
                left.getColumnCount() + right.getColumnCount(),
                Math.max(runner.estimateRowCount(left.rows()), runner.estimateRowCount(right.rows())));
        return Relation.of(new Pipeline(
                source,
                List.of(),
                outputsRight ? Lists.concatenate(left.outputs(), right.outputs()) : left.outputs(),
                outputsRight ? Lists.concatenate(left.order(), right.order()) : left.order()));
    }

    private void readRows(List<Integer> columns, Consumer<Batch> consumer) {
        BitSet usedColumns = Expressions.getReferencedColumns(condition);
        columns.forEach(usedColumns::set);
        ColumnMapping mapping = new ColumnMapping(usedColumns);
        List<Integer> outputColumns = columns.stream().map(mapping::mapColumn).toList();
        int leftCount = left.getColumnCount();
        try (MemoryBudget budget = runner.getBudget().createPhase()) {
            List<Partition> leftPartitions = partitionRows(left, usedColumns.get(0, leftCount), budget);
            List<Partition> rightPartitions =
                    partitionRows(right, usedColumns.get(leftCount, leftCount + right.getColumnCount()), budget);
            long buildBytes = IntStream.range(0, HashPartitioner.PARTITION_COUNT)
                    .mapToLong(index -> Math.min(
                            leftPartitions.get(index).rows.getSizeInBytes(),
                            rightPartitions.get(index).rows.getSizeInBytes()))
                    .max()
                    .orElseThrow();
            HashPartitioner.forEachPartition(BUILD_SIZE_FACTOR * buildBytes, budget, index -> {
                try (MemoryBudget phase = budget.createPhase();
                        SpillBuffer _ = leftPartitions.get(index).rows;
                        SpillBuffer _ = rightPartitions.get(index).rows) {
                    PipelineRunner phaseRunner = runner.withBudget(phase);
                    Relation joined = new JoinExecutor(
                                    phaseRunner,
                                    new AggregateExecutor(phaseRunner, context, phase),
                                    context,
                                    true,
                                    level + 1)
                            .executeJoin(
                                    joinType,
                                    leftPartitions.get(index).toRelation(),
                                    rightPartitions.get(index).toRelation(),
                                    mapping.mapExpression(condition));
                    phaseRunner.readRows(
                            joined,
                            branch -> outputColumns.stream()
                                    .map(branch.outputs()::get)
                                    .toList(),
                            consumer);
                }
            });
        }
    }

    private List<Partition> partitionRows(Side side, BitSet usedColumns, MemoryBudget budget) {
        List<Expression> references = ColumnMapping.createReferences(side.rows().getTypes(), 0);
        List<Expression> expressions =
                new ArrayList<>(usedColumns.stream().mapToObj(references::get).toList());
        List<DataType> types = ColumnMapping.getTypes(expressions);
        List<Integer> keyColumns = side.keys().stream()
                .map(key -> Lists.addIfAbsent(expressions, key))
                .toList();
        List<Partition> partitions = Stream.generate(() -> new Partition(types, new SpillBuffer(budget)))
                .limit(HashPartitioner.PARTITION_COUNT)
                .toList();
        runner.readRows(
                side.rows(),
                branch -> Plans.rewriteAll(expressions, expression -> branch.bindExpression(expression, context)),
                batch -> new HashPartitioner(level)
                        .splitRows(
                                Batches.sliceColumns(batch, 0, types.size()),
                                batch.selectColumns(keyColumns).columns(),
                                (rows, index) -> partitions.get(index).addRows(rows)));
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

        Partition(List<DataType> types, SpillBuffer rows) {
            this.types = types;
            this.rows = rows;
        }

        synchronized void addRows(Batch piece) {
            pieces.add(piece);
            pieceRowCount += piece.rowCount();
            pieceBytes += Batches.getFlatSizeInBytes(piece);
            if (pieceRowCount >= MIN_BATCH_ROW_COUNT || pieceBytes >= MIN_BATCH_BYTES) {
                flushRows();
            }
        }

        void flushRows() {
            rows.addRows(Batch.concatenate(types, pieces));
            pieces.clear();
            pieceRowCount = 0;
            pieceBytes = 0;
        }

        Relation toRelation() {
            return Relation.of(
                    Pipeline.createLocal(new Source.Local(rows::readRows, types.size(), rows.getRowCount()), types));
        }
    }
}
