package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.aggregate.SpillingGroupTable;
import com.sonmar.execution.aggregate.StateSlices;
import com.sonmar.execution.aggregate.StoredStates;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Collects partial aggregate states in one table per sink. A sink whose table does not fit the budget empties it into a
 * table that all sinks share, which can spill, or into the early output if there is one.
 */
final class AggregateCollector implements OutputCollector {
    private static final double MAX_LIMIT_FRACTION = 0.5;
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

    /** Each sink may keep its part of this fraction of the limit, so that frequent keys are still combined. */
    private static final double GUARANTEED_FRACTION = 1.0 / 16;

    /** Merging this many groups takes about as long as handing the work to another thread. */
    private static final int MIN_PARALLEL_GROUP_COUNT = 1 << 15;

    /** If a merge leaves more than this fraction of the groups, the sinks share too few for further merges to pay. */
    private static final double MAX_MERGED_FRACTION = 0.95;

    /** A larger table misses the CPU cache on most rows, so partitioning its states is cheaper than growing it. */
    private static final int MAX_UNSHUFFLED_GROUP_COUNT = 1 << 17;

    /** Once that is exceeded, a table only combines frequent keys, and a full batch more still fits the level 2 cache. */
    private static final int MAX_COMBINED_GROUP_COUNT = (1 << 15) - Batch.TARGET_ROW_COUNT;

    /** The limit of a batch of states, as a fraction of the memory limit. */
    private static final double MAX_STATE_BATCH_FRACTION = 1.0 / 32;

    /** Clearing and listing this many direct groups costs about as much as indexing one key. */
    private static final int MAX_SLOTS_PER_GROUP = 16;

    /** Direct groups may take this many times the memory of the indexed ones, or else {@link #SMALL_TABLE_BYTES}. */
    private static final int MAX_DIRECT_SIZE_FACTOR = 3;

    private static final long SMALL_TABLE_BYTES = 8 << 20;

    /** Larger groups have long keys or values, and leave their table in several batches. */
    private static final long MAX_NARROW_GROUP_BYTES = 1024;

    private final FragmentOutput.PartialAggregate output;
    private final PartialAggregator aggregator;
    private final @Nullable Projection inputStates;
    private final UnaryOperator<Batch> stateConversion;
    private final MemoryBudget budget;
    private final Deque<Sink> sinks = new ConcurrentLinkedDeque<>();
    private final @Nullable Consumer<Batch> earlyOutput;
    private @Nullable SpillingGroupTable sharedTable;
    private volatile boolean hasFlushed;

    /** The compiled expressions of an aggregation. Thread-safe. */
    record Plan(
            FragmentOutput.PartialAggregate output,
            PartialAggregator aggregator,
            @Nullable Projection inputStates,
            UnaryOperator<Batch> stateConversion) {
        /** @param merged unless null, says which partial states the input has, which are merged */
        static Plan compile(
                FragmentOutput.PartialAggregate output,
                FragmentOutput.@Nullable MergedStates merged,
                EvaluationContext context) {
            return new Plan(
                    output,
                    new PartialAggregator(output.groupKeys(), output.aggregates(), context),
                    merged == null ? null : new Projection(merged.states(), context),
                    merged != null ? StoredStates.createConversion(output) : UnaryOperator.identity());
        }

        OutputCollector createCollector(MemoryBudget budget, @Nullable Consumer<Batch> earlyOutput) {
            return new AggregateCollector(this, budget, earlyOutput);
        }
    }

    private AggregateCollector(Plan plan, MemoryBudget budget, @Nullable Consumer<Batch> earlyOutput) {
        output = plan.output;
        aggregator = plan.aggregator;
        inputStates = plan.inputStates;
        stateConversion = plan.stateConversion;
        this.budget = budget;
        this.earlyOutput = earlyOutput;
    }

    @Override
    public Consumer<Batch> createSink() {
        Sink sink = new Sink();
        sinks.add(sink);
        if (inputStates instanceof Projection projection) {
            return batch -> projection.evaluate(batch, states -> sink.mergeStates(stateConversion.apply(states)));
        }
        return batch -> Batches.splitWideDictionaries(batch, sink::addRows);
    }

    @Override
    public List<Runnable> planMergeSteps() {
        List<Runnable> steps = new ArrayList<>();
        if (sinks.stream().mapToLong(sink -> sink.table.getGroupCount()).sum() < MIN_PARALLEL_GROUP_COUNT) {
            return steps;
        }
        if (hasFlushed) {
            for (Sink sink = sinks.poll(); sink != null; sink = sinks.poll()) {
                steps.add(sink::flushTable);
            }
            return steps;
        }
        for (int pairCount = sinks.size() / 2; pairCount > 0; pairCount--) {
            Sink target = sinks.removeFirst();
            Sink source = sinks.removeFirst();
            sinks.addLast(target);
            steps.add(() -> target.mergeSink(source));
        }
        return steps;
    }

