package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.bounds.ScanBoundsBuilder;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.fragment.ExchangeFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.WorkerTask;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.mirror.ViewMirror;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the pipelines of one query: those over a table as fragments, and the others on the calling thread. */
final class PipelineRunner {
    private static final int MIN_PARALLEL_ROW_COUNT = 1 << 17;
    private static final int MAX_THREAD_COUNT = 16;
    private static final int MAX_SAMPLED_BUILD_ROW_COUNT = 50_000;
    private static final FragmentOutput COUNT_OUTPUT =
            new FragmentOutput.PartialAggregate(List.of(), List.of(AggregateExecutor.COUNT_ROWS), null);
    private static final int MIN_INLINE_OUTPUTS_PER_LIMIT = 8;

    private final FragmentRunner fragmentRunner;
    private final EvaluationContext context;
    private final MemoryBudget budget;
    private final BuildQuota buildQuota;
    private final JoinSideCache.Scope joinSides;

    /** By table ID. One query's estimates do not change while it is planned. */
    private final Map<Long, Long> tableRowCounts = new ConcurrentHashMap<>();

    private final Object sortLock = new Object();

    PipelineRunner(FragmentRunner fragmentRunner, EvaluationContext context, MemoryBudget budget) {
        this(fragmentRunner, context, budget, JoinSideCache.DISABLED);
    }

    PipelineRunner(
            FragmentRunner fragmentRunner,
            EvaluationContext context,
            MemoryBudget budget,
            JoinSideCache.Scope joinSides) {
        this.joinSides = joinSides;
        this.fragmentRunner = fragmentRunner;
        this.context = context;
        this.budget = budget;
        buildQuota = new BuildQuota(budget.getLimitBytes());
    }

    BuildQuota getBuildQuota() {
        return buildQuota;
    }

    JoinSideCache.Scope getJoinSides() {
        return joinSides;
    }

    EvaluationContext getContext() {
        return context;
    }

    MemoryBudget getBudget() {
        return budget;
    }

    PipelineRunner withBudget(MemoryBudget newBudget) {
        return new PipelineRunner(fragmentRunner, context, newBudget, joinSides);
    }

    /** Runs the branches concurrently, and passes their outputs to {@code consumer}, one batch at a time. */
    void runBranches(
            PipelineRelation relation, Function<Pipeline, FragmentOutput> outputFactory, Consumer<Batch> consumer) {
        Object lock = new Object();
        forEachBranch(
                relation,
                branch -> runPipeline(branch, outputFactory.apply(branch), null).forEach(batch -> {
                    Cancellation.checkInterrupted();
                    synchronized (lock) {
                        consumer.accept(batch);
                    }
                }));
    }

    /** Like {@link #runBranches}, for a thread-safe {@code consumer}, which several threads call if there are many rows. */
    void runBranchesInParallel(
            PipelineRelation relation, Function<Pipeline, FragmentOutput> outputFactory, Consumer<Batch> consumer) {
        forEachBranch(
                relation,
                branch -> consumeInParallel(runPipeline(branch, outputFactory.apply(branch), consumer), consumer));
    }

    /** Branches with a streamed source run one at a time, because each sizes its partitions for the query's whole memory limit. */
    private static void forEachBranch(PipelineRelation relation, Consumer<Pipeline> action) {
        List<List<Pipeline>> sequences = new ArrayList<>();
        List<Pipeline> streamedBranches = new ArrayList<>();
        for (Pipeline branch : relation.branches()) {
            if (branch.source() instanceof Source.Streamed) {
                streamedBranches.add(branch);
            } else {
                sequences.add(List.of(branch));
            }
        }
        if (!streamedBranches.isEmpty()) {
            sequences.add(streamedBranches);
        }
        Lists.mapConcurrently(sequences, sequence -> {
            sequence.forEach(action);
            return sequence;
        });
    }

    /** Passes the values of some expressions, in no particular order, to a thread-safe {@code consumer}. */
    void readRows(
            PipelineRelation relation, Function<Pipeline, List<Expression>> expressions, Consumer<Batch> consumer) {
        runBranchesInParallel(relation, branch -> new FragmentOutput.Rows(expressions.apply(branch)), consumer);
    }

