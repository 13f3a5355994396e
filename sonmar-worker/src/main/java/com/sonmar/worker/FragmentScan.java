package com.sonmar.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.coordinator.protocol.WorkerProtocol.ScanPurpose;
import com.sonmar.coordinator.protocol.WorkerProtocol.ScanRequest;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReader;
import com.sonmar.union.SplitReceipt;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs one fragment over its splits, on all cores. */
final class FragmentScan {
    /** More than the cores, because a run first waits for the object store. */
    private static final int MAX_THREAD_COUNT = 64;
    /** Starting a thread costs about as much as scanning a tail chunk. */
    private static final int TAIL_RUNS_PER_TASK = 8;

    private final ScanRequest request;
    private final SplitReader reader;
    private final ScanScheduler.Account account;
    private final ScanAdmission.Ticket ticket;
    private final FragmentExecutor executor;
    private final Queue<SplitReceipt> receipts = new ConcurrentLinkedQueue<>();

    private FragmentScan(ScanRequest request, ScanResources resources, MemoryBudget budget) {
        Fragment fragment = request.fragment();
        this.request = request;
        reader = resources.reader();
        account = resources.scheduler().new Account();
        ticket = resources.admission().new Ticket();
        executor = new FragmentExecutor(fragment.stages(), fragment.output(), fragment.context(), budget);
    }

    static ScanResult runScan(ScanRequest request, ScanResources resources) {
        MemoryBudget budget = resources.memory().createBudget();
        try {
            FragmentScan scan = new FragmentScan(request, resources, budget);
            return ScanResult.of(scan.scanSplits().onClose(budget::close), List.copyOf(scan.receipts));
        } catch (RuntimeException | Error e) {
            budget.close();
            throw e;
        }
    }

    /** Reads the newest rows first, so that a LIMIT by time can skip the rest. */
    private BatchStream scanSplits() {
        try (ticket;
                TaskGroup tasks = new TaskGroup(MAX_THREAD_COUNT)) {
            request.splits().stream()
                    .sorted(Comparator.comparingLong(this::getMaxTime).reversed())
                    .forEach(split -> tasks.submit(() -> scanSplit(split, tasks)));
            tasks.awaitCompletion();
            return executor.finish(account::runStep);
        }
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
        if (request.purpose() == ScanPurpose.QUERY) {
            ticket.awaitAdmission(account.getUsedNanos());
        }
        List<Runnable> steps = runs.reversed().stream()
                .filter(run -> run.getMaxTime() >= executor.getMinRequiredTime())
                .map(run -> run.fetchRows(
                        request.fragment().columns(), batch -> executor.borrowSink(sink -> sink.accept(batch))))
                .toList();
        if (!steps.isEmpty()) {
            account.runStep(() -> steps.forEach(Runnable::run));
        }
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
