package com.sonmar.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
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
import com.sonmar.execution.ExecutionSettings;
import com.sonmar.execution.fragment.Fragment;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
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
    private final long memoryLimitBytes;
    private final int cacheWorkerCount;

    WorkerClient(RpcClient rpc, Membership membership, Settings settings) {
        this.rpc = rpc;
        workerTimeout = settings.get(CoordinatorSettings.WORKER_TIMEOUT);
        retryTimeout = settings.get(CoordinatorSettings.RETRY_TIMEOUT);
        memoryLimitBytes = settings.get(ExecutionSettings.QUERY_MEMORY_LIMIT);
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
    List<Batch> scan(TableEntry table, Fragment fragment, List<Split> splits) {
        if (splits.isEmpty()) {
            return List.of();
        }
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
            Scan scan = new Scan(table, fragment, new TilingCheck(splits), tasks);
            scan.dispatch(splits, Attempt.FIRST);
            tasks.awaitCompletion();
            scan.tiling.checkComplete();
            return List.copyOf(scan.outputs);
        }
    }

    /** Returns a fragment's output from a worker's cache, or null if it has to be scanned. */
    @Nullable
    List<Batch> readCache(CacheRequest request) {
        ScanPage result = retryOnWorkers(
                assignment -> assignment.findCacheOwner(request.fragment(), cacheWorkerCount, directory::isAvailable),
                (worker, attempt) -> readPages(
                        worker, WorkerProtocol.READ_CACHE, request, request.scanId(), attempt, new AtomicLong()));
        return List.of(new SplitReceipt.WholeTable(request.positions())).equals(result.receipts())
                ? result.batches()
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

    /** Returns all pages as one. A worker's output is used only once it is complete, so a retry cannot count a row twice. */
    private <Q> ScanPage readPages(
            Member worker,
            RpcMethod<Q, ScanPage> method,
            Q request,
            long scanId,
            Attempt attempt,
            AtomicLong receivedBytes) {
        List<Batch> batches = new ArrayList<>();
        try {
            for (ScanPage page = call(worker, method, request, attempt);
                    ;
                    page = call(worker, WorkerProtocol.POLL, scanId, attempt)) {
                for (Batch batch : page.batches()) {
                    batches.add(batch);
                    if (receivedBytes.addAndGet(batch.getSizeInBytes()) > memoryLimitBytes) {
                        throw SqlState.OUT_OF_MEMORY.toException(
                                "a scan returned more than %s (%d bytes)",
                                ExecutionSettings.QUERY_MEMORY_LIMIT.key(), memoryLimitBytes);
                    }
                }
                if (page.receipts() != null) {
                    return new ScanPage(batches, page.receipts());
                }
            }
        } catch (SonmarException e) {
            rpc.call(worker.rpcAddress(), WorkerProtocol.CANCEL, scanId, workerTimeout);
            batches.forEach(batch -> receivedBytes.addAndGet(-batch.getSizeInBytes()));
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
        private final Queue<Batch> outputs = new ConcurrentLinkedQueue<>();
        private final AtomicLong receivedBytes = new AtomicLong();

        Scan(TableEntry table, Fragment fragment, TilingCheck tiling, TaskGroup tasks) {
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
                ScanPage result = readPages(
                        worker,
                        WorkerProtocol.START,
                        new ScanRequest(scanId, table, fragment, splits),
                        scanId,
                        attempt,
                        receivedBytes);
                tiling.addReceipts(requireNonNull(result.receipts()));
                outputs.addAll(result.batches());
            } catch (SonmarException e) {
                dispatch(splits, prepareRetry(worker, attempt, e));
            }
        }
    }
}