    /** Leaves the output of the branches on the workers if it is large. Otherwise it acts like {@link #runBranchesInParallel}, and returns null. */
    @Nullable
    Shuffle shuffleBranches(
            PipelineRelation relation,
            Function<Pipeline, FragmentOutput> outputFactory,
            Partitioning partitioning,
            Consumer<Batch> consumer) {
        if (!relation.runsOnWorkers() || partitioning.keyColumns().isEmpty()) {
            runBranchesInParallel(relation, outputFactory, consumer);
            return null;
        }
        List<WorkerTask> tasks = relation.branches().stream()
                .flatMap(branch -> createTask(branch, outputFactory.apply(branch)).stream())
                .toList();
        Partitioning limited = partitioning.withMaxInlineBytes(
                Math.min(partitioning.maxInlineBytes(), budget.getLimitBytes() / MIN_INLINE_OUTPUTS_PER_LIMIT));
        List<ShuffleResult> results = Lists.mapConcurrently(tasks, task -> fragmentRunner.runShuffle(task, limited));
        if (results.stream().allMatch(ShuffleResult.Inline.class::isInstance)) {
            results.forEach(result ->
                    consumeInParallel(((ShuffleResult.Inline) result).output().batches(), consumer));
            return null;
        }
        return Lists.mapConcurrently(IntStream.range(0, tasks.size()).boxed().toList(), index -> {
                    ShuffleResult result = results.get(index);
                    if (result instanceof ShuffleResult.Inline inline) {
                        inline.output().batches().close();
                        result = fragmentRunner.runShuffle(
                                tasks.get(index), partitioning.withMaxInlineBytes(Partitioning.NEVER_INLINE));
                    }
                    return ((ShuffleResult.Retained) result).shuffle();
                })
                .stream()
                .reduce(Shuffle::merge)
                .orElseThrow();
    }

