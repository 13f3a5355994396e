package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RequestRegistration;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.simulation.environment.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random operations from several clients, and one reader per shard that copies the log before it is trimmed. */
final class Workload {
    private static final int CLIENT_COUNT = 3;
    private static final Duration MAX_OPERATION_GAP = Duration.ofMillis(30);

    private final Scheduler scheduler;
    private final int shardCount;
    private final History history;
    private final List<LogClient> clients;
    private final List<AppendRequest> idempotentRequests = new ArrayList<>();
    private final long[] observedEnds;
    private final long[] copiedEnds;
    private final List<Consumer<LogClient>> operations = List.of(
            client -> sendAppend(client, createRequest()),
            client -> sendAppend(client, createRequest()),
            this::appendConditionally,
            this::appendIdempotently,
            this::retryIdempotentAppend,
            this::registerRequest,
            this::runCutRound,
            this::runCutRound,
            this::readRandomRange,
            this::runRareOperation);
    private long nextWriteId;
    private long catalogVersion;
    private long completedBarrierVersion;
    private int pendingCount;
    private boolean isStopped;

    Workload(LogCluster cluster, History history) {
        scheduler = cluster.scheduler;
        shardCount = cluster.shardCount;
        this.history = history;
        clients = Stream.generate(cluster::startClient).limit(CLIENT_COUNT).toList();
        observedEnds = new long[shardCount];
        copiedEnds = new long[shardCount];
    }

    void start() {
        IntStream.range(0, shardCount).forEach(this::copyLog);
        runNextOperation();
    }

    void stop() {
        isStopped = true;
    }

    boolean isIdle() {
        return pendingCount == 0;
    }

    /** Checks progress: on each shard a new append commits, and every earlier entry can be read, twice. */
    void verifyProgress(List<ShardRecord> records) {
        LogClient client = clients.getFirst();
        for (ShardRecord record : records) {
            int shard = record.shard();
            AppendRequest request = AppendRequest.of(shard, 1, catalogVersion, createPayload(), 1);
            assertThat(scheduler.getResult(sendAppend(client, request))).isInstanceOf(AppendResult.Committed.class);
            assertThat(scheduler.runUntil(() -> copiedEnds[shard] >= observedEnds[shard], Duration.ofMinutes(1)))
                    .as("the reader of shard %d reaches position %d", shard, observedEnds[shard])
                    .isTrue();
            for (long position = record.trimPosition(); position < observedEnds[shard]; ) {
                position = scheduler
                        .getResult(sendRead(client, shard, position, null))
                        .nextPosition();
            }
        }
    }

    private void runNextOperation() {
        if (!isStopped) {
            scheduler.drawElement(operations).accept(scheduler.drawElement(clients));
            scheduler.schedule(scheduler.drawDelay(MAX_OPERATION_GAP), this::runNextOperation);
        }
    }

    private <T> CompletableFuture<T> track(CompletableFuture<T> call, Consumer<T> onSuccess) {
        pendingCount++;
        return call.whenComplete((result, failure) -> {
            pendingCount--;
            if (failure == null) {
                onSuccess.accept(result);
            }
        });
    }

    private byte[] createPayload() {
        return ByteBuffer.allocate(Long.BYTES + scheduler.random.nextInt(200))
                .putLong(nextWriteId++)
                .array();
    }

    private AppendRequest createRequest() {
        Random random = scheduler.random;
        long version = scheduler.drawChance(0.1) ? Math.max(0, catalogVersion - 1) : catalogVersion;
        return AppendRequest.of(
                        random.nextInt(shardCount), random.nextInt(2), version, createPayload(), random.nextInt(99))
                .withKeyHashes(new long[] {random.nextInt(4)});
    }

    private CompletableFuture<AppendResult> sendAppend(LogClient client, AppendRequest request) {
        return track(client.append(request), result -> {
            history.appends.add(new History.Append(History.getWriteId(request.payload()), request, result));
            if (result instanceof AppendResult.Committed committed) {
                observeEnd(request.shard(), committed.position() + 1);
            }
        });
    }

