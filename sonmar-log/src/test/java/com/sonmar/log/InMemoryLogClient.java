package com.sonmar.log;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log in one process's memory, with no replication, for the tests of other modules. */
public final class InMemoryLogClient implements LogClient {
    private volatile LogSpace space = LogSpace.SUFFICIENT;

    private static final class Shard {
        final List<LogPart> stagedParts = new ArrayList<>();
        final List<DataEntry> entries = new ArrayList<>();
        final Map<IdempotentPart, Long> legacyRowCounts = new HashMap<>();
        long floorIndex;
        long trimPosition;
    }

    private record CommitRecord(CutPositions cut, List<TableKeys> writtenKeys) {}

    private final List<Shard> shards;
    private final List<CommitRecord> records = new ArrayList<>();
    private final Map<String, byte[]> outcomesByKey = new HashMap<>();
    private final Map<String, LogRegister> registers = new TreeMap<>();
    private final Map<String, RequestRegistration> legacyRegistrations = new HashMap<>();
    private Barrier lastBarrier = new Barrier(0, Barrier.NO_COMMIT_ID, new byte[0]);
    private long latestClientMicros;
    private long readEntryCount;
    private CompletableFuture<Void> nextCommit = new CompletableFuture<>();

    public InMemoryLogClient(int shardCount) {
        shards = Stream.generate(Shard::new).limit(shardCount).toList();
        addRecord(List.of());
    }

    @Override
    public void retainPart(StagedPart part) {
        // This log has no staging timeout.

    }

    @Override
    public int getShardCount() {
        return shards.size();
    }

    /** Commits {@code parts} without conditions, and returns the positions after them. */
    public synchronized List<Long> commitParts(long contentVersion, LogPart... parts) {
        CommitResult result = commitNow(CommitRequest.createBuilder(contentVersion)
                .addParts(Stream.of(parts).map(part -> stagePart(part).join()).toList())
                .buildRequest());
        checkArgument(result instanceof CommitResult.Committed, "the commit gave %s", result);
        return getCut().positions();
    }

    @Override
    public synchronized CompletableFuture<StagedPart> stagePart(LogPart part) {
        if (part.payload().length > MAX_PAYLOAD_BYTES) {
            return CompletableFuture.failedFuture(
                    SqlState.PROGRAM_LIMIT_EXCEEDED.toException("the payload exceeds MAX_PAYLOAD_BYTES"));
        }
        List<LogPart> stagedParts = shards.get(part.shard()).stagedParts;
        stagedParts.add(part);
        return completedFuture(new StagedPart(part.shard(), 1, stagedParts.size() - 1, part.tableId()));
    }

    @Override
    public synchronized CompletableFuture<CommitResult> commit(CommitRequest request) {
        return completedFuture(commitNow(request));
    }

    private CommitResult commitNow(CommitRequest request) {
        Map<String, byte[]> knownOutcomes =
                findOutcomes(List.copyOf(request.outcomesByKey().keySet())).join();
        if (!knownOutcomes.isEmpty()) {
            return new CommitResult.Duplicate(knownOutcomes);
        }
        RefusalReason reason = findRefusal(request);
        if (reason != null) {
            return new CommitResult.Refused(reason, "the in-memory log refused the commit: " + reason);
        }
        long version = request.contentVersion();
        if (request.barrier() != null) {
            lastBarrier = request.barrier();
            version = lastBarrier.version();
        }
        List<TableKeys> writtenKeys = new ArrayList<>(request.writtenKeys());
        for (StagedPart staged : request.parts()) {
            Shard shard = shards.get(staged.shard());
            LogPart part = shard.stagedParts.get((int) staged.index());
            shard.entries.add(
                    new DataEntry(shard.entries.size(), part.tableId(), version, part.rowCount(), part.payload()));
            if (writtenKeys.stream().noneMatch(keys -> keys.tableId() == part.tableId())) {
                writtenKeys.add(TableKeys.ofAllRows(part.tableId()));
            }
        }
        outcomesByKey.putAll(request.outcomesByKey());
        request.registers()
                .forEach(register ->
                        registers.compute(register.name(), (_, _) -> register.value() == null ? null : register));
        addRecord(writtenKeys);
        return new CommitResult.Committed(getCut().positions());
    }

