package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.bounds.ScanBoundsBuilder;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the pipelines of one query: those over a table as fragments, and the others on the calling thread. */
final class PipelineRunner {
    private final FragmentRunner fragmentRunner;
    private final EvaluationContext context;
    private final MemoryBudget budget;

    PipelineRunner(FragmentRunner fragmentRunner, EvaluationContext context, MemoryBudget budget) {
        this.fragmentRunner = fragmentRunner;
        this.context = context;
        this.budget = budget;
    }

    /** Runs the branches concurrently, and passes their outputs to {@code consumer}, one batch at a time. */
    void runBranches(Relation relation, Function<Pipeline, FragmentOutput> outputFactory, Consumer<Batch> consumer) {
        Object lock = new Object();
        Lists.mapConcurrently(relation.branches(), branch -> {
            try (BatchStream stream = runPipeline(branch, outputFactory.apply(branch))) {
                for (Batch batch = stream.readNext(); batch != null; batch = stream.readNext()) {
                    Cancellation.checkInterrupted();
                    synchronized (lock) {
                        consumer.accept(batch);
                    }
                }
            }
            return branch;
        });
    }

    /** Returns the first {@code limit} rows of {@code relation}, in its order. */
    Batch collectRows(Relation relation, long limit) {
        RowLayout layout = RowLayout.create(relation);
        Batch rows;
        try (TopNBuffer buffer = new TopNBuffer(layout.getTypes(), layout.keys(), limit, budget)) {
            if (limit > 0) {
                runBranches(relation, branch -> layout.createOutput(branch, limit), buffer::addRows);
            }
            rows = Batches.sliceColumns(
                    buffer.getSortedRows(), 0, relation.getTypes().size());
        }
        return retainRows(rows);
    }

    /** Counts {@code rows} against the memory limit for the rest of the query. */
    Batch retainRows(Batch rows) {
        budget.createReservation().resize(Batches.getFlatSizeInBytes(rows));
        return rows;
    }

    /** Estimates the rows that the sources of {@code relation} supply. */
    long estimateRowCount(Relation relation) {
        double rowCount = 0;
        for (Pipeline branch : relation.branches()) {
            rowCount += switch (branch.source()) {
                case Source.Local local -> local.estimatedRowCount();
                case Source.Table table -> fragmentRunner.estimateRowCount(table.table(), deriveBounds(branch, table));
            };
        }
        return (long) rowCount;
    }

    private BatchStream runPipeline(Pipeline pipeline, FragmentOutput output) {
        if (pipeline.isEvidentlyEmpty()) {
            return BatchStream.of(List.of());
        }
        PrunedPipeline pruned = PrunedPipeline.create(pipeline, output);
        return switch (pipeline.source()) {
            case Source.Local local -> BatchStream.of(runLocally(local, pruned, isInSourceOrder(local, output)));
            case Source.Table table -> {
                ScanBounds bounds = deriveBounds(pipeline, table);
                List<Integer> columns = pruned.sourceColumns().stream()
                        .map(table.columns()::get)
                        .toList();
                yield ScanBoundsBuilder.isEmpty(bounds)
                        ? BatchStream.of(List.of())
                        : fragmentRunner.run(new Fragment(
                                table.table(), columns, bounds, context, pruned.stages(), pruned.output()));
            }
        };
    }

    private List<Batch> runLocally(Source.Local source, PrunedPipeline pruned, boolean isInSourceOrder) {
        FragmentExecutor executor = new FragmentExecutor(pruned.stages(), pruned.output(), context, budget);
        Consumer<Batch> sink = executor.createSink();
        long rowNumber = 0;
        try (BatchStream stream = source.rows().get()) {
            for (Batch batch = stream.readNext(); batch != null; batch = stream.readNext()) {
                sink.accept(Batches.appendRowNumbers(batch, rowNumber).selectColumns(pruned.sourceColumns()));
                rowNumber += batch.rowCount();
                if (isInSourceOrder && executor.isLimitReached()) {
                    break;
                }
            }
        }
        return executor.finish();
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
                builder.addJoinSide(join.build(), join.firstBuildColumn());
            }
        }
        return builder.build();
    }
}
