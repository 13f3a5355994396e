package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.LogState;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableKeys;
import com.sonmar.simulation.environment.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Random operations from several clients, and one reader per shard that copies the log before it is trimmed. */
final class Workload {
    private static final int CLIENT_COUNT = 3;
    private static final int TABLE_COUNT = 2;
    private static final int KEY_HASH_COUNT = 6;
    private static final int REGISTER_COUNT = 8;
    private static final Duration MAX_OPERATION_GAP = Duration.ofMillis(30);

    /** The longest pause of a writer between staging and committing, which exceeds the staging timeout. */
    private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(10);

    private final Scheduler scheduler;
    private final Random random;
    private final int shardCount;
    private final History history;
    private final List<LogClient> clients;
    private final List<String> idempotencyKeys = new ArrayList<>();
    private final Map<String, Long> registerVersions = new HashMap<>();

    /** Those that replies have shown, in ascending order. */
    private final List<List<Long>> cuts = new ArrayList<>();

    private final List<Long> reportedCommitIds = new ArrayList<>();
    private final long[] observedEnds;
    private final long[] copiedEnds;
    private final long[] requestedTrimPositions;
    private final List<Consumer<LogClient>> operations = List.of(
            client -> sendCommit(client, createTransaction()),
            client -> sendCommit(client, createTransaction()),
            this::commitConditionally,
            this::commitWithNewKeys,
            this::commitWithEarlierKey,
            this::commitWithRegister,
            this::runCutRound,
            this::runCutRound,
            this::readRandomRange,
            this::runRareOperation);
    private long lastCommitId;
    private long catalogVersion;
    private long completedBarrierVersion;
    private int pendingCount;
    private boolean isStopped;

    /** A commit before its parts are staged. {@code keys} are those of its first part. */
    private record Transaction(
            long id,
            List<LogPart> parts,
            TableKeys keys,
            CommitRequest.Builder request,
            @Nullable Barrier barrier) {}

