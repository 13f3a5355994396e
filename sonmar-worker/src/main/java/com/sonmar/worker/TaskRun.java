package com.sonmar.worker;

import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.dispatch.WorkerProtocol.OutputPartitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.exchange.ShuffleBuffer;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.fragment.WorkerTask;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.union.SplitReceipt;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One task on one worker: its share of the cores, its executor, and the destination of its output. */
record TaskRun(
        FragmentExecutor executor, ScanScheduler.Account account, ScanAdmission.Ticket ticket, MemoryBudget budget) {
    /** @param feeder passes the whole input to the executor, and returns its receipts */
    static ScanResult runTask(
            WorkerTask task,
            @Nullable OutputPartitioning output,
            ScanResources resources,
            LongConsumer spillListener,
            Function<TaskRun, List<SplitReceipt>> feeder) {
        Function<MemoryBudget, ScanResult> attempt = budget -> runAttempt(task, output, resources, budget, feeder);
        return resources.isForCache()
                ? resources.memory().createRefreshBudget().closeOnFailure(attempt)
                : resources.memory().runTask(attempt, spillListener);
    }

    private static ScanResult runAttempt(
            WorkerTask task,
            @Nullable OutputPartitioning output,
            ScanResources resources,
            MemoryBudget budget,
            Function<TaskRun, List<SplitReceipt>> feeder) {
        try (ScanAdmission.Ticket ticket = resources.admission().new Ticket()) {
            budget.createReservation().resize(task.countBuildBytes() + task.estimateExpressionBytes());
            ScanScheduler.Account account = resources.scheduler().new Account(resources.isForCache());
            if (output == null) {
                FragmentExecutor executor = new FragmentExecutor(task.stages(), task.output(), task.context(), budget);
                List<SplitReceipt> receipts = feeder.apply(new TaskRun(executor, account, ticket, budget));
                return ScanResult.of(executor.finish(account::runStep).onClose(budget::close), receipts);
            }
            ShuffleBuffer buffer = new ShuffleBuffer(output.partitioning(), output.producerCount(), budget);
            FragmentExecutor executor = new FragmentExecutor(task, output.partitioning(), budget, buffer);
            List<SplitReceipt> receipts = feeder.apply(new TaskRun(executor, account, ticket, budget));
            BatchStream lastRows = executor.finish(account::runStep);
            account.runStep(() -> lastRows.forEach(buffer::addRows));
            Shuffle.Summary summary = buffer.finishPartitions();
            BatchStream inlineRows = buffer.takeInlineRows().onClose(budget::close);
            return summary == null
                    ? ScanResult.of(inlineRows, receipts)
                    : new ScanResult(
                            inlineRows, receipts, new ScanResult.Partitions(buffer, summary), null, ReadCounts.NONE);
        }
    }
}
