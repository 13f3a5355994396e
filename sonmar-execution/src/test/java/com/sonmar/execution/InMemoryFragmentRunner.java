package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.HashPartitioner;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.exchange.ShuffleBuffer;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.fragment.ExchangeFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.fragment.WorkerTask;
import com.sonmar.execution.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs fragments over batches of whole table rows. It divides the rows at random among workers and sinks, drops every
 * row that the bounds allow it to drop, and adds the hidden columns: bucket 0, and the row's index as its offset.
 */
public class InMemoryFragmentRunner implements FragmentRunner {
    private static final long MEMORY_LIMIT_BYTES = 256L << 20;
    private static final int MAX_WORKER_COUNT = 3;
    private static final int SINK_COUNT = 2;
    private static final int MEAN_SPLIT_COUNT = 12;

    private final Map<Long, List<Batch>> batchesByTableId;
    private final Random random;
    private final List<Fragment> fragments = new CopyOnWriteArrayList<>();
    private final AtomicLong scannedRowCount = new AtomicLong();
    private final List<ShuffleBuffer> buffers = new CopyOnWriteArrayList<>();
    private final Set<Class<?>> partitionOperators = ConcurrentHashMap.newKeySet();
    private OptionalLong maxInlineBytes = OptionalLong.empty();

    public InMemoryFragmentRunner(Map<Long, List<Batch>> batchesByTableId) {
        this(batchesByTableId, 0);
    }

    public InMemoryFragmentRunner(Map<Long, List<Batch>> batchesByTableId, long seed) {
        this.batchesByTableId = batchesByTableId;
        random = new Random(seed);
    }

    /** Returns the fragments that have run. */
    public List<Fragment> getFragments() {
        return fragments;
    }

    public long getScannedRowCount() {
        return scannedRowCount.get();
    }

    /** Returns a runner that holds every shuffled output above {@code maxInlineBytes} in partitions. */
    public InMemoryFragmentRunner enableExchange(long maxInlineBytes) {
        this.maxInlineBytes = OptionalLong.of(maxInlineBytes);
        return this;
    }

    public Set<Class<?>> getPartitionOperators() {
        return partitionOperators;
    }

    @Override
    public BatchStream run(Fragment fragment) {
        return runTask(fragment);
    }

    @Override
    public BatchStream runExchange(ExchangeFragment fragment) {
        return runTask(fragment);
    }

    @Override
    public ShuffleResult runShuffle(WorkerTask task, Partitioning requested) {
        if (maxInlineBytes.isEmpty()) {
            return FragmentRunner.super.runShuffle(task, requested);
        }
        Partitioning partitioning =
                requested.withMaxInlineBytes(Math.min(requested.maxInlineBytes(), maxInlineBytes.getAsLong()));
        MemoryBudget budget = new MemoryBudget(MEMORY_LIMIT_BYTES / 16);
        ShuffleBuffer buffer = new ShuffleBuffer(partitioning, 1, budget);
        runWorkers(task, () -> new FragmentExecutor(task, partitioning, budget, buffer))
                .forEach(buffer::addRows);
        Shuffle.Summary summary = buffer.finishPartitions();
        if (summary == null) {
            return new ShuffleResult.Inline(new TracedOutput(buffer.takeInlineRows()));
        }
        buffers.add(buffer);
        return new ShuffleResult.Retained(
                new Shuffle(List.of(buffers.indexOf(buffer)), partitioning.types(), summary), ReadCounts.NONE);
    }

