package com.sonmar.logserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableKeys;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.metadata.Role;
import com.sonmar.node.Node;
import com.sonmar.nodefixture.InProcessCluster;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Offers commits at a fixed rate to three log nodes in this process, on real files and connections. Each has a new idempotency key, two
 * parts, and a condition on four keys with skewed frequencies. Cut rounds and trims run beside them. The system properties are
 * {@code commit.rate}, {@code commit.seconds}, and {@code commit.stages-parts}, without which the parts are only listed.
 */
class CommitBenchmark {
    private static final int RATE = Integer.getInteger("commit.rate", 100_000);
    private static final int SECONDS = Integer.getInteger("commit.seconds", 30);
    private static final boolean STAGES_PARTS = Boolean.getBoolean("commit.stages-parts");
    private static final int WARMUP_SECONDS = 15;
    private static final int CLIENT_COUNT = 4;
    private static final int SHARD_COUNT = 16;
    private static final int PART_COUNT = 2;
    private static final int HASH_COUNT = 4;
    private static final long KEY_COUNT = 1_000_000_000;
    private static final int RETRIED_KEY_INTERVAL = 1000;
    private static final long SECOND_NANOS = 1_000_000_000;

    /** Bounds the heap at a rate that the log does not reach. The wait for a permit counts as latency. */
    private static final int MAX_PENDING_COUNT = 50_000;

