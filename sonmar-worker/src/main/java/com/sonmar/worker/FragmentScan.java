package com.sonmar.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.dispatch.WorkerProtocol.ScanPurpose;
import com.sonmar.dispatch.WorkerProtocol.ScanRequest;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReader;
import com.sonmar.union.SplitReceipt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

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
            request.splits().stream()
                    .sorted(Comparator.comparingLong(this::getMaxTime).reversed())
                    .forEach(split -> tasks.submit(() -> scanSplit(split, tasks)));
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

    private void scanSplit(Split split, TaskGroup tasks) {
        if (getMaxTime(split) < executor.getMinRequiredTime()) {
            // No row of the split can enter the result, whichever of them are visible.
            receipts.add(split.getExpectedReceipt());
            return;
        }
        SplitReader.OpenSplit opened =
                reader.open(request.table(), split, request.fragment().bounds());
        receipts.add(opened.receipt());
        if (request.purpose() == ScanPurpose.SAMPLE) {
            scanRuns(
                    split,
                    opened.runs().stream()
                            .skip(opened.runs().size() / 2)
                            .limit(1)
                            .toList());
            return;
        }
        List<? extends List<? extends RowRun>> groups =
                split instanceof Split.Tail ? groupRuns(opened.runs()) : Lists.partition(opened.runs(), 1);
        for (int index = 0; index < groups.size(); index++) {
            List<? extends RowRun> runs = groups.get(index);
            if (index < groups.size() - 1) {
                tasks.submitFirst(() -> scanRuns(split, runs));
            } else {
                scanRuns(split, runs);
            }
        }
    }

    private static List<List<RowRun>> groupRuns(List<? extends RowRun> runs) {
        List<List<RowRun>> groups = new ArrayList<>();
        int rowCount = TAIL_ROWS_PER_STEP;
        for (RowRun run : runs) {
            if (rowCount >= TAIL_ROWS_PER_STEP) {
                groups.add(new ArrayList<>());
                rowCount = 0;
            }
            groups.getLast().add(run);
            rowCount += Math.max(MIN_ROWS_PER_RUN, run.estimateRowCount());
        }
        return groups;
    }

    private void scanRuns(Split split, List<? extends RowRun> runs) {
        ticket.awaitAdmission(account.getUsedNanos());
        List<? extends RowRun> requiredRuns =
                runs.reversed().stream().filter(this::isRequired).toList();
        List<RowRun.FetchedRows> fetched = requiredRuns.stream()
                .map(run -> run.fetchRows(request.fragment().columns()))
                .toList();
        if (!fetched.isEmpty()) {
            account.runStep(() -> executor.borrowSink(sink -> {
                for (int index = 0; index < fetched.size(); index++) {
                    if (isRequired(requiredRuns.get(index))) {
                        fetched.get(index).scanRows(rows -> {
                            counter.addRows(split, rows.rowCount());
                            sink.accept(rows);
                        });
                    }
                }
            }));
        }
    }

    private boolean isRequired(RowRun run) {
        return run.getMaxTime() >= executor.getMinRequiredTime();
    }

    private long getMaxTime(Split split) {
        if (split instanceof Split.File(ArchiveFile file, LogRange _) && file.day() != null) {
            TableDefinition table = request.table().definition();
            boolean isDate =
                    table.getColumnType(requireNonNull(table.timeColumn())).kind() == TypeKind.DATE;
            return isDate ? file.day() : LongMath.saturatedMultiply(file.day() + 1L, Interval.MICROS_PER_DAY);
        }
        return Long.MAX_VALUE;
    }
}
