package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.aggregate.SpillingGroupTable;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.HashPartitioner;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.fragment.ExchangeFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.execution.window.WindowEvaluator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the operator of an {@link ExchangeFragment} on a worker, one hash partition at a time. Thread-safe. */
public final class PartitionExecutor {
    /** The memory that merging or sorting takes, relative to its rows. */
    private static final int BUFFER_SIZE_FACTOR = 3;

    /** Buffers that can spill take up to 70% of the limit, so what a window cannot spill has to fit in the rest. */
    private static final double MAX_UNSPILLABLE_FRACTION = 0.25;

    private static final int ASSUMED_STATES_PER_GROUP = 2;

    private static final FragmentRunner NO_TABLES = new FragmentRunner() {
        @Override
        public BatchStream run(Fragment fragment) {
            throw new IllegalStateException(
                    "a partition cannot scan table " + fragment.table().name());
        }

        @Override
        public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
            throw new IllegalStateException("a partition cannot scan table " + table.name());
        }
    };

    private final ExchangeFragment fragment;
    private final MemoryBudget budget;

    /** The groups of the last merged partition, or 0. Hashing gives every partition about as many. */
    private volatile long lastGroupCount;

    public PartitionExecutor(ExchangeFragment fragment, MemoryBudget budget) {
        this.fragment = fragment;
        this.budget = budget;
    }

    /** Returns how many partitions of the average size fit the budget at once. */
    public int getConcurrency() {
        long inputBytes = fragment.operator().getInputs().stream()
                .mapToLong(input -> input.summary().sizeInBytes())
                .min()
                .orElseThrow();
        int factor = fragment.operator() instanceof PartitionOperator.Join
                ? PartitionedJoin.BUILD_SIZE_FACTOR
                : BUFFER_SIZE_FACTOR;
        long concurrency =
                budget.getLimitBytes() / 2 / Math.max(1, factor * inputBytes / HashPartitioner.PARTITION_COUNT);
        if (fragment.operator() instanceof PartitionOperator.Window window) {
            concurrency = Math.min(
                    concurrency,
                    (long) (MAX_UNSPILLABLE_FRACTION * budget.getLimitBytes()) / estimateUnspillableBytes(window));
        }
        return Math.clamp(concurrency, 1, Runtime.getRuntime().availableProcessors());
    }

    /** Returns what the merge of a partition's sorted runs and the evaluation of its rows hold at once; at least 1. */
    private long estimateUnspillableBytes(PartitionOperator.Window window) {
        Shuffle.Summary input = window.rows().summary();
        return 1
                + Math.min(input.sizeInBytes() / HashPartitioner.PARTITION_COUNT, TopNBuffer.getMaxMergeBytes(budget))
                + WindowEvaluator.estimateStreamBytes(
                        window.window(),
                        input.rowCount() / HashPartitioner.PARTITION_COUNT,
                        input.sizeInBytes() / Math.max(1, input.rowCount()));
    }

    /**
     * Passes the fragment's input for one partition to {@code executor}.
     *
     * @param reader returns that partition of an input, and may be called repeatedly
     */
    public void runPartition(Function<Shuffle, BatchStream> reader, FragmentExecutor executor) {
        Consumer<Batch> sink = rows -> executor.borrowSink(borrowed -> borrowed.accept(EncodedBatch.of(rows)));
        Consumer<Batch> wholeRowSink = rows ->
                Batches.splitRows(rows.selectColumns(fragment.columns())).forEach(sink);
        try (MemoryBudget phase = budget.createPhase()) {
            switch (fragment.operator()) {
                case PartitionOperator.Aggregation aggregation ->
                    mergeStates(aggregation, reader.apply(aggregation.states()), phase, wholeRowSink);
                case PartitionOperator.Join join ->
                    PartitionedJoin.joinPartitions(
                            new PipelineRunner(NO_TABLES, fragment.context(), phase),
                            1,
                            join.joinType(),
                            List.of(toRelation(join.left(), reader), toRelation(join.right(), reader)),
                            join.condition(),
                            fragment.columns(),
                            sink);
                case PartitionOperator.Window window -> {
                    TopNBuffer buffer =
                            new TopNBuffer(window.rows().types(), window.sortKeys(), TopNBuffer.UNLIMITED, phase);
                    reader.apply(window.rows()).forEach(buffer::addRows);
                    WindowEvaluator.evaluateStream(
                            window.window(),
                            window.rankLimit().filterRows(window.window(), buffer.takeSortedRows()),
                            fragment.context(),
                            phase,
                            wholeRowSink);
                }
            }
        }
    }

    private void mergeStates(
            PartitionOperator.Aggregation aggregation, BatchStream states, MemoryBudget phase, Consumer<Batch> sink) {
        SpillingGroupTable table = new SpillingGroupTable(aggregation.keyTypes(), aggregation.aggregates(), phase, 1);
        long stateCount = aggregation.states().summary().rowCount() / HashPartitioner.PARTITION_COUNT;
        table.setExpectedGroupCount(lastGroupCount > 0 ? lastGroupCount : stateCount / ASSUMED_STATES_PER_GROUP);
        states.forEach(table::mergeStates);
        LongAdder groupCount = new LongAdder();
        table.takeResults(results -> {
            groupCount.add(results.rowCount());
            sink.accept(results);
        });
        lastGroupCount = groupCount.sum();
    }

    private static PipelineRelation toRelation(PartitionOperator.JoinSide side, Function<Shuffle, BatchStream> reader) {
        Shuffle rows = side.rows();
        Source.Local source = new Source.Local(
                () -> reader.apply(rows),
                rows.types().size(),
                rows.summary().rowCount() / HashPartitioner.PARTITION_COUNT);
        return PipelineRelation.of(Pipeline.createLocal(source, rows.types()).withOutputs(side.columns()));
    }
}