    private @Nullable RefusalReason findRefusal(CommitRequest request) {
        if (request.contentVersion() < lastBarrier.version()
                || (request.barrier() != null && request.barrier().version() <= lastBarrier.version())) {
            return RefusalReason.STALE_CATALOG;
        }
        for (LogRegister register : request.registers()) {
            LogRegister stored = registers.get(register.name());
            if (register.version() - 1 != (stored == null ? 0 : stored.version())) {
                return RefusalReason.STALE_REGISTER;
            }
        }
        if (request.parts().stream().anyMatch(part -> part.index() < shards.get(part.shard()).floorIndex)) {
            return RefusalReason.EXPIRED_PARTS;
        }
        return request.conditions().stream().anyMatch(this::hasConflict) ? RefusalReason.CONFLICT : null;
    }

    private boolean hasConflict(CommitCondition condition) {
        long[] readHashes = condition.keys().keyHashes();
        Set<Long> hashes = readHashes == null
                ? Set.of()
                : Arrays.stream(readHashes).boxed().collect(Collectors.toSet());
        return records.reversed().stream()
                .takeWhile(record ->
                        !isAtLeast(condition.sincePositions(), record.cut().positions()))
                .flatMap(record -> record.writtenKeys().stream())
                .filter(written -> written.tableId() == condition.keys().tableId())
                .anyMatch(written -> readHashes == null
                        || written.keyHashes() == null
                        || Arrays.stream(written.keyHashes()).anyMatch(hashes::contains));
    }

    private static boolean isAtLeast(List<Long> positions, List<Long> minPositions) {
        return IntStream.range(0, positions.size()).allMatch(shard -> positions.get(shard) >= minPositions.get(shard));
    }

    private void addRecord(List<TableKeys> writtenKeys) {
        List<Long> positions =
                shards.stream().map(shard -> (long) shard.entries.size()).toList();
        records.add(new CommitRecord(new CutPositions(positions, lastBarrier.version()), writtenKeys));
        CompletableFuture<Void> committed = nextCommit;
        nextCommit = new CompletableFuture<>();
        committed.complete(null);
    }

    private CutPositions getCut() {
        return records.getLast().cut();
    }

    @Override
    public synchronized CompletableFuture<Map<String, byte[]>> findOutcomes(List<String> idempotencyKeys) {
        return completedFuture(idempotencyKeys.stream()
                .distinct()
                .filter(outcomesByKey::containsKey)
                .collect(Collectors.toMap(key -> key, outcomesByKey::get)));
    }

    public synchronized long getReadEntryCount() {
        return readEntryCount;
    }

    public synchronized void setLatestClientMicros(long timeMicros) {
        latestClientMicros = timeMicros;
    }

    @Override
    public synchronized CompletableFuture<CutRound> runCutRound() {
        List<Long> positions = getCut().positions();
        return completedFuture(new CutRound(
                positions, lastBarrier.version(), TableVersions.ofAll(records.size()), latestClientMicros));
    }

    @Override
    public synchronized CompletableFuture<Barrier> writeBarrier(long catalogVersion) {
        if (lastBarrier.version() < catalogVersion) {
            lastBarrier = new Barrier(catalogVersion, Barrier.NO_COMMIT_ID, new byte[0]);
            addRecord(List.of());
        }
        return completedFuture(lastBarrier);
    }

    @Override
    public synchronized CompletableFuture<LogState> readState() {
        return completedFuture(new LogState(getCut(), List.copyOf(registers.values())));
    }

    @Override
    public synchronized CompletableFuture<Optional<LogRegister>> readRegister(String name) {
        return completedFuture(Optional.ofNullable(registers.get(name)));
    }

    @Override
    public synchronized CompletableFuture<CutPositions> findCut(List<Long> minPositions) {
        List<Long> trimPositions =
                shards.stream().map(shard -> shard.trimPosition).toList();
        return completedFuture(records.stream()
                .map(CommitRecord::cut)
                .filter(cut -> isAtLeast(cut.positions(), minPositions) && isAtLeast(cut.positions(), trimPositions))
                .findFirst()
                .orElseThrow());
    }