    @Override
    public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
        return batchesByTableId.getOrDefault(table.id(), List.of()).stream()
                .mapToLong(Batch::rowCount)
                .sum();
    }

    private BatchStream runTask(WorkerTask task) {
        return BatchStream.of(runWorkers(
                task,
                () -> new FragmentExecutor(
                        task.stages(), task.output(), task.context(), new MemoryBudget(MEMORY_LIMIT_BYTES))));
    }

    private List<Batch> runWorkers(WorkerTask task, Supplier<FragmentExecutor> executors) {
        if (!(task instanceof Fragment fragment)) {
            return runPartitions(
                    MessageCodec.decode(MessageCodec.encode(task), ExchangeFragment.class), executors.get());
        }
        fragments.add(fragment);
        List<Batch> splits = createSplits(fragment.table(), fragment.bounds());
        Collections.shuffle(splits, random);
        int workerCount = 1 + random.nextInt(MAX_WORKER_COUNT);
        List<Batch> outputs = new ArrayList<>();
        for (int worker = 0; worker < workerCount; worker++) {
            List<Batch> workerSplits =
                    splits.subList(splits.size() * worker / workerCount, splits.size() * (worker + 1) / workerCount);
            outputs.addAll(runWorker(fragment, executors.get(), workerSplits));
        }
        Collections.shuffle(outputs, random);
        return outputs;
    }

    private List<Batch> runPartitions(ExchangeFragment fragment, FragmentExecutor executor) {
        partitionOperators.add(fragment.operator().getClass());
        PartitionExecutor partitions = new PartitionExecutor(fragment, new MemoryBudget(MEMORY_LIMIT_BYTES));
        IntStream.range(0, HashPartitioner.PARTITION_COUNT)
                .forEach(partition -> partitions.runPartition(input -> readPartition(input, partition), executor));
        return executor.finish();
    }

    private BatchStream readPartition(Shuffle input, int partition) {
        return BatchStream.of(input.taskIds().stream()
                .map(buffers::get)
                .flatMap(buffer -> IntStream.range(0, buffer.getBlockCount(partition))
                        .mapToObj(index -> BatchCodec.decode(buffer.readBlock(partition, index))))
                .toList());
    }

    private List<Batch> runWorker(Fragment fragment, FragmentExecutor executor, List<Batch> splits) {
        List<Consumer<Batch>> sinks =
                Stream.generate(executor::createSink).limit(SINK_COUNT).toList();
        int tableColumnCount = fragment.table().columns().size();
        List<Integer> columns = fragment.columns().stream()
                .map(column -> column < 0
                        ? tableColumnCount + HiddenColumn.forIndex(column).ordinal()
                        : column)
                .toList();
        for (Batch split : splits) {
            if (hasRequiredTime(fragment.table(), split, executor.getMinRequiredTime())) {
                scannedRowCount.addAndGet(split.rowCount());
                sinks.get(random.nextInt(SINK_COUNT)).accept(split.selectColumns(columns));
            }
        }
        return executor.finish();
    }

    private List<Batch> createSplits(TableDefinition table, ScanBounds bounds) {
        List<Batch> splits = new ArrayList<>();
        long firstOffset = 0;
        for (Batch batch : batchesByTableId.getOrDefault(table.id(), List.of())) {
            LongVector offsets = LongVector.of(LongStream.range(firstOffset, firstOffset + batch.rowCount())
                    .toArray());
            firstOffset += batch.rowCount();
            Batch hiddenColumns = Batch.of(LongVector.of(new long[batch.rowCount()]), offsets, offsets);
            int[] rows = IntStream.range(0, batch.rowCount())
                    .filter(row -> isWithinBounds(batch, row, bounds))
                    .toArray();
            Batch selected = Batches.appendColumns(batch, hiddenColumns).select(rows, rows.length);
            for (int start = 0, end; start < rows.length; start = end) {
                end = Math.min(rows.length, start + 1 + random.nextInt(1 + 2 * rows.length / MEAN_SPLIT_COUNT));
                splits.add(selected.slice(start, end));
            }
        }
        return splits;
    }

    private static boolean isWithinBounds(Batch batch, int row, ScanBounds bounds) {
        return bounds.ranges().keySet().stream().allMatch(column -> {
            Object value = batch.getColumn(column).getObject(row);
            return value != null && bounds.overlaps(column, value, value);
        });
    }

    private static boolean hasRequiredTime(TableDefinition table, Batch split, long minRequiredTime) {
        return minRequiredTime == Long.MIN_VALUE
                || IntStream.range(0, split.rowCount())
                        .anyMatch(row -> !(split.getColumn(table.timeColumn()).getObject(row) instanceof Long time)
                                || time >= minRequiredTime);
    }
}
