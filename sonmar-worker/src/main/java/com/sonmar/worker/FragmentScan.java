package com.sonmar.worker;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.dispatch.WorkerProtocol.ScanPurpose;
import com.sonmar.dispatch.WorkerProtocol.ScanRequest;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReader;
import com.sonmar.union.SplitReceipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Runs one fragment over its splits, on all cores. */
final class FragmentScan {
    /** More than the cores, because a run first waits for the object store. */
    private static final int MAX_THREAD_COUNT = ScanScheduler.limitByHeap(64);

    private static final int MIN_THREAD_COUNT = 2;
    /** A scan for many cubes is limited by the cores, and several of them run at once. */
    private static final int MAX_FILL_CHUNK_COUNT = 192;

    /** One column of a row group, as fetched and as converted. */
    private static final long COLUMN_CHUNK_BYTES = 512 << 10;

    private static final double MAX_READ_AHEAD_FRACTION = 0.2;

    /** Handing a step to another thread costs about as much as scanning a tenth of this many rows. */
    private static final int TAIL_ROWS_PER_STEP = 1 << 18;

    /** Opening a chunk costs about as much as scanning this many rows. */
    private static final int MIN_ROWS_PER_RUN = 1 << 10;

    /** Each round of a scan for the latest rows reads this many times as much as the one before. */
    private static final int ROUND_GROWTH_FACTOR = 4;

    private record SplitRun(Split split, RowRun run) {}

    private final ScanRequest request;
    private final SplitReader reader;
    private final ScanScheduler.Account account;
    private final ScanAdmission.Ticket ticket;
    private final FragmentExecutor executor;
    private final MemoryBudget budget;
    private final ReadCounter counter;
    private final Queue<SplitReceipt> receipts = new ConcurrentLinkedQueue<>();

    private FragmentScan(ScanRequest request, SplitReader reader, TaskRun run, ReadCounter counter) {
        this.counter = counter;
        this.request = request;
        this.reader = reader;
        account = run.account();
        ticket = run.ticket();
        executor = run.executor();
        budget = run.budget();
    }

    static ScanResult runScan(ScanRequest request, ScanResources resources, LongConsumer spillListener) {
        ReadCounter counter = new ReadCounter();
        ScanResult result = TaskRun.runTask(
                request.fragment(),
                request.partitioning(),
                resources,
                spillListener,
                run -> new FragmentScan(request, resources.reader(), run, counter).scanSplits());
        return result.withReadCounts(counter.getCounts());
    }

    /** Reads the newest rows first, so that a LIMIT by time can skip the rest. */
    private List<SplitReceipt> scanSplits() {
        try (MemoryBudget.Reservation readAhead = budget.createReservation();
                TaskGroup tasks = new TaskGroup(reserveThreads(readAhead))) {
            Deque<Split> splits = request.splits().stream()
                    .sorted(Comparator.comparingLong(FragmentScan::getMaxTime).reversed())
                    .collect(Collectors.toCollection(ArrayDeque::new));
            if (isOrderedByTime()) {
                scanLatestRuns(splits, tasks);
            }
            splits.forEach(split -> tasks.submit(() -> scanSplit(split, tasks)));
            tasks.awaitCompletion();
            return List.copyOf(receipts);
        }
    }

    /** Each thread holds a row group while it waits for a core, so concurrent scans read less far ahead. */
    private int reserveThreads(MemoryBudget.Reservation readAhead) {
        int columnCount = request.fragment().columns().size();
        long scannedBytes =
                Split.estimateArchiveBytes(request.splits(), request.table().definition(), columnCount);
        int threadCount = request.purpose() == ScanPurpose.CACHE_FILL
                ? Math.clamp(MAX_FILL_CHUNK_COUNT / Math.max(1, columnCount), 1, MAX_THREAD_COUNT)
                : MAX_THREAD_COUNT;
        while (threadCount > MIN_THREAD_COUNT
                && !readAhead.tryResize(
                        Math.min(scannedBytes, COLUMN_CHUNK_BYTES * columnCount * threadCount),
                        MAX_READ_AHEAD_FRACTION)) {
            threadCount = Math.max(MIN_THREAD_COUNT, threadCount * 3 / 4);
        }
        return threadCount;
    }

    /**
     * Takes the first of {@code splits}, and reads their newest runs in growing rounds. Reading ahead on all threads would
     * fetch many runs before the first has shown that they are not needed.
     */
    private void scanLatestRuns(Deque<Split> splits, TaskGroup tasks) {
        BlockingQueue<SplitRun> runs = new PriorityBlockingQueue<>(
                MAX_THREAD_COUNT,
                Comparator.comparingLong((SplitRun entry) -> entry.run.getMaxTime())
                        .reversed());
        for (int count = 1; count < MAX_THREAD_COUNT; count *= ROUND_GROWTH_FACTOR) {
            for (int boundedCount = 0; boundedCount < count && !splits.isEmpty(); ) {
                Split split = splits.removeFirst();
                boundedCount += getMaxTime(split) == Long.MAX_VALUE ? 0 : 1;
                tasks.submit(() -> openSplit(split).forEach(run -> runs.add(new SplitRun(split, run))));
            }
            tasks.awaitCompletion();
            submitRuns(runs, count, tasks);
            tasks.awaitCompletion();
        }
        submitRuns(runs, runs.size(), tasks);
    }