    @Override
    public synchronized CompletableFuture<ReadResult> read(ReadRequest request) {
        Shard shard = shards.get(request.shard());
        if (request.fromPosition() < shard.trimPosition) {
            return CompletableFuture.failedFuture(SqlState.SNAPSHOT_TOO_OLD.toException(
                    "position %d is before the trim position %d", request.fromPosition(), shard.trimPosition));
        }
        if (request.fromPosition() >= shard.entries.size() && request.maxWait().isPositive()) {
            return awaitEntry(request, System.nanoTime() + request.maxWait().toNanos());
        }
        List<DataEntry> entries = new ArrayList<>();
        long position = request.fromPosition();
        long byteCount = 0;
        while (position < shard.entries.size() && (byteCount == 0 || byteCount < request.maxBytes())) {
            DataEntry entry = shard.entries.get((int) position++);
            if (request.tableId() == null || request.tableId() == entry.tableId()) {
                entries.add(entry);
                readEntryCount++;
                byteCount += entry.payload().length;
            }
        }
        return completedFuture(new ReadResult(entries, position));
    }

    private CompletableFuture<ReadResult> awaitEntry(ReadRequest request, long deadlineNanos) {
        return nextCommit
                .copy()
                .completeOnTimeout(null, request.maxWait().toNanos(), TimeUnit.NANOSECONDS)
                .thenComposeAsync(_ -> read(new ReadRequest(
                        request.shard(),
                        request.fromPosition(),
                        request.tableId(),
                        request.maxBytes(),
                        Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())))));
    }

    public void setSpace(LogSpace newSpace) {
        space = newSpace;
    }

    @Override
    public LogSpace getSpace() {
        return space;
    }

    @Override
    public synchronized CompletableFuture<Void> trim(List<Long> cutPositions) {
        checkArgument(isAtLeast(getCut().positions(), cutPositions), "%s is past the last cut", cutPositions);
        for (int index = 0; index < shards.size(); index++) {
            Shard shard = shards.get(index);
            shard.trimPosition = Math.max(shard.trimPosition, cutPositions.get(index));
        }
        return completedFuture(null);
    }

    /** Makes commits refuse all parts that have been staged so far. */
    public synchronized void expireStagedParts() {
        shards.forEach(shard -> shard.floorIndex = shard.stagedParts.size());
    }

    @Override
    public CompletableFuture<TableListing> listTables(int shard, long fromPosition) {
        return read(new ReadRequest(shard, fromPosition, null, Integer.MAX_VALUE, Duration.ZERO))
                .thenApply(result -> new TableListing(
                        result.entries().stream()
                                .collect(Collectors.toMap(
                                        entry -> Long.hashCode(entry.tableId()),
                                        entry -> entry.position() + 1,
                                        Math::max)),
                        result.nextPosition()));
    }

    @Override
    public synchronized CompletableFuture<Long> readTrimPosition(int shard) {
        return completedFuture(shards.get(shard).trimPosition);
    }

    public synchronized void addLegacyRegistration(String idempotencyKey, RequestRegistration registration) {
        legacyRegistrations.put(idempotencyKey, registration);
    }

    public synchronized void addLegacyPart(int shard, IdempotentPart part, long rowCount) {
        shards.get(shard).legacyRowCounts.put(part.withMinPosition(0), rowCount);
    }

    @Override
    public synchronized boolean mayHaveLegacyKeys() {
        return !legacyRegistrations.isEmpty();
    }

    @Override
    public synchronized CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey) {
        return completedFuture(Optional.ofNullable(legacyRegistrations.get(idempotencyKey)));
    }

    @Override
    public synchronized CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part) {
        Long rowCount = shards.get(shard).legacyRowCounts.get(part.withMinPosition(0));
        return completedFuture(rowCount == null ? OptionalLong.empty() : OptionalLong.of(rowCount));
    }
}
