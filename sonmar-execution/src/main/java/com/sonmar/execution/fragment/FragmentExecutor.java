package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.ShuffleBuffer;
import com.sonmar.execution.join.KeyFilter;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the stages and the output of a fragment over the batches of its scan, on any number of threads. */
public final class FragmentExecutor {
    private final CompiledFragment compiled;
    private final OutputCollector collector;
    private final MemoryBudget.Reservation indexMemory;
    private final List<IdleSink> idleSinks = new ArrayList<>();

    private record IdleSink(Consumer<EncodedBatch> sink, Thread lastThread) {}

    public FragmentExecutor(Fragment fragment, long memoryLimitBytes) {
        this(fragment.stages(), fragment.output(), fragment.context(), new MemoryBudget(memoryLimitBytes));
    }

    public FragmentExecutor(List<Stage> stages, FragmentOutput output, EvaluationContext context, MemoryBudget budget) {
        this(stages, output, context, budget, null);
    }

    /** Creates an executor that passes a part of its output to {@code buffer}. The caller adds what {@link #finish} returns. */
    public FragmentExecutor(WorkerTask task, Partitioning partitioning, MemoryBudget budget, ShuffleBuffer buffer) {
        this(task.stages(), task.output(), task.context(), budget, buffer::addRows);
        if (partitioning.keyFilter() instanceof KeyFilter filter && task.output() instanceof FragmentOutput.Rows rows) {
            compiled.getScanFilter()
                    .addKeyFilter(
                            task.stages(),
                            rows.expressions().get(partitioning.keyColumns().getFirst()),
                            filter);
        }
    }

    /** {@code earlyOutput} is thread-safe, and takes the output that need not wait for {@link #finish}. */
    public FragmentExecutor(
            List<Stage> stages,
            FragmentOutput output,
            EvaluationContext context,
            MemoryBudget budget,
            @Nullable Consumer<Batch> earlyOutput) {
        indexMemory = budget.createReservation();
        compiled = new CompiledFragment(stages, output, context, indexMemory);
        collector = compiled.createCollector(budget, earlyOutput);
    }

    /** The owner of {@code compiled} accounts for its join indexes. */
    public FragmentExecutor(CompiledFragment compiled, MemoryBudget budget) {
        this.compiled = compiled;
        indexMemory = budget.createReservation();
        collector = compiled.createCollector(budget, null);
    }

    /** Returns a consumer of scan batches for one thread at a time. Any thread may call this method. */
    public Consumer<Batch> createSink() {
        Consumer<EncodedBatch> sink = createEncodedSink();
        return batch -> sink.accept(EncodedBatch.of(batch));
    }

    private Consumer<EncodedBatch> createEncodedSink() {
        return compiled.createSink(collector);
    }

    /**
     * Returns a value of the time column such that no row with a lower time can be in the output, or {@code
     * Long.MIN_VALUE} if every row is still needed. The value only grows, and any thread may read it.
     */
    public long getMinRequiredTime() {
        return collector.getMinRequiredTime();
    }

    /** Returns whether a sink of a {@link FragmentOutput.TopN} has its full count, so that only earlier rows matter. */
    public boolean isLimitReached() {
        return collector.isLimitReached();
    }

    /** Lends {@code action} an idle sink, so that there are no more sinks than concurrent calls. */
    public void borrowSink(Consumer<Consumer<EncodedBatch>> action) {
        Consumer<EncodedBatch> sink = Objects.requireNonNullElseGet(takeIdleSink(), this::createEncodedSink);
        action.accept(sink);
        synchronized (idleSinks) {
            idleSinks.add(new IdleSink(sink, Thread.currentThread()));
        }
    }

    /** Prefers the sink that this thread used last, whose table is still in its core's cache. */
    private @Nullable Consumer<EncodedBatch> takeIdleSink() {
        synchronized (idleSinks) {
            int index = idleSinks.size() - 1;
            while (index > 0 && idleSinks.get(index).lastThread != Thread.currentThread()) {
                index--;
            }
            return index < 0 ? null : idleSinks.remove(index).sink;
        }
    }

    /** Merges the outputs of all sinks. Call it once, after the last batch has been consumed. */
    public List<Batch> finish() {
        return finish(Runnable::run).readAll();
    }

    /** Like {@link #finish()}. A large merge passes steps to {@code stepRunner} concurrently, which waits for each. */
    public BatchStream finish(Consumer<Runnable> stepRunner) {
        idleSinks.clear();
        for (List<Runnable> steps = collector.planMergeSteps(); !steps.isEmpty(); steps = collector.planMergeSteps()) {
            try (TaskGroup tasks = new TaskGroup(steps.size())) {
                steps.forEach(step -> tasks.submit(() -> stepRunner.accept(step)));
                tasks.awaitCompletion();
            }
        }
        indexMemory.close();
        return collector.finish();
    }
}
