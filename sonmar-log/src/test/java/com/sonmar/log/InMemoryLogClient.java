package com.sonmar.log;

import static com.google.common.base.Preconditions.checkArgument;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log in one process's memory, with no replication, for the tests of other modules. */
public final class InMemoryLogClient implements LogClient {
    private record Slot(@Nullable DataEntry entry, long[] keyHashes) {}

    private static final class Shard {
        final List<Slot> slots = new ArrayList<>();
        final Map<IdempotentPart, AppendResult> resultsByPart = new HashMap<>();
        CompletableFuture<Void> nextAppend = new CompletableFuture<>();
        long barrierVersion;
        long trimPosition;

        void add(Slot slot) {
            slots.add(slot);
            CompletableFuture<Void> appended = nextAppend;
            nextAppend = new CompletableFuture<>();
            appended.complete(null);
        }
    }

    private final List<Shard> shards;
    private final Map<String, RequestRegistration> registrations = new HashMap<>();

    public InMemoryLogClient(int shardCount) {
        shards = Stream.generate(Shard::new).limit(shardCount).toList();
    }

    @Override
    public int getShardCount() {
        return shards.size();
    }

    @Override
    public synchronized CompletableFuture<AppendResult> append(AppendRequest request) {
        return CompletableFuture.completedFuture(append(shards.get(request.shard()), request));
    }

    private static AppendResult append(Shard shard, AppendRequest request) {
        AppendResult original = shard.resultsByPart.get(request.idempotentPart());
        if (original != null) {
            return original;
        }
        if (request.payload().length > MAX_PAYLOAD_BYTES) {
            return new AppendResult.Refused(RefusalReason.TOO_LARGE, "the payload exceeds MAX_PAYLOAD_BYTES");
        }
        if (request.catalogVersion() < shard.barrierVersion) {
            return new AppendResult.Refused(RefusalReason.STALE_CATALOG, "the catalog version is below the barrier");
        }
        if (hasConflict(shard, request)) {
            return new AppendResult.Refused(RefusalReason.CONFLICT, "a key changed after unchangedSincePosition");
        }
        long position = shard.slots.size();
        AppendResult result = new AppendResult.Committed(position, request.rowCount());
        if (request.idempotentPart() != null) {
            shard.resultsByPart.put(request.idempotentPart(), result);
        }
        shard.add(new Slot(
                new DataEntry(
                        position, request.tableId(), request.catalogVersion(), request.rowCount(), request.payload()),
                request.keyHashes()));
        return result;
    }

    private static boolean hasConflict(Shard shard, AppendRequest request) {
        if (request.unchangedSincePosition() == null) {
            return false;
        }
        Set<Long> keyHashes = Arrays.stream(request.keyHashes()).boxed().collect(Collectors.toSet());
        return shard.slots.stream()
                .skip(request.unchangedSincePosition())
                .filter(slot -> slot.entry() != null && slot.entry().tableId() == request.tableId())
                .flatMapToLong(slot -> Arrays.stream(slot.keyHashes()))
                .anyMatch(keyHashes::contains);
    }

    @Override
    public synchronized CompletableFuture<RequestRegistration> registerRequest(
            String idempotencyKey, RequestRegistration registration) {
        return CompletableFuture.completedFuture(registrations.computeIfAbsent(idempotencyKey, _ -> registration));
    }

    @Override
    public synchronized CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey) {
        return CompletableFuture.completedFuture(Optional.ofNullable(registrations.get(idempotencyKey)));
    }

    @Override
    public synchronized CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part) {
        return CompletableFuture.completedFuture(
                shards.get(shard).resultsByPart.get(part) instanceof AppendResult.Committed committed
                        ? OptionalLong.of(committed.rowCount())
                        : OptionalLong.empty());
    }

    @Override
    public synchronized CompletableFuture<CutRound> runCutRound() {
        return CompletableFuture.completedFuture(new CutRound(
                shards.stream().map(shard -> (long) shard.slots.size()).toList(),
                shards.stream().map(shard -> shard.barrierVersion).toList(),
                TableVersions.ofAll(
                        shards.stream().mapToLong(shard -> shard.slots.size()).sum())));
    }

    @Override
    public synchronized CompletableFuture<Void> writeBarrier(long catalogVersion) {
        for (int shard = 0; shard < shards.size(); shard++) {
            writeShardBarrier(shard, catalogVersion);
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Writes the barrier on one shard only, as a writer that crashes halfway does. */
    public synchronized void writeShardBarrier(int shardIndex, long catalogVersion) {
        Shard shard = shards.get(shardIndex);
        if (shard.barrierVersion < catalogVersion) {
            shard.barrierVersion = catalogVersion;
            shard.add(new Slot(null, new long[0]));
        }
    }

    @Override
    public synchronized CompletableFuture<ReadResult> read(ReadRequest request) {
        Shard shard = shards.get(request.shard());
        if (request.fromPosition() < shard.trimPosition) {
            return CompletableFuture.failedFuture(SqlState.SNAPSHOT_TOO_OLD.toException(
                    "position %d is before the trim position %d", request.fromPosition(), shard.trimPosition));
        }
        if (request.fromPosition() >= shard.slots.size() && request.maxWait().isPositive()) {
            ReadRequest immediateRequest = new ReadRequest(
                    request.shard(), request.fromPosition(), request.tableId(), request.maxBytes(), Duration.ZERO);
            return shard.nextAppend
                    .copy()
                    .completeOnTimeout(null, request.maxWait().toNanos(), TimeUnit.NANOSECONDS)
                    .thenComposeAsync(_ -> read(immediateRequest));
        }
        List<DataEntry> entries = new ArrayList<>();
        long position = request.fromPosition();
        long byteCount = 0;
        while (position < shard.slots.size() && (byteCount == 0 || byteCount < request.maxBytes())) {
            DataEntry entry = shard.slots.get((int) position++).entry();
            if (entry != null && (request.tableId() == null || request.tableId() == entry.tableId())) {
                entries.add(entry);
                byteCount += entry.payload().length;
            }
        }
        return CompletableFuture.completedFuture(new ReadResult(entries, position));
    }

    @Override
    public synchronized CompletableFuture<Void> trim(int shardIndex, long position) {
        Shard shard = shards.get(shardIndex);
        checkArgument(position <= shard.slots.size(), "trim position %s is past the committed end", position);
        shard.trimPosition = Math.max(shard.trimPosition, position);
        return CompletableFuture.completedFuture(null);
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
        return CompletableFuture.completedFuture(shards.get(shard).trimPosition);
    }
}