    @Override
    public BatchStream finish() {
        Sink merged = sinks.poll();
        List<Supplier<BatchStream>> streams = new ArrayList<>();
        if (merged != null) {
            for (Sink sink = sinks.poll(); sink != null; sink = sinks.poll()) {
                merged.mergeSink(sink);
            }
            streams.add(() -> readStates(merged.table).onClose(merged.memory::close));
        }
        if (hasSharedTable()) {
            streams.add(getSharedTable()::takeStates);
        }
        BatchStream states = BatchStream.concatenate(streams);
        return aggregator.isWide() ? states.flatMap(this::splitStates) : states;
    }

    private BatchStream splitStates(Batch states) {
        return Batches.splitBySize(states, getMaxBatchBytes());
    }

    private BatchStream readStates(GroupTable table) {
        return aggregator.isWide() || table.getGroupCount() > Batch.TARGET_ROW_COUNT
                ? new StateSlices(table, getMaxBatchBytes())
                : Batches.splitRows(table.getStates());
    }

    private long getMaxBatchBytes() {
        return Math.min(StateSlices.MAX_BATCH_BYTES, (long) (MAX_STATE_BATCH_FRACTION * budget.getLimitBytes()));
    }

    private synchronized boolean hasSharedTable() {
        return sharedTable != null;
    }

    private synchronized SpillingGroupTable getSharedTable() {
        if (sharedTable == null) {
            sharedTable =
                    new SpillingGroupTable(ColumnMapping.getTypes(output.groupKeys()), output.aggregates(), budget);
        }
        return sharedTable;
    }

    private final class Sink {
        private final MemoryBudget.Reservation memory = budget.createReservation();
        private GroupTable table = aggregator.createTable();

        /** The size of the table when it last declined direct keys. */
        private int examinedGroupCount;

        void addRows(Batch rows) {
            aggregator.splitRows(rows, () -> table.getGroupCount(), budget, slice -> {
                aggregator.addRows(table, slice);
                tryDirectKeys();
                updateReservation();
            });
        }

        private void tryDirectKeys() {
            int groupCount = table.getGroupCount();
            if (earlyOutput == null
                    && !hasFlushed
                    && !aggregator.isWide()
                    && groupCount > examinedGroupCount + examinedGroupCount / 4) {
                examinedGroupCount = groupCount;
                table = table.convertToDirectKeys(
                        MAX_SLOTS_PER_GROUP,
                        byteCount -> byteCount
                                        <= Math.max(
                                                SMALL_TABLE_BYTES,
                                                (1 + MAX_DIRECT_SIZE_FACTOR) * table.getSizeInBytes())
                                && memory.tryResize(byteCount, MAX_LIMIT_FRACTION));
            }
        }

        void mergeStates(Batch states) {
            table.mergeStates(states);
            updateReservation();
        }

        void mergeSink(Sink other) {
            Cancellation.checkInterrupted();
            int separateCount = table.getGroupCount() + other.table.getGroupCount();
            if (aggregator.isWide()) {
                other.moveStates(table::mergeStates);
            } else {
                table.mergeStates(other.takeStates());
            }
            if (earlyOutput != null
                    && separateCount >= MIN_PARALLEL_GROUP_COUNT
                    && table.getGroupCount() > MAX_MERGED_FRACTION * separateCount) {
                flushTable();
            }
            updateReservation();
        }

        void updateReservation() {
            if (earlyOutput != null
                    && table.getGroupCount() > (hasFlushed ? MAX_COMBINED_GROUP_COUNT : MAX_UNSHUFFLED_GROUP_COUNT)) {
                flushTable();
                table.setExpectedGroupCount(MAX_COMBINED_GROUP_COUNT);
                return;
            }
            long sizeInBytes = table.getSizeInBytes();
            if (sizeInBytes == memory.getSizeInBytes()) {
                return;
            }
            if (sizeInBytes < GUARANTEED_FRACTION * budget.getLimitBytes() / PROCESSOR_COUNT) {
                memory.resize(sizeInBytes);
            } else if ((earlyOutput != null && sizeInBytes > MAX_LIMIT_FRACTION * budget.getLimitBytes())
                    || !memory.tryResize(sizeInBytes, MAX_LIMIT_FRACTION)) {
                // A budget that cannot spill would fail in tryResize.
                flushTable();
            }
        }

        void flushTable() {
            hasFlushed = true;
            Consumer<Batch> target = earlyOutput == null ? getSharedTable()::mergeStates : earlyOutput;
            if (aggregator.isWide() || table.getSizeInBytes() > MAX_NARROW_GROUP_BYTES * table.getGroupCount()) {
                moveStates(target);
            } else {
                target.accept(takeStates());
            }
        }

        /** The reservation covers the table until the target has all states, so that other sinks cannot take it meanwhile. */
        private void moveStates(Consumer<Batch> target) {
            readStates(table).flatMap(AggregateCollector.this::splitStates).forEach(target);
            table = aggregator.createTable();
            memory.close();
        }

        private Batch takeStates() {
            Batch states = table.getStates();
            table = aggregator.createTable();
            memory.close();
            return states;
        }
    }
}
