package com.sonmar.tiering.summary;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.FileBatch;
import com.sonmar.archive.IntegerRange;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.tiering.WriterPool;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Computes the cells of rows on the threads of {@code pool}. */
record CellAggregator(ArchiveReader reader, WriterPool pool) {
    /** An aggregation and its output take the second copy of a thread's buffer, which its writer needs only while it sorts. */
    private static final int AGGREGATIONS_PER_BUFFER = 3;

    private static final MemoryAccount ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.SUMMARIES);

    private static final EvaluationContext CONTEXT = new EvaluationContext(0, "UTC", "");
    private static final int MAX_FETCH_COUNT = 8;

    /** The rows at {@code times} to aggregate into the buckets of {@code cells}. */
    record Target(CellTable cells, TimeRanges times) {
        private void addCells(Batch batch) {
            synchronized (cells) {
                cells.addCells(batch);
            }
        }
    }

    /** @param timeRange has each time that is not NULL */
    private record InputShape(IntegerRange timeRange, boolean mayHaveNullTimes, boolean isRemoval) {}

    /**
     * Reads each file once for all {@code targets}, which are of {@code table}, on at most {@code threadCount} threads. As many
     * further files are fetched meanwhile.
     */
    void addRows(TableDefinition table, List<FileRows> inputs, List<Target> targets, int threadCount) {
        Semaphore threads = new Semaphore(threadCount);
        try (TaskGroup tasks = new TaskGroup(2 * threadCount)) {
            for (FileRows input : inputs) {
                List<Target> fileTargets = selectTargets(targets, input.file().sortRange());
                if (!fileTargets.isEmpty()) {
                    tasks.submit(() -> {
                        try (MemoryReservation _ =
                                ACCOUNT.reserveBytes(input.file().sizeInBytes())) {
                            addFile(table, input, fileTargets, threads);
                        }
                    });
                }
            }
            tasks.awaitCompletion();
        }
    }

    /** Aggregates {@code batches}, whose first columns are those of {@code table}, on the calling thread. */
    void addBatches(TableDefinition table, Iterable<EncodedBatch> batches, List<Target> targets) {
        IntegerRange timeRange = IntegerRange.EMPTY;
        boolean hasNullTimes = false;
        ArrayPool arrays = ArrayPool.createRecycling();
        for (EncodedBatch batch : batches) {
            LongSummary times = LongSummary.of(batch.decodeColumn(requireNonNull(table.timeColumn()), arrays));
            timeRange = timeRange.merge(new IntegerRange(times.min(), times.max()));
            hasNullTimes |= times.hasNulls();
            arrays.releaseArrays();
        }
        List<Target> sliceTargets = selectTargets(targets, timeRange);
        if (sliceTargets.isEmpty()) {
            return;
        }
        List<Integer> columns = listColumns(table, sliceTargets);
        aggregateRows(
                new InputShape(timeRange, hasNullTimes, false),
                columns,
                sink -> batches.forEach(batch -> Batches.splitRows(
                                batch.withColumns(Transforms.mapList(columns, batch.columns()::get))
                                        .decodeRows())
                        .forEach(sink)),
                sliceTargets);
    }

    private static List<Target> selectTargets(List<Target> targets, IntegerRange timeRange) {
        return targets.stream()
                .filter(target ->
                        timeRange.min() <= timeRange.max() && target.times.overlaps(timeRange.min(), timeRange.max()))
                .toList();
    }

    private static List<Integer> listColumns(TableDefinition table, List<Target> targets) {
        return Stream.concat(
                        Stream.of(requireNonNull(table.timeColumn())),
                        targets.stream()
                                .flatMap(target ->
                                        target.cells.getLayout().definition().listFields())
                                .map(field -> field.findIndex(table)))
                .distinct()
                .toList();
    }

    private void addFile(TableDefinition table, FileRows input, List<Target> targets, Semaphore threads) {
        ArchiveFile file = input.file();
        List<Integer> columns = listColumns(table, targets);
        TimeRanges times = targets.stream().map(Target::times).reduce(TimeRanges.NONE, TimeRanges::unite);
        RoaringBitmap selectedRows = input.rowLoader().get();
        List<Iterator<FileBatch>> rowGroups = TaskGroup.mapConcurrently(
                reader.listRowGroups(table, file, TimeColumn.toBounds(table, times)).stream()
                        .filter(rowGroup -> selectedRows.intersects(
                                rowGroup.firstRow(), (long) rowGroup.firstRow() + rowGroup.rowCount()))
                        .toList(),
                MAX_FETCH_COUNT,
                rowGroup -> reader.readRowGroup(table, file, rowGroup, columns));
        Iterator<Batch> batches = Iterators.transform(
                Iterators.concat(rowGroups.iterator()), rows -> FileRows.selectRows(rows, selectedRows));
        Iterator<Batch> nonemptyBatches = Iterators.filter(batches, rows -> rows.rowCount() > 0);
        try {
            threads.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            // Only a file with a day is known to have no NULL time.
            InputShape shape = new InputShape(file.sortRange(), file.day() == null, input.isRemoval());
            pool.runJob(() -> aggregateRows(shape, columns, nonemptyBatches::forEachRemaining, targets));
        } finally {
            threads.release();
        }
    }

    private InputShape aggregateRows(
            InputShape input, List<Integer> columns, Consumer<Consumer<Batch>> batchSource, List<Target> targets) {
        long maxTargetBytes = pool.getBufferBytes() / AGGREGATIONS_PER_BUFFER / targets.size();
        List<FragmentExecutor> executors = targets.stream()
                .map(target -> createExecutor(target, input, columns, new MemoryBudget(maxTargetBytes)))
                .toList();
        List<Consumer<Batch>> sinks =
                executors.stream().map(FragmentExecutor::createSink).toList();
        batchSource.accept(rows -> sinks.forEach(sink -> sink.accept(rows)));
        for (int index = 0; index < targets.size(); index++) {
            executors.get(index).finish(Runnable::run).forEach(targets.get(index)::addCells);
        }
        return input;
    }

    private static FragmentExecutor createExecutor(
            Target target, InputShape input, List<Integer> columns, MemoryBudget budget) {
        CellLayout layout = target.cells.getLayout();
        UnaryOperator<Expression> remap = expression -> Expressions.remapColumns(expression, columns::indexOf);
        List<Expression> keys = new ArrayList<>(Plans.rewriteAll(layout.listKeys(input.isRemoval()), remap));
        Expression time = keys.getFirst();
        keys.set(
                0,
                new Expression.Call(
                        "date_bin",
                        List.of(
                                new Expression.Constant(new Value(
                                        DataType.INTERVAL, new Interval(0, 0, target.cells.getBucketMicros()))),
                                time,
                                new Expression.Constant(new Value(time.type(), 0L))),
                        time.type()));
        IntegerRange range = input.timeRange();
        TimeRanges times = target.times.intersect(TimeRanges.of(range.min(), LongMath.saturatedAdd(range.max(), 1)));
        return new FragmentExecutor(
                !input.mayHaveNullTimes() && times.encloses(range.min(), range.max())
                        ? List.of()
                        : List.of(new Stage.Filter(
                                SummaryTimes.createPredicate(time, times),
                                IntStream.range(0, columns.size()).boxed().toList())),
                new FragmentOutput.PartialAggregate(keys, Plans.rewriteCalls(layout.listAggregates(), remap), null),
                CONTEXT,
                budget,
                target::addCells);
    }
}