    private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);

    private final AtomicLongArray stagingIndexes = new AtomicLongArray(SHARD_COUNT);
    private final LongStream.Builder latencyNanos = LongStream.builder();
    private final LongAdder committedCount = new LongAdder();
    private final LongAdder conflictCount = new LongAdder();
    private final Queue<Object> unexpectedResults = new ConcurrentLinkedQueue<>();
    private final Queue<String> sampledKeys = new ConcurrentLinkedQueue<>();
    private volatile List<Long> latestCut = Collections.nCopies(SHARD_COUNT, 0L);

    @Test
    void measureCommits(@TempDir Path directory) throws InterruptedException {
        try (InProcessCluster cluster =
                InProcessCluster.start(directory, Map.of("log.shards", Integer.toString(SHARD_COUNT)))) {
            List<Node> nodes = IntStream.range(0, 3)
                    .mapToObj(index -> cluster.startNode("log-" + index, Role.LOG, LogNode::start))
                    .toList();
            await().atMost(Duration.ofMinutes(1)).until(() -> nodes.stream().allMatch(Node::isReady));
            List<RemoteLogClient> clients = IntStream.rangeClosed(0, CLIENT_COUNT)
                    .mapToObj(index -> cluster.startClient("client-" + index))
                    .map(context -> RemoteLogClient.start(context.rpcClient(), context.metadata(), context.settings()))
                    .toList();
            runLoad(clients.subList(0, CLIENT_COUNT), clients.getLast());
            verifyResults(clients.getLast());
            clients.forEach(RemoteLogClient::close);
        }
    }

    private void runLoad(List<RemoteLogClient> writers, LogClient reader) throws InterruptedException {
        long startNanos = System.nanoTime() + WARMUP_SECONDS * SECOND_NANOS;
        List<Thread> threads = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> Thread.ofPlatform().start(() -> sendCommits(writers.get(index), index, startNanos)))
                .toList();
        runCutRounds(reader, () -> System.nanoTime() < startNanos);
        Duration startCpuTime = getCpuTime();
        long startLoopNanos = getMaxLoopCpuNanos();
        long[] roundNanos = runCutRounds(reader, () -> threads.stream().anyMatch(Thread::isAlive));
        permits.acquire(MAX_PENDING_COUNT);
        long[] commitNanos = latencyNanos.build().toArray();
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "%.0f commits/s, %.1f%% conflicts, CPU for each %.1f µs, of which the busiest event loop %.1f µs; commit %s; cut round %s%n",
                commitNanos.length / elapsedSeconds,
                100.0 * conflictCount.sum() / (conflictCount.sum() + committedCount.sum()),
                getCpuTime().minus(startCpuTime).toNanos() / 1e3 / commitNanos.length,
                (getMaxLoopCpuNanos() - startLoopNanos) / 1e3 / commitNanos.length,
                formatPercentiles(commitNanos),
                formatPercentiles(roundNanos));
    }

    /** Starts a round each millisecond, and a trim each 10 s. */
    private long[] runCutRounds(LogClient reader, BooleanSupplier isRunning) {
        LongStream.Builder durations = LongStream.builder();
        List<CompletableFuture<Void>> rounds = new ArrayList<>();
        for (long dueNanos = System.nanoTime(); isRunning.getAsBoolean(); dueNanos += SECOND_NANOS / 1000) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            long roundStartNanos = dueNanos;
            rounds.add(reader.runCutRound().thenAccept(round -> {
                latestCut = round.positions();
                synchronized (durations) {
                    durations.add(System.nanoTime() - roundStartNanos);
                }
            }));
            if (rounds.size() % 10_000 == 0) {
                var _ = reader.trim(latestCut);
            }
        }
        rounds.forEach(Futures::getResult);
        return durations.build().toArray();
    }

    /** The commits of the warmup have negative numbers. It stops on time, also if it is behind. */
    private void sendCommits(LogClient client, int clientIndex, long startNanos) {
        for (int number = clientIndex - RATE * WARMUP_SECONDS;
                number < RATE * SECONDS && System.nanoTime() < startNanos + SECONDS * SECOND_NANOS;
                number += CLIENT_COUNT) {
            long dueNanos = startNanos + number * SECOND_NANOS / RATE;
            for (long waitNanos = dueNanos - System.nanoTime();
                    waitNanos > 0;
                    waitNanos = dueNanos - System.nanoTime()) {
                LockSupport.parkNanos(waitNanos);
            }
            permits.acquireUninterruptibly();
            int commitNumber = number;
            var _ = stageParts(client)
                    .thenCompose(parts -> client.commit(createRequest(commitNumber, parts)))
                    .whenComplete((result, failure) -> {
                        long nowNanos = System.nanoTime();
                        if (nowNanos >= startNanos) {
                            synchronized (latencyNanos) {
                                latencyNanos.add(nowNanos - dueNanos);
                            }
                        }
                        recordResult(commitNumber, failure == null ? result : failure);
                        permits.release();
                    });
        }
    }

    private CompletableFuture<List<StagedPart>> stageParts(LogClient client) {
        IntStream shards = ThreadLocalRandom.current().ints(PART_COUNT, 0, SHARD_COUNT);
        if (!STAGES_PARTS) {
            return CompletableFuture.completedFuture(shards.mapToObj(
                            shard -> new StagedPart(shard, 1, stagingIndexes.getAndIncrement(shard) + (1L << 40), 1))
                    .toList());
        }
        List<CompletableFuture<StagedPart>> parts =
                client.stageParts(shards.mapToObj(shard -> new LogPart(shard, 1, 1, new byte[100]))
                        .toList());
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
    }

    private CommitRequest createRequest(int number, List<StagedPart> parts) {
        long[] hashes = new long[HASH_COUNT];
        Arrays.setAll(hashes, _ ->
                (long) (KEY_COUNT * Math.pow(ThreadLocalRandom.current().nextDouble(), 2.5)));
        TableKeys keys = new TableKeys(1, hashes);
        return CommitRequest.createBuilder(0)
                .addParts(parts)
                .addWrittenKeys(keys)
                .addCondition(new CommitCondition(keys, latestCut))
                .addOutcome("key-" + number, new byte[40])
                .buildRequest();
    }

    private void recordResult(int number, Object result) {
        if (result instanceof CommitResult.Committed) {
            committedCount.increment();
            if (number % RETRIED_KEY_INTERVAL == 0) {
                sampledKeys.add("key-" + number);
            }
        } else if (result instanceof CommitResult.Refused refusal && refusal.reason() == RefusalReason.CONFLICT) {
            conflictCount.increment();
        } else {
            unexpectedResults.add(result);
        }
    }

    private void verifyResults(LogClient client) {
        assertThat(unexpectedResults.stream().limit(10)).isEmpty();
        assertThat(Proposal.sumPositions(Futures.getResult(client.runCutRound()).positions()))
                .isEqualTo(PART_COUNT * committedCount.sum());
        assertThat(sampledKeys)
                .isNotEmpty()
                .allSatisfy(key -> assertThat(Futures.getResult(client.commit(CommitRequest.createBuilder(0)
                                .addOutcome(key, new byte[1])
                                .buildRequest())))
                        .isInstanceOf(CommitResult.Duplicate.class));
    }

    /** It omits the tasks that an idle loop runs on the thread that submits them, so it is complete only near saturation. */
    private static long getMaxLoopCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("log-server"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .max()
                .orElseThrow();
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static String formatPercentiles(long[] nanos) {
        Arrays.sort(nanos);
        return "p50 %.2f ms, p99 %.2f ms, max %.0f ms"
                .formatted(
                        nanos[nanos.length / 2] / 1e6,
                        nanos[(int) (nanos.length * 0.99)] / 1e6,
                        nanos[nanos.length - 1] / 1e6);
    }
}