    /** Returns {@link FragmentRunner#readView} of a branch that scans a table. Without a result, the caller runs its ordinary plan. */
    Optional<List<Batch>> readView(Pipeline branch, FragmentOutput.PartialAggregate output) {
        try {
            return createTask(branch, output)
                    .flatMap(task -> fragmentRunner.readView((Fragment) task))
                    .map(view -> view.batches().readAll());
        } catch (SonmarException e) {
            // The scan for a view's first state may evaluate rows and hold groups that the ordinary plan does not.
            if (e.getState().isDataError() || e.getState() == SqlState.OUT_OF_MEMORY) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Returns the version of {@link FragmentRunner#refreshMirror}, for a branch that scans a table. */
    Optional<ViewMirror.Version> refreshMirror(Pipeline branch, FragmentOutput.PartialAggregate output) {
        return createTask(branch, output)
                .flatMap(task -> fragmentRunner.refreshMirror((Fragment) task))
                .map(FragmentRunner.MirrorRefresh::version);
    }

    long estimateTableRowCount(TableDefinition table) {
        return tableRowCounts.computeIfAbsent(table.id(), _ -> fragmentRunner.estimateRowCount(table, ScanBounds.ALL));
    }

    /** Returns the first {@code limit} rows of {@code relation}, in its order. They have to fit in memory. */
    Batch collectRows(PipelineRelation relation, long limit) {
        return retainSortedRows(fillBuffer(relation, limit), relation.getTypes().size());
    }

    /** Returns the rows of {@code relation} in its order, in bounded memory. */
    BatchStream streamRows(PipelineRelation relation) {
        return streamRows(relation, TopNBuffer.UNLIMITED);
    }

    /** Returns the first {@code limit} rows of {@code relation} in its order, in bounded memory. */
    BatchStream streamRows(PipelineRelation relation, long limit) {
        int columnCount = relation.getTypes().size();
        return fillBuffer(relation, limit)
                .takeSortedRows()
                .flatMap(rows -> BatchStream.of(List.of(Batches.sliceColumns(rows, 0, columnCount))));
    }

    /** Returns the rows in their order, and closes the buffer. */
    Batch collectRows(BufferedRelation buffered) {
        RowLayout layout = buffered.layout();
        TopNBuffer buffer = new TopNBuffer(layout.getTypes(), layout.keys(), TopNBuffer.UNLIMITED, budget);
        // Sorting takes several copies of the rows, so concurrent joins take turns.
        synchronized (sortLock) {
            buffered.rows().takeRows().forEach(buffer::addRows);
            return retainSortedRows(buffer, layout.firstBranch().outputs().size());
        }
    }

    /** Returns all rows of {@code relation} in its order, or null if they are too large to broadcast. */
    @Nullable
    Batch tryCollectRows(PipelineRelation relation) {
        // A join that builds these rows holds a second copy.
        return tryCollectRows(
                relation,
                sizeInBytes ->
                        2 * sizeInBytes <= buildQuota.getMaxBroadcastBytes() && buildQuota.tryReserve(sizeInBytes));
    }

    /** Returns all rows of {@code relation} in its order, or null unless {@code acceptsBytes} holds for their size. */
    @Nullable
    Batch tryCollectRows(PipelineRelation relation, LongPredicate acceptsBytes) {
        RowLayout layout = RowLayout.create(relation);
        try (SpillBuffer rows = new SpillBuffer(budget)) {
            readRows(relation, layout::getExpressions, rows::addRows);
            return acceptsBytes.test(rows.getSizeInBytes()) ? collectRows(new BufferedRelation(layout, rows)) : null;
        }
    }

    /** Returns {@code relation} with further steps on the gateway. Only the columns that they read are transferred. */
    PipelineRelation moveToGateway(PipelineRelation relation) {
        RowLayout layout = RowLayout.create(relation);
        Source.RowProducer producer = (columns, consumer) ->
                readRows(relation, branch -> Transforms.mapList(columns, layout.getExpressions(branch)::get), consumer);
        return PipelineRelation.of(layout.createPipeline(
                new Source.Streamed(producer, layout.getTypes().size(), estimateRowCount(relation))));
    }

    /** Passes the batches to a thread-safe {@code consumer}: the first on this thread, and the rest on all cores. */
    static void consumeInParallel(BatchStream batches, Consumer<Batch> consumer) {
        BatchStream sharedBatches = () -> {
            Cancellation.checkInterrupted();
            synchronized (batches) {
                return batches.readNext();
            }
        };
        try (batches) {
            for (long rowCount = 0; rowCount < MIN_PARALLEL_ROW_COUNT; ) {
                Batch batch = sharedBatches.readNext();
                if (batch == null) {
                    return;
                }
                consumer.accept(batch);
                rowCount += batch.rowCount();
            }
            int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
            Cancellation.runConcurrently(threadCount, threadCount, _ -> sharedBatches.forEach(consumer));
        }
    }

    private TopNBuffer fillBuffer(PipelineRelation relation, long limit) {
        RowLayout layout = RowLayout.create(relation);
        TopNBuffer buffer = new TopNBuffer(layout.getTypes(), layout.keys(), limit, budget);
        if (limit > 0) {
            runBranches(relation, branch -> layout.createOutput(branch, limit), buffer::addRows);
        }
        return buffer;
    }

    private Batch retainSortedRows(TopNBuffer buffer, int columnCount) {
        Batch rows;
        try (buffer) {
            rows = Batches.sliceColumns(buffer.takeAllRows(), 0, columnCount);
        }
        return retainRows(rows);
    }

    /** Counts {@code rows} against the memory limit for the rest of the query. */
    Batch retainRows(Batch rows) {
        budget.createReservation().resize(Batches.getFlatSizeInBytes(rows));
        return rows;
    }

    /** Estimates the rows that the sources of {@code relation} supply. */
    long estimateRowCount(PipelineRelation relation) {
        return estimateRowCount(relation, this::deriveBounds);
    }

    /** Estimates the fraction of a scan's rows that pass its filters and semi-joins, by running them on a sample. */
    OptionalDouble sampleSelectivity(PipelineRelation relation) {
        Pipeline branch = relation.branches().getFirst();
        if (relation.branches().size() > 1
                || !(branch.source() instanceof Source.Table)
                || branch.listRestrictedSteps().isEmpty()
                || branch.steps().stream()
                        .anyMatch(step -> step instanceof Pipeline.JoinStep join
                                && (join.joinType().outputsPairs()
                                        || join.build().rowCount() > MAX_SAMPLED_BUILD_ROW_COUNT))
                || !(createTask(branch, COUNT_OUTPUT).orElse(null) instanceof Fragment fragment)) {
            return OptionalDouble.empty();
        }
        Fragment unfiltered =
                new Fragment(fragment.table(), List.of(), fragment.bounds(), context, List.of(), COUNT_OUTPUT);
        try {
            List<Long> counts = Lists.mapConcurrently(
                    List.of(fragment, unfiltered),
                    task -> fragmentRunner.runSample(task).readAll().stream()
                            .mapToLong(states -> ((LongVector) states.getColumn(0)).values()[0])
                            .sum());
            return counts.getLast() == 0
                    ? OptionalDouble.empty()
                    : OptionalDouble.of((counts.getFirst() + 1.0) / (counts.getLast() + 1));
        } catch (SonmarException e) {
            // The query itself may never evaluate the failing row.
            if (e.getState().isDataError()) {
                return OptionalDouble.empty();
            }
            throw e;
        }
    }

    /** Like {@link #estimateRowCount(PipelineRelation)}, but cheaper, because it plans no files. */
    long estimateSourceRowCount(PipelineRelation relation) {
        return estimateRowCount(relation, (_, _) -> ScanBounds.ALL);
    }

    private long estimateRowCount(PipelineRelation relation, BiFunction<Pipeline, Source.Table, ScanBounds> bounds) {
        double rowCount = 0;
        for (Pipeline branch : relation.branches()) {
            rowCount += switch (branch.source()) {
                case Source.Local local -> local.estimatedRowCount();
                case Source.Streamed streamed -> streamed.estimatedRowCount();
                case Source.Exchange exchange -> exchange.estimatedRowCount();
                case Source.Table table -> fragmentRunner.estimateRowCount(table.table(), bounds.apply(branch, table));
            };
        }
        return (long) rowCount;
    }

    /** A pipeline on the gateway passes what it can to {@code earlyOutput}, rather than holding it for the stream. */
    private BatchStream runPipeline(Pipeline pipeline, FragmentOutput output, @Nullable Consumer<Batch> earlyOutput) {
        if (pipeline.runsOnWorkers() || pipeline.isEvidentlyEmpty()) {
            return switch (createTask(pipeline, output).orElse(null)) {
                case null -> BatchStream.of(List.of());
                case Fragment fragment -> fragmentRunner.run(fragment);
                case ExchangeFragment fragment -> fragmentRunner.runExchange(fragment);
            };
        }
        PrunedPipeline pruned = PrunedPipeline.create(pipeline, output);
        FragmentExecutor executor =
                new FragmentExecutor(pruned.stages(), pruned.output(), context, budget, earlyOutput);
        WorkingMemory memory = new WorkingMemory(pruned, budget);
        if (pipeline.source() instanceof Source.Local local) {
            return runLocally(executor, memory, local, pruned, isInSourceOrder(local, output));
        }
        ((Source.Streamed) pipeline.source())
                .producer()
                .readRows(
                        pruned.sourceColumns(),
                        batch -> memory.runStep(
                                batch, () -> executor.borrowSink(sink -> sink.accept(EncodedBatch.of(batch)))));
        return executor.finish(Runnable::run);
    }

    /** Returns nothing if the pipeline evidently has no rows. */
    private Optional<WorkerTask> createTask(Pipeline pipeline, FragmentOutput output) {
        if (pipeline.isEvidentlyEmpty()) {
            return Optional.empty();
        }
        PrunedPipeline pruned = PrunedPipeline.create(pipeline, output);
        if (pipeline.source() instanceof Source.Exchange exchange) {
            Source.OperatorColumns input = exchange.operatorFactory().apply(pruned.sourceColumns());
            return Optional.of(
                    new ExchangeFragment(input.operator(), input.columns(), context, pruned.stages(), pruned.output()));
        }
        Source.Table table = (Source.Table) pipeline.source();
        ScanBounds bounds = deriveBounds(pipeline, table);
        List<Integer> columns = Transforms.mapList(pruned.sourceColumns(), table.columns()::get);
        return ScanBoundsBuilder.isEmpty(bounds)
                ? Optional.empty()
                : Optional.of(new Fragment(table.table(), columns, bounds, context, pruned.stages(), pruned.output()));
    }

    private BatchStream runLocally(
            FragmentExecutor executor,
            WorkingMemory memory,
            Source.Local source,
            PrunedPipeline pruned,
            boolean isInSourceOrder) {
        Consumer<Batch> sink = executor.createSink();
        long rowNumber = 0;
        try (BatchStream stream = source.rows().get()) {
            for (Batch batch = stream.readNext(); batch != null; batch = stream.readNext()) {
                Batch rows = Batches.appendRowNumbers(batch, rowNumber).selectColumns(pruned.sourceColumns());
                memory.runStep(rows, () -> sink.accept(rows));
                rowNumber += batch.rowCount();
                if (isInSourceOrder && executor.isLimitReached()) {
                    break;
                }
            }
        }
        return executor.finish(Runnable::run);
    }

    /** Returns whether {@code output} takes the first rows in the order in which {@code source} supplies them. */
    private static boolean isInSourceOrder(Source.Local source, FragmentOutput output) {
        if (output instanceof FragmentOutput.TopN topN && !topN.keys().isEmpty()) {
            SortKey key = topN.keys().getFirst();
            OrderKey firstKey = new OrderKey(topN.expressions().get(key.column()), key.descending(), key.nullsFirst());
            return firstKey.equals(OrderKey.createRowNumber(source.dataColumnCount()));
        }
        return false;
    }

    private ScanBounds deriveBounds(Pipeline pipeline, Source.Table table) {
        ScanBoundsBuilder builder =
                new ScanBoundsBuilder(table.table(), table.columns(), pipeline.getConjuncts(), context);
        for (Pipeline.Step step : pipeline.steps()) {
            if (step instanceof Pipeline.JoinStep join && join.requiresMatch()) {
                builder.addJoinSide(join.build(), join.firstBuildColumn(), joinSides::getBounds);
            }
        }
        return builder.build();
    }
}