    private void submitRuns(BlockingQueue<SplitRun> runs, int count, TaskGroup tasks) {
        List<SplitRun> taken = new ArrayList<>();
        runs.drainTo(taken, count);
        taken.stream()
                .filter(entry -> isRequired(entry.run))
                .collect(Collectors.groupingBy(
                        SplitRun::split, LinkedHashMap::new, Collectors.mapping(SplitRun::run, Collectors.toList())))
                .forEach((split, splitRuns) ->
                        groupRuns(splitRuns).forEach(group -> tasks.submit(() -> scanRuns(split, group))));
    }

    /** Records the split's receipt, and returns its runs. */
    private List<? extends RowRun> openSplit(Split split) {
        if (getMaxTime(split) < executor.getMinRequiredTime()) {
            // No row of the split can enter the result, whichever of them are visible.
            receipts.add(split.getExpectedReceipt());
            return List.of();
        }
        SplitReader.OpenSplit opened =
                reader.open(request.table(), split, request.fragment().bounds());
        receipts.add(opened.receipt());
        return opened.runs();
    }

    private void scanSplit(Split split, TaskGroup tasks) {
        List<? extends RowRun> allRuns = openSplit(split);
        if (request.purpose() == ScanPurpose.SAMPLE) {
            scanRuns(split, allRuns.stream().skip(allRuns.size() / 2).limit(1).toList());
            return;
        }
        List<? extends List<? extends RowRun>> groups = groupRuns(allRuns);
        for (int index = 0; index < groups.size(); index++) {
            List<? extends RowRun> runs = groups.get(index);
            if (index < groups.size() - 1) {
                tasks.submitFirst(() -> scanRuns(split, runs));
            } else {
                scanRuns(split, runs);
            }
        }
    }

    private static List<? extends List<? extends RowRun>> groupRuns(List<? extends RowRun> runs) {
        List<List<RowRun>> groups = new ArrayList<>();
        int rowCount = TAIL_ROWS_PER_STEP;
        for (RowRun run : runs) {
            if (rowCount >= TAIL_ROWS_PER_STEP || run.isRemote()) {
                groups.add(new ArrayList<>());
                rowCount = 0;
            }
            groups.getLast().add(run);
            rowCount += run.isRemote() ? TAIL_ROWS_PER_STEP : Math.max(MIN_ROWS_PER_RUN, run.estimateRowCount());
        }
        return groups;
    }

    private void scanRuns(Split split, List<? extends RowRun> runs) {
        ticket.awaitAdmission(account.getUsedNanos());
        List<? extends RowRun> requiredRuns =
                runs.reversed().stream().filter(this::isRequired).toList();
        if (requiredRuns.isEmpty()) {
            return;
        }
        // A step has either one remote run, or tail chunks, which are decoded one at a time.
        try (MemoryReservation _ =
                requiredRuns.getFirst().reserveMemory(request.fragment().columns())) {
            List<RowRun.FetchedRows> fetched = requiredRuns.stream()
                    .map(run -> run.fetchRows(request.fragment().columns()))
                    .toList();
            account.runStep(() -> executor.borrowSink(sink -> {
                for (int index = 0; index < fetched.size(); index++) {
                    if (isRequired(requiredRuns.get(index))) {
                        scanRows(fetched.get(index), rows -> {
                            counter.addRows(split, rows.rowCount());
                            sink.accept(rows);
                        });
                    }
                }
            }));
        }
    }

    /** The times in a run mostly ascend, so the latest rows would otherwise be sorted again after each batch. */
    private void scanRows(RowRun.FetchedRows rows, Consumer<EncodedBatch> consumer) {
        if (isOrderedByTime()) {
            Deque<EncodedBatch> batches = new ArrayDeque<>();
            rows.scanRows(batches::addFirst);
            batches.forEach(consumer);
        } else {
            rows.scanRows(consumer);
        }
    }

    private boolean isOrderedByTime() {
        return request.fragment().output() instanceof FragmentOutput.TopN topN && topN.orderedByTime();
    }

    private boolean isRequired(RowRun run) {
        return run.getMaxTime() >= executor.getMinRequiredTime();
    }

    /** A file without a day may have a NULL time. */
    private static long getMaxTime(Split split) {
        return split instanceof Split.File(ArchiveFile file, LogRange _)
                        && file.day() != null
                        && !file.sortRange().equals(IntegerRange.EMPTY)
                ? file.sortRange().max()
                : Long.MAX_VALUE;
    }
}
