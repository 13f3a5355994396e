package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.join.BroadcastJoin;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The compiled expressions and the join indexes of a fragment, which any number of {@link FragmentExecutor}s share. Thread-safe. */
public final class CompiledFragment {
    private static final long MIN_INDEX_BYTES_PER_ROW = 16;

    /** Each wraps the consumer of a stage's output in the consumer of its input. */
    private final List<Function<Consumer<Batch>, Consumer<Batch>>> operatorFactories = new ArrayList<>();

    private final ScanFilter scanFilter;
    private final CollectorFactory collectorFactory;

    @FunctionalInterface
    private interface CollectorFactory {
        OutputCollector createCollector(MemoryBudget budget, @Nullable Consumer<Batch> earlyOutput);
    }

    /** {@code indexMemory} grows by the size of the join indexes. */
    public CompiledFragment(
            List<Stage> stages,
            FragmentOutput output,
            EvaluationContext context,
            MemoryBudget.Reservation indexMemory) {
        this(PrecomputedKeys.create(stages, output, context), context, indexMemory);
    }

    private CompiledFragment(PrecomputedKeys plan, EvaluationContext context, MemoryBudget.Reservation indexMemory) {
        List<Stage> stages = plan.stages();
        List<Stage.Filter> firstFilters = stages.stream()
                .takeWhile(Stage.Filter.class::isInstance)
                .map(Stage.Filter.class::cast)
                .toList();
        scanFilter = new ScanFilter(firstFilters, context);
        for (int index = firstFilters.size(); index < stages.size(); index++) {
            List<Stage> earlierStages = stages.subList(0, index);
            switch (stages.get(index)) {
                case Stage.Filter filter -> {
                    RowFilter predicate = ExpressionCompiler.compileFilter(filter.predicate(), context);
                    operatorFactories.add(next -> new FilterOperator(predicate, filter.outputColumns(), next));
                }
                case Stage.Join join -> {
                    // Reserving first refuses concurrent fragments before their indexes have filled the heap.
                    long expectedBytes = MIN_INDEX_BYTES_PER_ROW * join.build().rowCount();
                    indexMemory.grow(expectedBytes);
                    BroadcastJoin operator = new BroadcastJoin(join, context);
                    indexMemory.grow(operator.getSizeInBytes() - expectedBytes);
                    operatorFactories.add(operator::createProbe);
                    operator.listKeyFilters((key, filter) -> scanFilter.addKeyFilter(earlierStages, key, filter));
                }
            }
        }
        collectorFactory = switch (plan.output()) {
            case FragmentOutput.Rows rows ->
                (budget, earlyOutput) -> new RowsCollector(rows, context, budget, earlyOutput);
            case FragmentOutput.SlicedAggregates sliced -> (budget, _) -> new SlicedAggregateCollector(sliced, budget);
            case FragmentOutput.PartitionTopN topN ->
                (budget, earlyOutput) -> new PartitionTopNCollector(topN, context, budget, earlyOutput);
            case FragmentOutput.TopN topN -> (budget, _) -> new TopNCollector(topN, context, budget);
            case FragmentOutput.PartialAggregate aggregate ->
                AggregateCollector.Plan.compile(aggregate, null, context)::createCollector;
            case FragmentOutput.WeightedAggregate(FragmentOutput.PartialAggregate aggregate) -> {
                PartialAggregator aggregator =
                        new PartialAggregator(aggregate.groupKeys(), aggregate.aggregates(), context);
                yield (budget, _) -> new WeightedAggregateCollector(aggregator, budget);
            }
            case FragmentOutput.MergedStates merged ->
                AggregateCollector.Plan.compile(merged.aggregation(), merged, context)::createCollector;
        };
    }

    ScanFilter getScanFilter() {
        return scanFilter;
    }

    OutputCollector createCollector(MemoryBudget budget, @Nullable Consumer<Batch> earlyOutput) {
        return collectorFactory.createCollector(budget, earlyOutput);
    }

    /** Returns the operators of one thread, which end in a new sink of {@code collector}. */
    Consumer<EncodedBatch> createSink(OutputCollector collector) {
        Consumer<Batch> operator = collector.createSink();
        for (Function<Consumer<Batch>, Consumer<Batch>> factory : operatorFactories.reversed()) {
            operator = factory.apply(operator);
        }
        // This collector copies what it keeps, so the next batch may overwrite its input.
        return scanFilter.createOperator(collector instanceof AggregateCollector, operator);
    }
}