    private void observeEnd(int shard, long end) {
        observedEnds[shard] = Math.max(observedEnds[shard], end);
    }

    private void appendConditionally(LogClient client) {
        AppendRequest request = createRequest();
        long sincePosition = Math.max(0, observedEnds[request.shard()] - scheduler.random.nextInt(8));
        sendAppend(client, request.withUnchangedSincePosition(sincePosition));
    }

    private void appendIdempotently(LogClient client) {
        AppendRequest request = createRequest().withIdempotentPart(new IdempotentPart("key-" + nextWriteId, 0));
        idempotentRequests.add(request);
        sendAppend(client, request);
    }

    private void retryIdempotentAppend(LogClient client) {
        if (!idempotentRequests.isEmpty()) {
            AppendRequest request = scheduler.drawChance(0.5)
                    ? idempotentRequests.getLast()
                    : scheduler.drawElement(idempotentRequests);
            // A current catalog version leaves deduplication as the only defense.
            sendAppend(
                    client,
                    AppendRequest.of(request.shard(), request.tableId(), catalogVersion, request.payload(), 1)
                            .withKeyHashes(request.keyHashes())
                            .withIdempotentPart(request.idempotentPart()));
        }
    }

    private void registerRequest(LogClient client) {
        String key = "request-" + scheduler.random.nextInt(100);
        track(
                client.registerRequest(key, new RequestRegistration(createPayload(), new byte[] {1})),
                result -> history.registrations.add(new History.Registration(key, result)));
    }

    private void runCutRound(LogClient client) {
        List<Long> minPositions = Arrays.stream(observedEnds).boxed().toList();
        long minBarrierVersion = completedBarrierVersion;
        track(client.runCutRound(), result -> {
            history.rounds.add(new History.Round(minPositions, minBarrierVersion, result));
            IntStream.range(0, shardCount)
                    .forEach(shard -> observeEnd(shard, result.positions().get(shard)));
        });
    }

    private void readRandomRange(LogClient client) {
        int shard = scheduler.random.nextInt(shardCount);
        long position = Math.max(0, observedEnds[shard] - scheduler.random.nextInt(100));
        sendRead(client, shard, position, scheduler.drawChance(0.5) ? Long.valueOf(1) : null);
    }

    private CompletableFuture<ReadResult> sendRead(LogClient client, int shard, long position, Long tableId) {
        ReadRequest request = new ReadRequest(shard, position, tableId, 2000, Duration.ofMillis(300));
        return track(client.read(request), result -> history.reads.add(new History.Read(request, result)));
    }

    private void runRareOperation(LogClient client) {
        if (scheduler.drawChance(0.02)) {
            long version = ++catalogVersion;
            track(
                    client.writeBarrier(version),
                    _ -> completedBarrierVersion = Math.max(completedBarrierVersion, version));
        } else if (scheduler.drawChance(0.1)) {
            int shard = scheduler.random.nextInt(shardCount);
            track(client.trim(shard, Math.max(0, copiedEnds[shard] - scheduler.random.nextInt(80))), _ -> {});
        }
    }

    private void copyLog(int shard) {
        ReadRequest request = new ReadRequest(shard, copiedEnds[shard], null, 2000, Duration.ofSeconds(1));
        clients.getLast().read(request).whenComplete((result, failure) -> {
            if (failure == null) {
                result.entries().forEach(entry -> history.logs.get(shard).put(entry.position(), entry));
                copiedEnds[shard] = result.nextPosition();
                observeEnd(shard, result.nextPosition());
            }
            // A reader that lags sees what recovery left, not just what the leader had in memory.
            scheduler.schedule(scheduler.drawDelay(Duration.ofMillis(300)), () -> copyLog(shard));
        });
    }
}
