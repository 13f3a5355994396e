package com.sonmar.coordinator;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.protocol.WorkerAssignment;
import com.sonmar.coordinator.protocol.WorkerProtocol;
import com.sonmar.coordinator.protocol.WorkerProtocol.CacheRequest;
import com.sonmar.coordinator.protocol.WorkerProtocol.CountRequest;
import com.sonmar.coordinator.protocol.WorkerProtocol.ScanPage;
import com.sonmar.coordinator.protocol.WorkerProtocol.ScanRequest;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReceipt;
import com.sonmar.union.TilingCheck;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a fragment on the workers that own its splits. A failed worker's splits move to others, at the same cut. */
final class WorkerClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final int MAX_BACKOFF_EXPONENT = 5;
    private static final int MAX_SPLITS_PER_REQUEST = 20_000;
    private static final int MAX_CONCURRENT_REQUESTS = 1024;

    private final RpcClient rpc;
    private final WorkerDirectory directory;
    private final Duration workerTimeout;
    private final Duration retryTimeout;

    private final int cacheWorkerCount;

    WorkerClient(RpcClient rpc, Membership membership, Settings settings) {
        this.rpc = rpc;
        workerTimeout = settings.get(CoordinatorSettings.WORKER_TIMEOUT);
        retryTimeout = settings.get(CoordinatorSettings.RETRY_TIMEOUT);

        cacheWorkerCount = settings.get(CoordinatorSettings.CACHE_WORKERS);
        directory = new WorkerDirectory(membership, retryTimeout);
    }

    /** The number of attempts that failed, and when the first of them did. */
    private record Attempt(int failureCount, long firstFailureNanos) {
        static final Attempt FIRST = new Attempt(0, 0);

        long getBackoffFactor() {
            return 1L << Math.min(failureCount, MAX_BACKOFF_EXPONENT);
        }
    }

    /** Returns the outputs of all workers, once their receipts tile {@code splits}. */
    BatchStream scan(
            TableEntry table,
            Fragment fragment,
            List<Split> splits,
            WorkerProtocol.ScanPurpose purpose,
            MemoryBudget budget) {
        if (splits.isEmpty()) {
            return BatchStream.of(List.of());
        }
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
            Scan scan = new Scan(table, fragment, purpose, budget, new TilingCheck(splits), tasks);
            scan.dispatch(splits, Attempt.FIRST);
            tasks.awaitCompletion();
            scan.tiling.checkComplete();
            return BatchStream.concatenate(scan.outputs.stream()
                    .<Supplier<BatchStream>>map(rows -> rows::takeRows)
                    .toList());
        }
    }

    /** Returns a fragment's output from a worker's cache, or null if it has to be scanned. */
    @Nullable
    BatchStream readCache(CacheRequest request, MemoryBudget budget) {
        ScanOutput result = retryOnWorkers(
                assignment -> assignment.findCacheOwner(request.fragment(), cacheWorkerCount, directory::isAvailable),
                (worker, attempt) ->
                        readPages(worker, WorkerProtocol.READ_CACHE, request, request.scanId(), attempt, budget));
        return List.of(new SplitReceipt.WholeTable(request.positions())).equals(result.receipts())
                ? result.rows().takeRows()
                : null;
    }

    /** Asks the owner of a shard about a range of its tail. */
    <R> R callShardOwner(RpcMethod<CountRequest, R> method, TableEntry table, LogRange range) {
        return retryOnWorkers(
                assignment -> assignment.findShardOwner(range.shard(), directory::isAvailable),
                (worker, attempt) -> call(worker, method, new CountRequest(table, range), attempt));
    }

    private <R> R retryOnWorkers(
            Function<WorkerAssignment, Member> workerChoice, BiFunction<Member, Attempt, R> operation) {
        for (Attempt attempt = Attempt.FIRST; ; ) {
            Member worker = workerChoice.apply(directory.getAssignment());
            try {
                return operation.apply(worker, attempt);
            } catch (SonmarException e) {
                attempt = prepareRetry(worker, attempt, e);
            }
        }
    }

    private record ScanOutput(SpillBuffer rows, List<SplitReceipt> receipts) {}

    /** Returns all pages as one. A worker's output is used only once it is complete, so a retry cannot count a row twice. */
    private <Q> ScanOutput readPages(
            Member worker,
            RpcMethod<Q, ScanPage> method,
            Q request,
            long scanId,
            Attempt attempt,
            MemoryBudget budget) {
        SpillBuffer rows = new SpillBuffer(budget);
        try {
            for (ScanPage page = call(worker, method, request, attempt);
                    ;
                    page = call(worker, WorkerProtocol.POLL, scanId, attempt)) {
                page.batches().forEach(rows::addRows);
                if (page.receipts() != null) {
                    return new ScanOutput(rows, page.receipts());
                }
            }
        } catch (SonmarException e) {
            rpc.call(worker.rpcAddress(), WorkerProtocol.CANCEL, scanId, workerTimeout);
            rows.close();
            throw e;
        }
    }

    private <Q, R> R call(Member worker, RpcMethod<Q, R> method, Q request, Attempt attempt) {
        return Futures.getResult(
                rpc.call(worker.rpcAddress(), method, request, workerTimeout.multipliedBy(attempt.getBackoffFactor())));
    }

    /** Throws {@code failure} unless another attempt may succeed. */
    private Attempt prepareRetry(Member worker, Attempt attempt, SonmarException failure) {
        boolean isTransient =
                failure.getState() == SqlState.SYSTEM_ERROR || failure.getState() == SqlState.ADMIN_SHUTDOWN;
        long firstFailureNanos = attempt.failureCount() == 0 ? System.nanoTime() : attempt.firstFailureNanos();
        if (!isTransient || System.nanoTime() - firstFailureNanos > retryTimeout.toNanos()) {
            throw failure;
        }
        directory.recordFailure(worker);
        if (attempt.failureCount() > 0) {
            Futures.sleep(RETRY_DELAY.multipliedBy(attempt.getBackoffFactor()));
        }
        return new Attempt(attempt.failureCount() + 1, firstFailureNanos);
    }

    private final class Scan {
        private final TableEntry table;
        private final Fragment fragment;
        private final TilingCheck tiling;
        private final TaskGroup tasks;
        private final WorkerProtocol.ScanPurpose purpose;
        private final MemoryBudget budget;
        private final Queue<SpillBuffer> outputs = new ConcurrentLinkedQueue<>();

        Scan(
                TableEntry table,
                Fragment fragment,
                WorkerProtocol.ScanPurpose purpose,
                MemoryBudget budget,
                TilingCheck tiling,
                TaskGroup tasks) {
            this.purpose = purpose;
            this.budget = budget;
            this.table = table;
            this.fragment = fragment;
            this.tiling = tiling;
            this.tasks = tasks;
        }

        void dispatch(List<Split> splits, Attempt attempt) {
            WorkerAssignment assignment = directory.getAssignment();
            splits.stream()
                    .collect(Collectors.groupingBy(split -> assignment.findWorker(split, directory::isAvailable)))
                    .forEach((worker, workerSplits) -> {
                        for (List<Split> part : Lists.partition(workerSplits, MAX_SPLITS_PER_REQUEST)) {
                            tasks.submit(() -> runOnWorker(worker, part, attempt));
                        }
                    });
        }

        private void runOnWorker(Member worker, List<Split> splits, Attempt attempt) {
            long scanId = ThreadLocalRandom.current().nextLong();
            try {
                ScanOutput result = readPages(
                        worker,
                        WorkerProtocol.START,
                        new ScanRequest(scanId, table, fragment, splits, purpose),
                        scanId,
                        attempt,
                        budget);
                tiling.addReceipts(result.receipts());
                outputs.add(result.rows());
            } catch (SonmarException e) {
                dispatch(splits, prepareRetry(worker, attempt, e));
            }
        }
    }
}
