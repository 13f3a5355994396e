package com.sonmar.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.coordinator.protocol.WorkerProtocol.ScanRequest;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReader;
import com.sonmar.union.SplitReceipt;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Runs one fragment over its splits, on all cores. */
final class FragmentScan {
    /** More than the cores, because a run first waits for the object store. */
    private static final int MAX_THREAD_COUNT = 64;
    /** Starting a thread costs about as much as scanning a tail chunk. */
    private static final int TAIL_RUNS_PER_TASK = 8;

    private final ScanRequest request;
    private final SplitReader reader;
    private final ScanScheduler.Account account;
    private final FragmentExecutor executor;
    private final Queue<Consumer<Batch>> idleSinks = new ConcurrentLinkedQueue<>();
    private final Queue<SplitReceipt> receipts = new ConcurrentLinkedQueue<>();

    FragmentScan(ScanRequest request, SplitReader reader, ScanScheduler scheduler, long memoryLimitBytes) {
        account = scheduler.new Account();
        this.request = request;
        this.reader = reader;
        executor = new FragmentExecutor(request.fragment(), memoryLimitBytes);
    }

    /** Reads the newest rows first, so that a LIMIT by time can skip the rest. */
    ScanResult run() {
        try (TaskGroup tasks = new TaskGroup(MAX_THREAD_COUNT)) {
            request.splits().stream()
                    .sorted(Comparator.comparingLong(this::getMaxTime).reversed())
                    .forEach(split -> tasks.submit(() -> scanSplit(split, tasks)));
            tasks.awaitCompletion();
        }
        return ScanResult.of(executor.finish(), List.copyOf(receipts));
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
        List<? extends List<? extends RowRun>> groups =
                Lists.partition(opened.runs(), split instanceof Split.Tail ? TAIL_RUNS_PER_TASK : 1);
        for (int index = 0; index < groups.size(); index++) {
            List<? extends RowRun> runs = groups.get(index);
            if (index < groups.size() - 1) {
                tasks.submitFirst(() -> scanRuns(runs));
            } else {
                scanRuns(runs);
            }
        }
    }

    private void scanRuns(List<? extends RowRun> runs) {
        List<Runnable> steps = runs.reversed().stream()
                .filter(run -> run.getMaxTime() >= executor.getMinRequiredTime())
                .map(run -> run.fetchRows(request.fragment().columns(), this::processBatch))
                .toList();
        if (!steps.isEmpty()) {
            account.runStep(() -> steps.forEach(Runnable::run));
        }
    }

    /** Borrows a sink only while it computes, so that there are no more sinks than cores. */
    private void processBatch(Batch batch) {
        Consumer<Batch> sink = Objects.requireNonNullElseGet(idleSinks.poll(), executor::createSink);
        sink.accept(batch);
        idleSinks.add(sink);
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
