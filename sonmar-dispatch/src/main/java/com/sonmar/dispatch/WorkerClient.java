package com.sonmar.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.dispatch.WorkerProtocol.CountRequest;
import com.sonmar.dispatch.WorkerProtocol.OutputLocation;
import com.sonmar.dispatch.WorkerProtocol.ScanPage;
import com.sonmar.dispatch.WorkerProtocol.ScanRequest;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcException;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReceipt;
import com.sonmar.union.TilingCheck;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a fragment on the workers that own its splits. A failed worker's splits move to others, at the same cut. */
public final class WorkerClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final int MAX_BACKOFF_EXPONENT = 5;
    private static final int MAX_SPLITS_PER_REQUEST = 20_000;
    private static final int MAX_CONCURRENT_REQUESTS = 1024;

    /** A cache's result is held on the heap, so a scan replaces a larger one for which the query's budget has no room. */
    private static final long MAX_SPILLED_CACHE_RESULT_BYTES = 8 << 20;

    private final RpcClient rpc;
    private final WorkerDirectory directory;
    private final Duration workerTimeout;
    private final Duration retryTimeout;

    public WorkerClient(RpcClient rpc, Membership membership, int shardCount, Settings settings) {
        this.rpc = rpc;
        workerTimeout = settings.get(DispatchSettings.WORKER_TIMEOUT);
        retryTimeout = settings.get(DispatchSettings.RETRY_TIMEOUT);

        directory = new WorkerDirectory(
                membership,
                shardCount,
                settings,
                this::probeWorker,
                new WorkerStatuses(
                        worker -> rpc.call(worker.rpcAddress(), WorkerProtocol.GET_STATUS, true, workerTimeout),
                        Ticker.systemTicker()::read));
    }

    private CompletableFuture<Boolean> probeWorker(Member worker) {
        return startCall(worker, WorkerProtocol.RENEW, createScanId(), Attempt.FIRST)
                .handle((_, failure) -> failure == null);
    }

    /** The number of attempts that failed, and when the first of them did. */
    public record Attempt(int failureCount, long firstFailureNanos) {
        static final Attempt FIRST = new Attempt(0, 0);

        long getBackoffFactor() {
            return 1L << Math.min(failureCount, MAX_BACKOFF_EXPONENT);
        }
    }

    /** Returns the outputs of all workers, once their receipts tile {@code splits}. */
    public TracedOutput scan(
            TableEntry table,
            Fragment fragment,
            List<Split> splits,
            WorkerProtocol.ScanPurpose purpose,
            MemoryBudget budget) {
        TilingCheck tiling = new TilingCheck(splits);
        List<ScanOutput> outputs = runParts(
                        splits,
                        this::assignSplits,
                        (worker, part, _, attempt) -> scanWithHedge(
                                worker,
                                part,
                                subset -> new ScanRequest(createScanId(), table, fragment, subset, purpose, null),
                                attempt,
                                budget))
                .stream()
                .flatMap(List::stream)
                .toList();
        outputs.forEach(output -> tiling.addReceipts(output.receipts()));
        tiling.checkComplete();
        return concatenateOutputs(outputs);
    }

    /** Only the first page is hedged. A scan that needs more takes longer than a pause, and would be costly to repeat. */
    private List<ScanOutput> scanWithHedge(
            Member worker,
            List<Split> splits,
            Function<List<Split>, ScanRequest> requestFactory,
            Attempt attempt,
            MemoryBudget budget) {
        ScanRequest request = requestFactory.apply(splits);
        CompletableFuture<ScanPage> firstPage = startCall(worker, WorkerProtocol.START, request, attempt);
        return Hedging.runCall(
                firstPage,
                () -> List.of(readPages(new OutputLocation(worker, request.scanId()), firstPage, attempt, budget)),
                () -> !firstPage.isDone() && directory.isSilent(worker),
                () -> directory
                        .getAssignment()
                        .assignToWarmWorkers(
                                splits,
                                directory.getScanners(),
                                other -> !other.equals(worker) && directory.isAvailable(other))
                        .map(parts -> TaskGroup.mapConcurrently(
                                List.copyOf(parts.entrySet()),
                                MAX_CONCURRENT_REQUESTS,
                                part -> startScan(
                                        part.getKey(), requestFactory.apply(part.getValue()), Attempt.FIRST, budget))));
    }

    /** Groups units by the worker that runs them. */
    @FunctionalInterface
    public interface Assigner<U> {
        Map<Member, List<U>> assignUnits(WorkerAssignment assignment, List<U> units);
    }

    /** Runs one request on one worker. */
    @FunctionalInterface
    public interface PartRunner<U, R> {
        /** @param partCount the number of requests among which the units were first divided */
        R runPart(Member worker, List<U> units, int partCount, Attempt attempt);
    }

    /** Divides {@code units} among their owners, and moves those of a failed worker to others. Each unit is in one result. */
    public <U, R> List<R> runParts(List<U> units, Assigner<U> assigner, PartRunner<U, R> runner) {
        return runParts(units, assigner, runner, Attempt.FIRST);
    }

    <U, R> List<R> runParts(List<U> units, Assigner<U> assigner, PartRunner<U, R> runner, Attempt attempt) {
        if (units.isEmpty()) {
            return List.of();
        }
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
            Dispatcher<U, R> dispatcher = new Dispatcher<>(assigner, runner, tasks);
            dispatcher.dispatch(units, 1, attempt);
            tasks.awaitCompletion();
            return List.copyOf(dispatcher.results);
        }
    }

    public Map<Member, List<Split>> assignSplits(WorkerAssignment assignment, List<Split> splits) {
        return assignment.assignSplits(splits, directory.getScanners(), directory::isAvailable);
    }

    public Map<Member, List<Integer>> assignPartitions(
            WorkerAssignment assignment, List<Integer> partitions, int rotation) {
        List<Member> scanners =
                directory.getScanners().stream().filter(directory::isAvailable).toList();
        return partitions.stream()
                .collect(Collectors.groupingBy(partition ->
                        assignment.findPartitionOwner(rotation + partition, scanners, directory::isAvailable)));
    }

    public ScanOutput startScan(Member worker, ScanRequest request, Attempt attempt, MemoryBudget budget) {
        return readPages(worker, WorkerProtocol.START, request, request.scanId(), attempt, budget);
    }

    /** Completes with whether the worker has replied that it holds the output. */
    public CompletableFuture<Boolean> renewOutput(OutputLocation location) {
        return rpc.call(location.worker().rpcAddress(), WorkerProtocol.RENEW, location.scanId(), workerTimeout)
                .exceptionally(_ -> {
                    directory.recordFailure(location.worker());
                    return false;
                });
    }

    public void releaseOutput(OutputLocation location) {
        rpc.call(location.worker().rpcAddress(), WorkerProtocol.CANCEL, location.scanId(), workerTimeout);
    }

    /** Waits until at least one worker is registered. */
    public WorkerAssignment getAssignment() {
        return directory.getAssignment();
    }

    public int getScannerCount() {
        return directory.getScanners().size();
    }

    public static long createScanId() {
        return ThreadLocalRandom.current().nextLong();
    }

    public static boolean isTransient(SonmarException failure) {
        return failure.getState() == SqlState.SYSTEM_ERROR || failure.getState() == SqlState.ADMIN_SHUTDOWN;
    }

    public static TracedOutput concatenateOutputs(List<ScanOutput> outputs) {
        return new TracedOutput(
                BatchStream.concatenate(outputs.stream()
                        .<Supplier<BatchStream>>map(output -> output.rows()::takeRows)
                        .toList()),
                CacheUse.NOT_APPLICABLE,
                sumReadCounts(outputs));
    }

    public static ReadCounts sumReadCounts(List<ScanOutput> outputs) {
        return outputs.stream().map(ScanOutput::readCounts).reduce(ReadCounts.NONE, ReadCounts::add);
    }

    WorkerDirectory getDirectory() {
        return directory;
    }

    CacheCall startCacheCall(Member worker, CacheRequest request, Attempt attempt) {
        return new CacheCall(worker, request, attempt);
    }

    /** Ignores a failure, because each view repeats its preload with its next checkpoint. */
    void sendPreloads(Member worker, List<CacheRequest.Delta> preloads) {
        var _ = startCall(
                worker, WorkerProtocol.PRELOAD_ROWS, preloads.toArray(CacheRequest.Delta[]::new), Attempt.FIRST);
    }

    /** A request to a worker's cache that has been sent. */
    final class CacheCall {
        private final OutputLocation location;
        private final Attempt attempt;
        private final CompletableFuture<ScanPage> firstPage;

        private CacheCall(Member worker, CacheRequest request, Attempt attempt) {
            this.attempt = attempt;
            location = new OutputLocation(worker, createScanId());
            firstPage = startCall(
                    worker,
                    WorkerProtocol.CALL_CACHE,
                    new WorkerProtocol.CacheMessage(location.scanId(), request),
                    attempt);
        }

        CompletableFuture<?> getFirstReply() {
            return firstPage;
        }

        /** Lets the request end, so that its view stays current, unless it needs further calls. */
        void abandonResult() {
            var _ = firstPage.whenComplete((page, failure) -> {
                if (failure != null || page.receipts() == null) {
                    releaseOutput(location);
                }
            });
        }

        /** Returns whether the first reply has arrived, and has the whole result. */
        boolean isComplete() {
            return firstPage.state() == Future.State.SUCCESS
                    && firstPage.resultNow().receipts() != null;
        }

        /** Returns whether the first reply has a whole result with output, of at most {@code maxBytes}. */
        boolean hasOutputWithin(long maxBytes) {
            return isComplete()
                    && requireNonNull(firstPage.resultNow().cached()).outcome().hasOutput()
                    && firstPage.resultNow().batches().stream()
                                    .mapToLong(Batch::getSizeInBytes)
                                    .sum()
                            <= maxBytes;
        }

        void cancelIfPending() {
            if (!firstPage.isDone()) {
                releaseOutput(location);
            }
        }

        CacheResult awaitResult(MemoryBudget budget) {
            ScanOutput output = readPages(location, firstPage, attempt, budget);
            if (output.rows().getSizeInBytes() > MAX_SPILLED_CACHE_RESULT_BYTES
                    && output.rows().hasSpilled()) {
                output.rows().close();
                return CacheResult.of(CacheOutcome.STATE_TOO_LARGE);
            }
            return new CacheResult(
                    requireNonNull(output.cached()), output.rows().takeRows().readAll());
        }
    }

    /** Returns about how many changes of {@code table} are in {@code ranges}. */
    public long estimateChanges(TableEntry table, List<LogRange> ranges) {
        return callShardOwners(
                        List.of(new CountRequest(table, ranges)),
                        (worker, part, _, attempt) ->
                                call(worker, WorkerProtocol.ESTIMATE_ROWS, part.getFirst(), attempt))
                .stream()
                .reduce(0L, Long::sum);
    }

    public long countChanges(TableEntry table, List<LogRange> ranges) {
        return countBucketChanges(List.of(new CountRequest(table, ranges))).values().stream()
                .flatMapToLong(Arrays::stream)
                .sum();
    }

    /** Returns the number of changes of each bucket, by table ID. */
    public Map<Long, long[]> countBucketChanges(List<CountRequest> requests) {
        Map<Long, long[]> countsByTable = requests.stream()
                .map(request -> request.table().definition())
                .collect(Collectors.toMap(TableDefinition::id, table -> new long[table.bucketCount()]));
        for (Map.Entry<List<CountRequest>, long[][]> reply : callShardOwners(
                requests,
                (worker, part, _, attempt) -> Map.entry(
                        part,
                        call(worker, WorkerProtocol.COUNT_CHANGES, part.toArray(CountRequest[]::new), attempt)))) {
            for (int index = 0; index < reply.getKey().size(); index++) {
                long[] totals = Objects.requireNonNull(countsByTable.get(
                        reply.getKey().get(index).table().definition().id()));
                long[] counts = reply.getValue()[index];
                Arrays.setAll(totals, bucket -> totals[bucket] + counts[bucket]);
            }
        }
        return countsByTable;
    }

    /** Runs {@code runner} once for each owner of a nonempty range, with its share of {@code requests}. */
    private <R> List<R> callShardOwners(List<CountRequest> requests, PartRunner<CountRequest, R> runner) {
        return runParts(
                requests,
                this::assignRanges,
                (worker, part, partCount, attempt) ->
                        callWithHeartbeats(worker, () -> runner.runPart(worker, part, partCount, attempt)));
    }

    private Map<Member, List<CountRequest>> assignRanges(WorkerAssignment assignment, List<CountRequest> requests) {
        Map<Member, List<CountRequest>> requestsByOwner = new HashMap<>();
        for (CountRequest request : requests) {
            request.ranges().stream()
                    .filter(range -> !range.isEmpty())
                    .collect(Collectors.groupingBy(
                            range -> assignment.findShardOwner(range.shard(), directory::isAvailable)))
                    .forEach((owner, ranges) -> requestsByOwner
                            .computeIfAbsent(owner, _ -> new ArrayList<>())
                            .add(new CountRequest(request.table(), ranges)));
        }
        return requestsByOwner;
    }

    /** A worker that is still reading a long tail must not seem dead, or a substitute would read the same tail too. */
    private <R> R callWithHeartbeats(Member worker, Supplier<R> call) {
        try (TaskGroup heartbeats = new TaskGroup(1)) {
            heartbeats.submit(() -> {
                while (true) {
                    Futures.sleep(workerTimeout.dividedBy(3));
                    call(worker, WorkerProtocol.RENEW, createScanId(), Attempt.FIRST);
                }
            });
            return call.get();
        }
    }

    public record ScanOutput(
            OutputLocation location,
            SpillBuffer rows,
            List<SplitReceipt> receipts,
            Shuffle.@Nullable Summary retained,
            CacheResult.@Nullable Summary cached,
            ReadCounts readCounts) {}

    /** Returns all pages as one. A worker's output is used only once it is complete, so a retry cannot count a row twice. */
    public <Q> ScanOutput readPages(
            Member worker,
            RpcMethod<Q, ScanPage> method,
            Q request,
            long scanId,
            Attempt attempt,
            MemoryBudget budget) {
        return readPages(
                new OutputLocation(worker, scanId), startCall(worker, method, request, attempt), attempt, budget);
    }

    private ScanOutput readPages(
            OutputLocation location, Future<ScanPage> firstPage, Attempt attempt, MemoryBudget budget) {
        SpillBuffer rows = new SpillBuffer(budget);
        try {
            for (ScanPage page = awaitReply(location.worker(), firstPage);
                    ;
                    page = call(location.worker(), WorkerProtocol.POLL, location.scanId(), attempt)) {
                budget.reportSpilledBytes(page.spilledBytes());
                page.batches().forEach(rows::addRows);
                if (page.receipts() != null) {
                    return new ScanOutput(
                            location, rows, page.receipts(), page.retained(), page.cached(), page.readCounts());
                }
            }
        } catch (SonmarException e) {
            releaseOutput(location);
            rows.close();
            throw e;
        }
    }

    private <Q, R> R call(Member worker, RpcMethod<Q, R> method, Q request, Attempt attempt) {
        return awaitReply(worker, startCall(worker, method, request, attempt));
    }

    private <Q, R> CompletableFuture<R> startCall(Member worker, RpcMethod<Q, R> method, Q request, Attempt attempt) {
        return rpc.call(worker.rpcAddress(), method, request, workerTimeout.multipliedBy(attempt.getBackoffFactor()));
    }

    private <R> R awaitReply(Member worker, Future<R> call) {
        R reply = Futures.getResult(call);
        directory.recordReply(worker);
        return reply;
    }

    /** Throws {@code failure} unless another attempt may succeed. */
    Attempt prepareRetry(Member worker, Attempt attempt, SonmarException failure) {

        long firstFailureNanos = attempt.failureCount() == 0 ? System.nanoTime() : attempt.firstFailureNanos();
        if (!isTransient(failure)) {
            throw failure;
        }
        // The time in which a later attempt got replies was work, not an outage.
        boolean hasProgressed =
                attempt.failureCount() < MAX_BACKOFF_EXPONENT && directory.hasRepliedSince(worker, firstFailureNanos);
        if (attempt.failureCount() > 0
                && !hasProgressed
                && System.nanoTime() - firstFailureNanos > retryTimeout.toNanos()) {
            throw failure;
        }
        // A substitute must first read the tails from the log, so moving work off a busy worker overloads the others
        // too.
        boolean isOnlySlow = failure instanceof RpcException unanswered
                && unanswered.mayBeDelay()
                && directory.hasRepliedWithin(
                        worker, workerTimeout.multipliedBy(9).dividedBy(10));
        if (!isOnlySlow) {
            directory.recordFailure(worker);
        }
        if (failure instanceof RpcException refusal
                && refusal.getDelivery() == RpcException.Delivery.NOT_DELIVERED
                && refusal.getCause() instanceof ConnectException) {
            directory.recordRefusal(worker);
        }
        if (attempt.failureCount() > 0) {
            Futures.sleep(RETRY_DELAY.multipliedBy(attempt.getBackoffFactor()));
        }
        return new Attempt(attempt.failureCount() + 1, firstFailureNanos);
    }

    private final class Dispatcher<U, R> {
        private final Assigner<U> assigner;
        private final PartRunner<U, R> runner;
        private final TaskGroup tasks;
        private final Queue<R> results = new ConcurrentLinkedQueue<>();

        Dispatcher(Assigner<U> assigner, PartRunner<U, R> runner, TaskGroup tasks) {
            this.assigner = assigner;
            this.runner = runner;
            this.tasks = tasks;
        }

        void dispatch(List<U> units, int minPartCount, Attempt attempt) {
            Map<Member, List<U>> unitsByWorker = assigner.assignUnits(directory.getAssignment(), units);
            int partCount = Math.max(minPartCount, unitsByWorker.size());
            unitsByWorker.forEach((worker, workerUnits) -> {
                for (List<U> part : Lists.partition(workerUnits, MAX_SPLITS_PER_REQUEST)) {
                    tasks.submit(() -> runOnWorker(worker, part, partCount, attempt));
                }
            });
        }

        private void runOnWorker(Member worker, List<U> units, int partCount, Attempt attempt) {
            try {
                results.add(runner.runPart(worker, units, partCount, attempt));
            } catch (SonmarException e) {
                dispatch(units, partCount, prepareRetry(worker, attempt, e));
            }
        }
    }
}