    Workload(LogCluster cluster, History history) {
        scheduler = cluster.scheduler;
        random = scheduler.random;
        shardCount = cluster.shardCount;
        this.history = history;
        clients = Stream.generate(cluster::startClient).limit(CLIENT_COUNT).toList();
        observedEnds = new long[shardCount];
        copiedEnds = new long[shardCount];
        requestedTrimPositions = new long[shardCount];
        cuts.add(Collections.nCopies(shardCount, 0L));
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

    /** Also counts the commits whose parts could not be staged. */
    long getCommitCount() {
        return lastCommitId;
    }

    /** Checks progress: a new commit in all shards succeeds, and every untrimmed entry can be read, twice. */
    void verifyProgress() {
        LogClient client = clients.getFirst();
        // A commit is refused until its version has a barrier, which the faults may have prevented.
        if (completedBarrierVersion < catalogVersion) {
            scheduler.getResult(client.writeBarrier(catalogVersion));
        }
        long id = ++lastCommitId;
        List<LogPart> parts = IntStream.range(0, shardCount)
                .mapToObj(shard -> createPart(id, shard, shard, 1))
                .toList();
        Transaction transaction =
                new Transaction(id, parts, TableKeys.ofAllRows(1), CommitRequest.createBuilder(catalogVersion), null);
        assertThat(scheduler.getResult(stageAndCommit(client, transaction, Duration.ZERO)))
                .isInstanceOf(CommitResult.Committed.class);
        scheduler.getResult(readState(client));
        scheduler.runUntil(
                () -> !history.lostReads.isEmpty() || Arrays.equals(copiedEnds, observedEnds), Duration.ofMinutes(1));
        assertThat(history.lostReads)
                .as("reads of untrimmed positions that failed as trimmed")
                .isEmpty();
        assertThat(copiedEnds).as("the ends that the readers reach").isEqualTo(observedEnds);
        for (int shard = 0; shard < shardCount; shard++) {
            long position = scheduler.getResult(client.readTrimPosition(shard));
            assertThat(position).isLessThanOrEqualTo(requestedTrimPositions[shard]);
            while (position < observedEnds[shard]) {
                position = scheduler
                        .getResult(sendRead(client, shard, position, null))
                        .nextPosition();
            }
        }
    }

    private void runNextOperation() {
        if (!isStopped) {
            LogClient client = scheduler.drawElement(clients);
            // A burst shares calls and records.
            for (int count = scheduler.drawChance(0.1) ? 4 : 1; count > 0; count--) {
                scheduler.drawElement(operations).accept(client);
            }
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

    private LogPart createPart(long commitId, int partNumber, int shard, long tableId) {
        byte[] payload = ByteBuffer.allocate(Long.BYTES + 1 + random.nextInt(120))
                .putLong(commitId)
                .put((byte) partNumber)
                .array();
        return new LogPart(shard, tableId, random.nextInt(99), payload);
    }

    private Transaction createTransaction() {
        return createTransaction(scheduler.drawChance(0.1) ? Math.max(0, catalogVersion - 1) : catalogVersion, false);
    }

    /** Each part changes one key, which determines its shard. */
    private Transaction createTransaction(long contentVersion, boolean hasBarrier) {
        long id = ++lastCommitId;
        List<LogPart> parts = new ArrayList<>();
        List<TableKeys> partKeys = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            int keyHash = random.nextInt(KEY_HASH_COUNT);
            parts.add(createPart(id, count, keyHash % shardCount, random.nextInt(TABLE_COUNT)));
            partKeys.add(new TableKeys(parts.getLast().tableId(), new long[] {keyHash}));
        }
        CommitRequest.Builder request = CommitRequest.createBuilder(contentVersion);
        if (scheduler.drawChance(0.95)) {
            partKeys.stream()
                    .collect(Collectors.toMap(TableKeys::tableId, TableKeys::keyHashes, Longs::concat, TreeMap::new))
                    .forEach((tableId, hashes) -> request.addWrittenKeys(new TableKeys(tableId, hashes)));
        }
        return new Transaction(
                id,
                parts,
                partKeys.getFirst(),
                request,
                hasBarrier ? new Barrier(contentVersion + 1, id, new byte[8]) : null);
    }

    private void sendCommit(LogClient client, Transaction transaction) {
        var _ = stageAndCommit(
                client,
                transaction,
                scheduler.drawChance(0.05) ? scheduler.drawDelay(MAX_COMMIT_DELAY) : Duration.ZERO);
    }

    /** The parts are staged in reverse, so that their order differs from that of their staging indexes. */
    private CompletableFuture<CommitResult> stageAndCommit(
            LogClient client, Transaction transaction, Duration commitDelay) {
        List<CompletableFuture<StagedPart>> stagings =
                client.stageParts(transaction.parts().reversed()).reversed();
        CompletableFuture<Void> delay = new CompletableFuture<>();
        CompletableFuture<Void> staging = CompletableFuture.allOf(stagings.toArray(CompletableFuture<?>[]::new));
        staging.thenRun(() -> scheduler.schedule(commitDelay, () -> delay.complete(null)));
        return track(
                staging.thenCompose(_ -> delay).thenCompose(_ -> {
                    CommitRequest built = transaction
                            .request()
                            .addParts(stagings.stream()
                                    .map(CompletableFuture::join)
                                    .toList())
                            .buildRequest();
                    CommitRequest request =
                            transaction.barrier() == null ? built : built.withBarrier(transaction.barrier());
                    return client.commit(request)
                            .whenComplete((result, _) -> observeCommit(
                                    client,
                                    new History.Commit(transaction.id(), transaction.parts(), request, result)));
                }),
                _ -> {});
    }

    private void observeCommit(LogClient client, History.Commit commit) {
        history.commits.add(commit);
        if (commit.result() instanceof CommitResult.Committed(List<Long> positions)) {
            observeCut(positions);
            observeRegisters(commit.request().registers());
        } else if (commit.result() instanceof CommitResult.Duplicate(Map<String, byte[]> outcomesByKey)) {
            outcomesByKey.values().forEach(outcome -> reportedCommitIds.add(History.getCommitId(outcome)));
            runCutRound(client);
        } else if (commit.result() instanceof CommitResult.Refused refused
                && refused.reason() == RefusalReason.STALE_CATALOG
                && commit.request().contentVersion() > completedBarrierVersion) {
            writeBarrier(client, commit.request().contentVersion());
        }
    }

    private void observeCut(List<Long> positions) {
        Arrays.setAll(observedEnds, shard -> Math.max(observedEnds[shard], positions.get(shard)));
        if (!History.isAtLeast(cuts.getLast(), positions)) {
            cuts.add(positions);
        }
    }

    private void observeRegisters(List<LogRegister> registers) {
        registers.forEach(register -> registerVersions.merge(register.name(), register.version(), Math::max));
    }

    private List<Long> drawRecentCut(int maxAge) {
        return cuts.get(Math.max(0, cuts.size() - 1 - random.nextInt(maxAge)));
    }

    private void commitConditionally(LogClient client) {
        Transaction transaction = createTransaction();
        TableKeys keys = scheduler.drawChance(0.2)
                ? TableKeys.ofAllRows(transaction.keys().tableId())
                : transaction.keys();
        transaction
                .request()
                .addCondition(new CommitCondition(keys, drawRecentCut(4)))
                .setReservation(
                        scheduler.drawChance(0.1)
                                ? new KeyReservation(random.nextInt(3), Duration.ofMillis(100))
                                : null);
        sendCommit(client, transaction);
    }

    private void commitWithNewKeys(LogClient client) {
        Transaction transaction = createTransaction();
        addNewKey(transaction);
        if (scheduler.drawChance(0.3)) {
            addNewKey(transaction);
        }
        sendCommit(client, transaction);
    }

    private void addNewKey(Transaction transaction) {
        idempotencyKeys.add("key-" + idempotencyKeys.size());
        transaction.request().addOutcome(idempotencyKeys.getLast(), Longs.toByteArray(transaction.id()));
    }

    private void commitWithEarlierKey(LogClient client) {
        if (!idempotencyKeys.isEmpty()) {
            // A current catalog version leaves deduplication as the only defense.
            Transaction transaction = createTransaction(catalogVersion, false);
            String key = scheduler.drawChance(0.5) ? idempotencyKeys.getLast() : scheduler.drawElement(idempotencyKeys);
            if (scheduler.drawChance(0.3)) {
                addNewKey(transaction);
            }
            transaction.request().addOutcome(key, Longs.toByteArray(transaction.id()));
            sendCommit(client, transaction);
        }
    }

    /** Some registers change so rarely that only checkpoints have them. */
    private void commitWithRegister(LogClient client) {
        Transaction transaction = createTransaction();
        String name = "register-" + Math.min(REGISTER_COUNT, Integer.numberOfTrailingZeros(random.nextInt()));
        long version = registerVersions.getOrDefault(name, 0L) + (scheduler.drawChance(0.1) ? 2 : 1);
        transaction.request().addRegister(new LogRegister(name, version, Longs.toByteArray(transaction.id())));
        sendCommit(client, transaction);
    }

    private void runCutRound(LogClient client) {
        List<Long> minPositions = Longs.asList(observedEnds.clone());
        long minBarrierVersion = completedBarrierVersion;
        List<Long> commitIds = List.copyOf(reportedCommitIds);
        reportedCommitIds.clear();
        track(client.runCutRound(), result -> {
            history.rounds.add(
                    new History.Round(clients.indexOf(client), minPositions, minBarrierVersion, commitIds, result));
            observeCut(result.positions());
        });
    }

    private CompletableFuture<LogState> readState(LogClient client) {
        List<Long> minPositions = Longs.asList(observedEnds.clone());
        return track(client.readState(), state -> {
            history.stateReads.add(new History.StateRead(minPositions, state));
            observeCut(state.cut().positions());
            observeRegisters(state.registers());
        });
    }

    private void readRandomRange(LogClient client) {
        int shard = random.nextInt(shardCount);
        long position = Math.max(0, observedEnds[shard] - random.nextInt(100));
        sendRead(client, shard, position, scheduler.drawChance(0.5) ? Long.valueOf(1) : null);
    }

    private CompletableFuture<ReadResult> sendRead(LogClient client, int shard, long position, Long tableId) {
        ReadRequest request = new ReadRequest(shard, position, tableId, 2000, Duration.ofMillis(300));
        return track(readEntries(client, request), result -> history.reads.add(new History.Read(request, result)));
    }

    private CompletableFuture<ReadResult> readEntries(LogClient client, ReadRequest request) {
        return client.read(request).whenComplete((_, failure) -> {
            if (failure != null
                    && SonmarException.from(failure).getState() == SqlState.SNAPSHOT_TOO_OLD
                    && request.fromPosition() >= requestedTrimPositions[request.shard()]) {
                history.lostReads.add(request);
            }
        });
    }

    private void runRareOperation(LogClient client) {
        if (scheduler.drawChance(0.02)) {
            // Writers learn of the version before its barrier is sent.
            long version = ++catalogVersion;
            scheduler.schedule(scheduler.drawDelay(MAX_OPERATION_GAP), () -> writeBarrier(client, version));
        } else if (scheduler.drawChance(0.02)) {
            sendCommit(client, createTransaction(catalogVersion++, true));
            long version = catalogVersion;
            scheduler.schedule(
                    scheduler.drawDelay(Duration.ofMillis(15)),
                    () -> writeBarrier(scheduler.drawElement(clients), version));
        } else if (scheduler.drawChance(0.1)) {
            trimLog(client);
        } else if (scheduler.drawChance(0.1)) {
            findCut(client);
        } else if (scheduler.drawChance(0.2)) {
            readState(client);
        }
    }

    private void writeBarrier(LogClient client, long version) {
        track(client.writeBarrier(version), barrier -> {
            history.barriers.add(barrier);
            completedBarrierVersion = Longs.max(completedBarrierVersion, version, barrier.version());
        });
    }

    /** The positions are no cut if a reader lags behind it. */
    private void trimLog(LogClient client) {
        List<Long> cut = drawRecentCut(80);
        List<Long> positions = IntStream.range(0, shardCount)
                .mapToObj(shard -> Math.min(cut.get(shard), copiedEnds[shard]))
                .toList();
        Arrays.setAll(requestedTrimPositions, shard -> Math.max(requestedTrimPositions[shard], positions.get(shard)));
        track(client.trim(positions), _ -> {});
    }

    private void findCut(LogClient client) {
        List<Long> positions = drawRecentCut(80).stream()
                .map(position -> Math.max(0, position - random.nextInt(3)))
                .toList();
        track(
                client.findCut(positions),
                cut -> history.cutSearches.add(new History.CutSearch(
                        positions,
                        IntStream.range(0, shardCount)
                                .mapToObj(shard -> Math.max(positions.get(shard), requestedTrimPositions[shard]))
                                .toList(),
                        cut)));
    }

    private void copyLog(int shard) {
        ReadRequest request = new ReadRequest(shard, copiedEnds[shard], null, 4000, Duration.ofSeconds(1));
        readEntries(clients.getLast(), request).whenComplete((result, failure) -> {
            if (failure == null) {
                result.entries().forEach(entry -> history.logs.get(shard).put(entry.position(), entry));
                copiedEnds[shard] = result.nextPosition();
                observedEnds[shard] = Math.max(observedEnds[shard], result.nextPosition());
            }
            // A reader that lags sees what recovery left, not just what the leader had in memory.
            scheduler.schedule(scheduler.drawDelay(Duration.ofMillis(300)), () -> copyLog(shard));
        });
    }
}
