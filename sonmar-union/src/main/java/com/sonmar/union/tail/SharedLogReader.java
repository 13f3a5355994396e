package com.sonmar.union.tail;

import com.sonmar.common.memory.HeapLimit;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogReader;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.protocol.Proposal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the tails of all tables from one long poll for each shard. A query then finds the entries before its cut in memory,
 * and the calls to the log do not grow with the tables or the queries. Thread-safe.
 */
public final class SharedLogReader implements LogReader, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedLogReader.class);
    private static final long MAX_RETAINED_BYTES = Math.min(128 << 20, HeapLimit.RETAINED_LOG_ENTRIES.getBytes());
    private static final int ENTRY_OVERHEAD_BYTES = 128;
    private static final Duration POLL_WAIT = Duration.ofSeconds(1);

    /** After this, a reader asks the log itself, whose errors then reach it. */
    private static final Duration ARRIVAL_TIMEOUT = Duration.ofMillis(100);

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final LogReader log;
    private final int maxShardBytes;
    private final ConcurrentMap<Integer, ShardPoller> pollers = new ConcurrentHashMap<>();
    private final ConcurrentMap<Long, List<Watch>> watchesByTable = new ConcurrentHashMap<>();
    private volatile Set<Integer> ownedShards = Set.of();
    private volatile int readerIndex;

    private record Watch(List<Long> starts, CompletableFuture<Boolean> arrival) {}

    private record PolledCut(List<Long> positions, long positionSum) {
        static final PolledCut NONE = new PolledCut(List.of(), -1);
    }

    /** An entry's payload is released by its first read, so that no collection copies it. Another reader asks the log. */
    private static final class RetainedEntry {
        final long position;
        final long tableId;
        final int byteCount;

        @Nullable
        DataEntry unread;

        RetainedEntry(DataEntry entry) {
            position = entry.position();
            tableId = entry.tableId();
            byteCount = ENTRY_OVERHEAD_BYTES + entry.payload().length;
            unread = entry;
        }
    }

    public SharedLogReader(LogReader log) {
        this.log = log;
        maxShardBytes = (int) Math.min(4 << 20, MAX_RETAINED_BYTES / log.getShardCount());
    }

    /** Sets the shards of which this process needs every table's entries. Only those are polled. */
    public void setOwnedShards(Set<Integer> shards) {
        ownedShards = shards;
    }

    /** See {@link LogReader#pollShard}. */
    public void setReaderIndex(int index) {
        readerIndex = index;
    }

    @Override
    public int getShardCount() {
        return log.getShardCount();
    }

    @Override
    public CompletableFuture<CutRound> runCutRound() {
        return log.runCutRound();
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest request) {
        boolean isForCut = !request.maxWait().isZero();
        if (isForCut && ownedShards.contains(request.shard())) {
            pollers.computeIfAbsent(request.shard(), ShardPoller::new).keepPolling();
        }
        ShardPoller poller = pollers.get(request.shard());
        if (poller == null) {
            return log.read(request);
        }
        CompletableFuture<Boolean> arrival = poller.nextArrival;
        if (!isForCut || poller.end != request.fromPosition()) {
            return poller.readEntries(request);
        }
        return arrival.copy()
                .completeOnTimeout(false, ARRIVAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(_ -> poller.readEntries(request));
    }

    /** Cuts are totally ordered, so the latest one has the highest sum. */
    @Override
    public Optional<List<Long>> findPolledCut() {
        PolledCut latest = PolledCut.NONE;
        for (ShardPoller poller : pollers.values()) {
            PolledCut cut = poller.cut;
            latest = cut.positionSum > latest.positionSum ? cut : latest;
        }
        return Optional.of(latest.positions).filter(positions -> !positions.isEmpty());
    }

    @Override
    public long findTableEnd(long tableId, int shard, long start, long end) {
        ShardPoller poller = pollers.get(shard);
        return poller == null || poller.end < end ? end : poller.findTableEnd(tableId, start, end);
    }

    @Override
    public CompletableFuture<Boolean> watchPosition(int shard, long position) {
        if (pollers.get(shard) instanceof ShardPoller poller) {
            CompletableFuture<Boolean> arrival = poller.nextArrival;
            if (poller.end >= 0 && poller.end < position) {
                return arrival.thenCompose(_ -> watchPosition(shard, position));
            }
        }
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Boolean> watchTable(long tableId, List<Long> starts) {
        Watch watch = new Watch(starts, new CompletableFuture<>());
        watchesByTable.merge(
                tableId,
                List.of(watch),
                (watches, added) ->
                        Stream.concat(watches.stream(), added.stream()).toList());
        var _ = watch.arrival.whenComplete((_, _) -> watchesByTable.computeIfPresent(tableId, (_, watches) -> {
            List<Watch> others = watches.stream()
                    .filter(other -> other.arrival != watch.arrival)
                    .toList();
            return others.isEmpty() ? null : others;
        }));
        if (pollers.values().stream().anyMatch(poller -> poller.hasEntry(tableId, starts.get(poller.shard)))) {
            watch.arrival.complete(true);
        }
        return watch.arrival;
    }

    @Override
    public void close() {
        ownedShards = Set.of();
        pollers.values().forEach(ShardPoller::stopPolling);
    }

    private static long countPayloadBytes(ReadResult result) {
        return result.entries().stream()
                .mapToLong(entry -> entry.payload().length)
                .sum();
    }

    /** Its callbacks run on the log client's thread, so the next polls of all shards of one log node leave in one message. */
    private final class ShardPoller {
        private final int shard;
        private final AtomicBoolean isStarted = new AtomicBoolean();
        private final Deque<RetainedEntry> entries = new ArrayDeque<>();
        private long start = Long.MAX_VALUE;
        private volatile long end = -1;
        private long retainedBytes;
        private volatile PolledCut cut = PolledCut.NONE;
        private volatile CompletableFuture<Boolean> nextArrival = new CompletableFuture<>();
        private volatile long lastUseNanos = System.nanoTime();

        ShardPoller(int shard) {
            this.shard = shard;
        }

        void keepPolling() {
            lastUseNanos = System.nanoTime();
            if (!isStarted.get() && isStarted.compareAndSet(false, true)) {
                handleResult(
                        log.runCutRound(), round -> pollShard(round.positions().get(shard)));
            }
        }

        CompletableFuture<ReadResult> readEntries(ReadRequest request) {
            return takeEntries(request).map(CompletableFuture::completedFuture).orElseGet(() -> log.read(request));
        }

        private synchronized Optional<ReadResult> takeEntries(ReadRequest request) {
            long position = request.fromPosition();
            if (position < start
                    || position > end
                    || (position == end && !request.maxWait().isZero())) {
                return Optional.empty();
            }
            Long tableId = request.tableId();
            List<RetainedEntry> found = new ArrayList<>();
            List<DataEntry> unread = new ArrayList<>();
            for (RetainedEntry entry : entries.reversed()) {
                if (entry.position < position) {
                    break;
                }
                if (tableId == null || entry.tableId == tableId) {
                    if (entry.unread == null) {
                        return Optional.empty();
                    }
                    found.add(entry);
                    unread.add(entry.unread);
                }
            }
            found.forEach(entry -> entry.unread = null);
            return Optional.of(new ReadResult(unread.reversed(), end));
        }

        /** The poll has reached {@code rangeEnd}. */
        synchronized long findTableEnd(long tableId, long rangeStart, long rangeEnd) {
            for (RetainedEntry entry : entries.reversed()) {
                if (entry.position < rangeStart) {
                    break;
                }
                if (entry.position < rangeEnd && entry.tableId == tableId) {
                    return entry.position + 1;
                }
            }
            return Math.clamp(start, rangeStart, rangeEnd);
        }

        /** Returns whether a retained entry of the table is at or after {@code position}. */
        synchronized boolean hasEntry(long tableId, long position) {
            return position < end && findTableEnd(tableId, position, end) > Math.max(start, position);
        }

        private void notifyWatches(List<DataEntry> arrived) {
            for (DataEntry entry : arrived) {
                for (Watch watch : watchesByTable.getOrDefault(entry.tableId(), List.of())) {
                    if (entry.position() >= watch.starts.get(shard)) {
                        watch.arrival.complete(true);
                    }
                }
            }
        }

        private void pollShard(long position) {
            if (!ownedShards.contains(shard) || System.nanoTime() - lastUseNanos >= IDLE_TIMEOUT.toNanos()) {
                stopPolling();
                return;
            }
            ReadRequest request = new ReadRequest(shard, position, null, maxShardBytes, POLL_WAIT);
            handleResult(log.pollShard(request, readerIndex), reply -> {
                ReadResult result = reply.read();
                if (countPayloadBytes(result) >= maxShardBytes) {
                    // The poll is behind, as after a large commit. Readers skip other tables' entries until it has
                    // started again.
                    stopPolling();
                    return;
                }
                if (!reply.cutPositions().isEmpty()) {
                    cut = new PolledCut(reply.cutPositions(), Proposal.sumPositions(reply.cutPositions()));
                }
                addEntries(position, result).complete(true);
                notifyWatches(result.entries());
                pollShard(result.nextPosition());
            });
        }

        private <T> void handleResult(CompletableFuture<T> call, Consumer<T> onSuccess) {
            call.thenAccept(onSuccess).whenComplete((_, failure) -> {
                if (failure != null) {
                    LOGGER.debug("Stopped polling shard {}: {}", shard, failure.getMessage());
                    stopPolling();
                }
            });
        }

        private void stopPolling() {
            pollers.remove(shard, this);
            nextArrival.complete(false);
        }

        /** Returns the future that readers of these entries wait for. */
        private synchronized CompletableFuture<Boolean> addEntries(long position, ReadResult result) {
            for (DataEntry entry : result.entries()) {
                entries.addLast(new RetainedEntry(entry));
                retainedBytes += entries.getLast().byteCount;
            }
            start = Math.min(start, position);
            end = result.nextPosition();
            while (retainedBytes > maxShardBytes) {
                RetainedEntry oldest = entries.removeFirst();
                retainedBytes -= oldest.byteCount;
                start = oldest.position + 1;
            }
            CompletableFuture<Boolean> arrival = nextArrival;
            nextArrival = new CompletableFuture<>();
            return arrival;
        }
    }
}
