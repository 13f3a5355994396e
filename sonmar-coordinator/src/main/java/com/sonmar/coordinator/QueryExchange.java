package com.sonmar.coordinator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.dispatch.WorkerAssignment;
import com.sonmar.dispatch.WorkerClient;
import com.sonmar.dispatch.WorkerClient.Attempt;
import com.sonmar.dispatch.WorkerClient.ScanOutput;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.dispatch.WorkerProtocol.ExchangeRequest;
import com.sonmar.dispatch.WorkerProtocol.OutputLocation;
import com.sonmar.dispatch.WorkerProtocol.OutputPartitioning;
import com.sonmar.dispatch.WorkerProtocol.ScanPurpose;
import com.sonmar.dispatch.WorkerProtocol.ScanRequest;
import com.sonmar.execution.batch.HashPartitioner;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.fragment.ExchangeFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.WorkerTask;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReceipt;
import com.sonmar.union.TilingCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one query whose outputs workers hold in hash partitions. Each output remembers the splits or partitions
 * from which it was computed. They are immutable at the query's cut, so a lost output is recomputed by itself, and the
 * partitions that have been read already stay valid. Thread-safe.
 */
final class QueryExchange implements AutoCloseable {
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);
    private static final int MAX_RECOVERY_COUNT = 8;
    private static final long MAX_TOTAL_BROADCAST_BYTES = 1L << 30;
    private static final List<Integer> PARTITIONS =
            IntStream.range(0, HashPartitioner.PARTITION_COUNT).boxed().toList();

    private final WorkerClient workers;
    private final MemoryBudget budget;

    /** Spreads the queries over a scan pool that has more workers than an exchange has partitions. */
    private final int rotation = ThreadLocalRandom.current().nextInt(1 << 20);

    private final List<RetainedTask> tasks = new CopyOnWriteArrayList<>();
    private final List<OutputLocation> heldLocations = new ArrayList<>();
    private boolean isClosed;

    /** One worker's output, and the function that computes the same rows again, to be held by workers. */
    private record Output(ScanOutput result, Supplier<List<Output>> recomputation) {}

    @FunctionalInterface
    private interface Request<U> {
        ScanOutput send(Member worker, List<U> units, @Nullable OutputPartitioning partitioning, Attempt attempt);
    }

    QueryExchange(WorkerClient workers, MemoryBudget budget) {
        this.workers = workers;
        this.budget = budget;
    }

    ShuffleResult shuffleScan(TableEntry table, Fragment fragment, List<Split> splits, Partitioning requested) {
        Partitioning partitioning = limitBroadcast(fragment, requested);
        TilingCheck tiling = new TilingCheck(splits);
        List<Output> outputs = produceOutputs(
                splits,
                workers::assignSplits,
                partitioning,
                (worker, part, output, attempt) -> workers.startScan(
                        worker,
                        new ScanRequest(WorkerClient.createScanId(), table, fragment, part, ScanPurpose.QUERY, output),
                        attempt,
                        budget));
        outputs.forEach(output -> tiling.addReceipts(output.result.receipts()));
        tiling.checkComplete();
        return collectOutputs(outputs, partitioning);
    }

    ShuffleResult shuffleExchange(ExchangeFragment fragment, Partitioning requested) {
        Partitioning partitioning = limitBroadcast(fragment, requested);
        return collectOutputs(
                produceOutputs(PARTITIONS, this::assignPartitions, partitioning, createRequest(fragment)),
                partitioning);
    }

    BatchStream runExchange(ExchangeFragment fragment) {
        Request<Integer> request = createRequest(fragment);
        return WorkerClient.concatenateOutputs(workers.runParts(
                        PARTITIONS,
                        this::assignPartitions,
                        (worker, partitions, _, attempt) -> request.send(worker, partitions, null, attempt)))
                .batches();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        heldLocations.forEach(workers::releaseOutput);
        heldLocations.clear();
    }

    private Map<Member, List<Integer>> assignPartitions(WorkerAssignment assignment, List<Integer> partitions) {
        return workers.assignPartitions(assignment, partitions, rotation);
    }

    private <U> List<Output> produceOutputs(
            List<U> units, WorkerClient.Assigner<U> assigner, Partitioning partitioning, Request<U> request) {
        return workers.runParts(units, assigner, (worker, part, partCount, attempt) -> {
            ScanOutput result = request.send(worker, part, new OutputPartitioning(partitioning, partCount), attempt);
            if (result.retained() != null) {
                holdOutput(result.location());
            }
            return new Output(result, () -> {
                List<Output> outputs = produceOutputs(
                        part, assigner, partitioning.withMaxInlineBytes(Partitioning.NEVER_INLINE), request);
                List<SplitReceipt> receipts = outputs.stream()
                        .flatMap(output -> output.result.receipts().stream())
                        .toList();
                checkState(
                        ImmutableMultiset.copyOf(receipts).equals(ImmutableMultiset.copyOf(result.receipts())),
                        "a recomputed output covers other splits than the original");
                return outputs;
            });
        });
    }

    /** Inline rows may become a join's build side, of which the gateway encodes one copy for each scanner. */
    private Partitioning limitBroadcast(WorkerTask task, Partitioning partitioning) {
        long maxBytes = task.output() instanceof FragmentOutput.Rows
                ? MAX_TOTAL_BROADCAST_BYTES / Math.max(1, workers.getScannerCount())
                : Long.MAX_VALUE;
        return partitioning.withMaxInlineBytes(Math.min(partitioning.maxInlineBytes(), maxBytes));
    }

    /** If any worker's output is large, the workers with small ones run again, to hold theirs too. */
    private ShuffleResult collectOutputs(List<Output> outputs, Partitioning partitioning) {
        if (partitioning.maxInlineBytes() != Partitioning.NEVER_INLINE
                && outputs.stream().allMatch(output -> output.result.retained() == null)) {
            return new ShuffleResult.Inline(WorkerClient.concatenateOutputs(
                    outputs.stream().map(Output::result).toList()));
        }
        outputs.forEach(output -> output.result.rows().close());
        List<Output> retained = recomputeOutputs(outputs, output -> output.result.retained() == null);
        Shuffle.Summary summary = retained.stream()
                .map(output -> requireNonNull(output.result.retained()))
                .reduce(Shuffle.Summary::merge)
                .orElse(new Shuffle.Summary(0, 0, null));
        RetainedTask task = new RetainedTask(retained);
        tasks.add(task);
        return new ShuffleResult.Retained(
                new Shuffle(List.of(tasks.indexOf(task)), partitioning.types(), summary),
                WorkerClient.sumReadCounts(retained.stream().map(Output::result).toList()));
    }

    private static List<Output> recomputeOutputs(List<Output> outputs, Predicate<Output> isMissing) {
        Queue<Output> results = new ConcurrentLinkedQueue<>();
        try (TaskGroup group = new TaskGroup(outputs.size())) {
            outputs.forEach(output -> group.submit(
                    () -> results.addAll(isMissing.test(output) ? output.recomputation.get() : List.of(output))));
            group.awaitCompletion();
        }
        return List.copyOf(results);
    }

    /** A failure counts against the requested worker only if every input is still where the request said. */
    private Request<Integer> createRequest(ExchangeFragment fragment) {
        List<Integer> taskIds = fragment.operator().getInputs().stream()
                .flatMap(input -> input.taskIds().stream())
                .toList();
        return (worker, partitions, partitioning, attempt) -> {
            for (int recoveryCount = 0; ; recoveryCount++) {
                ExchangeRequest request = new ExchangeRequest(
                        WorkerClient.createScanId(), fragment, partitions, getLocations(taskIds), partitioning);
                try {
                    return workers.readPages(
                            worker, WorkerProtocol.START_EXCHANGE, request, request.scanId(), attempt, budget);
                } catch (SonmarException e) {
                    if (!WorkerClient.isTransient(e) || recoveryCount == MAX_RECOVERY_COUNT) {
                        throw e;
                    }
                    taskIds.forEach(id -> tasks.get(id).recoverLostOutputs());
                    if (getLocations(taskIds).equals(request.locations())) {
                        throw e;
                    }
                }
            }
        };
    }

    private Map<Integer, List<OutputLocation>> getLocations(List<Integer> taskIds) {
        return Maps.toMap(
                taskIds,
                id -> tasks.get(id).outputs.stream()
                        .map(output -> output.result.location())
                        .toList());
    }

    private synchronized void holdOutput(OutputLocation location) {
        heldLocations.add(location);
        if (isClosed) {
            close();
        } else if (heldLocations.size() == 1) {
            scheduleRenewal();
        }
    }

    private void scheduleRenewal() {
        CompletableFuture.delayedExecutor(
                        RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(this::renewOutputs);
    }

    private synchronized void renewOutputs() {
        if (!isClosed) {
            heldLocations.forEach(workers::renewOutput);
            scheduleRenewal();
        }
    }

    private final class RetainedTask {
        private volatile List<Output> outputs;

        RetainedTask(List<Output> outputs) {
            this.outputs = outputs;
        }

        synchronized void recoverLostOutputs() {
            outputs = recomputeOutputs(
                    outputs, output -> !Futures.getResult(workers.renewOutput(output.result.location())));
        }
    }
}
