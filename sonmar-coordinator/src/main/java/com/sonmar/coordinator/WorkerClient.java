package com.sonmar.coordinator;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.protocol.WorkerAssignment;
import com.sonmar.coordinator.protocol.WorkerProtocol;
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
import com.sonmar.union.TilingCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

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

    WorkerClient(RpcClient rpc, Membership membership, Settings settings) {
        this.rpc = rpc;
        workerTimeout = settings.get(CoordinatorSettings.WORKER_TIMEOUT);
        retryTimeout = settings.get(CoordinatorSettings.RETRY_TIMEOUT);
        memoryLimitBytes = settings.get(ExecutionSettings.QUERY_MEMORY_LIMIT);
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

    /** Asks the owner of a shard about a range of its tail. */
    <R> R callShardOwner(RpcMethod<CountRequest, R> method, TableEntry table, LogRange range) {
        for (Attempt attempt = Attempt.FIRST; ; ) {
            Member worker = directory.getAssignment().findShardOwner(range.shard(), directory::isAvailable);
            try {
                return call(worker, method, new CountRequest(table, range), attempt);
            } catch (SonmarException e) {
                attempt = prepareRetry(worker, attempt, e);
            }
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

        /** Publishes a worker's output only once it is complete, so that a retry cannot count a row twice. */
        private void runOnWorker(Member worker, List<Split> splits, Attempt attempt) {
            long scanId = ThreadLocalRandom.current().nextLong();
            List<Batch> batches = new ArrayList<>();
            try {
                ScanPage page =
                        call(worker, WorkerProtocol.START, new ScanRequest(scanId, table, fragment, splits), attempt);
                for (addBatches(page, batches); page.receipts() == null; addBatches(page, batches)) {
                    page = call(worker, WorkerProtocol.POLL, scanId, attempt);
                }
                tiling.addReceipts(page.receipts());
                outputs.addAll(batches);
            } catch (SonmarException e) {
                rpc.call(worker.rpcAddress(), WorkerProtocol.CANCEL, scanId, workerTimeout);
                batches.forEach(batch -> receivedBytes.addAndGet(-batch.getSizeInBytes()));
                dispatch(splits, prepareRetry(worker, attempt, e));
            }
        }

        private void addBatches(ScanPage page, List<Batch> batches) {
            for (Batch batch : page.batches()) {
                batches.add(batch);
                if (receivedBytes.addAndGet(batch.getSizeInBytes()) > memoryLimitBytes) {
                    throw SqlState.OUT_OF_MEMORY.toException(
                            "the scan of table %s returned more than %s (%d bytes)",
                            table.definition().name(), ExecutionSettings.QUERY_MEMORY_LIMIT.key(), memoryLimitBytes);
                }
            }
        }
    }
}
