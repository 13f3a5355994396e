package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentRunner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs fragments over batches of whole table rows. It divides the rows at random among workers and sinks, drops every
 * row that the bounds allow it to drop, and adds the hidden columns: bucket 0, and the row's index as its offset.
 */
public final class InMemoryFragmentRunner implements FragmentRunner {
    private static final long MEMORY_LIMIT_BYTES = 256L << 20;
    private static final int MAX_WORKER_COUNT = 3;
    private static final int SINK_COUNT = 2;
    private static final int MEAN_SPLIT_COUNT = 12;

    private final Map<Long, List<Batch>> batchesByTableId;
    private final Random random;
    private final List<Fragment> fragments = new CopyOnWriteArrayList<>();
    private final AtomicLong scannedRowCount = new AtomicLong();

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

    @Override
    public BatchStream run(Fragment fragment) {
        fragments.add(fragment);
        List<Batch> splits = createSplits(fragment.table(), fragment.bounds());
        Collections.shuffle(splits, random);
        int workerCount = 1 + random.nextInt(MAX_WORKER_COUNT);
        List<Batch> outputs = new ArrayList<>();
        for (int worker = 0; worker < workerCount; worker++) {
            List<Batch> workerSplits =
                    splits.subList(splits.size() * worker / workerCount, splits.size() * (worker + 1) / workerCount);
            outputs.addAll(runWorker(fragment, workerSplits));
        }
        Collections.shuffle(outputs, random);
        return BatchStream.of(outputs);
    }

    @Override
    public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
        return batchesByTableId.getOrDefault(table.id(), List.of()).stream()
                .mapToLong(Batch::rowCount)
                .sum();
    }

    private List<Batch> runWorker(Fragment fragment, List<Batch> splits) {
        FragmentExecutor executor = new FragmentExecutor(fragment, MEMORY_LIMIT_BYTES);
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
                        .anyMatch(row -> split.getColumn(table.timeColumn()).getObject(row) instanceof Long time
                                && time >= minRequiredTime);
    }
}
