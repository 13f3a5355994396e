package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Merges concurrent small writes to one table and shard. A write is sent at once unless too many entries are in
 * flight; those that wait share the next entry and its result. There is no timer.
 */
final class AppendCoalescer {
    private static final int MAX_IN_FLIGHT_COUNT = 2;
    private static final long MAX_MERGED_BYTES = 2 << 20;

    private final LogClient log;
    private final Map<Target, WriteQueue> queues = new HashMap<>();

    /** {@code table} is the definition that the rows follow, which may be older than {@code catalogVersion}. */
    private record Target(TableDefinition table, int shard, long catalogVersion) {}

    private record Write(Part.Unencoded part, CompletableFuture<AppendResult> result) {}

    private static final class WriteQueue {
        final Deque<Write> waiting = new ArrayDeque<>();
        int inFlightCount;
    }

    AppendCoalescer(LogClient log) {
        this.log = log;
    }

    /** Appends {@code part} unconditionally. The result's row count may include other writes' rows. */
    CompletableFuture<AppendResult> append(TableDefinition table, long catalogVersion, Part.Unencoded part) {
        Target target = new Target(table, part.shard(), catalogVersion);
        Write write = new Write(part, new CompletableFuture<>());
        synchronized (this) {
            WriteQueue queue = queues.computeIfAbsent(target, _ -> new WriteQueue());
            if (queue.inFlightCount == MAX_IN_FLIGHT_COUNT) {
                queue.waiting.add(write);
                return write.result();
            }
            queue.inFlightCount++;
        }
        sendEntry(table, target, List.of(write));
        return write.result();
    }

    private void sendEntry(TableDefinition table, Target target, List<Write> writes) {
        CompletableFuture.supplyAsync(() -> mergeWrites(table, target, writes), Runnable::run)
                .thenCompose(log::append)
                .exceptionally(failure -> new AppendResult.Unknown(failure.toString()))
                .thenAccept(result -> {
                    List<Write> next = takeWaitingWrites(target);
                    if (!next.isEmpty()) {
                        // This callback runs on the log client's thread, which must not encode.
                        Thread.startVirtualThread(() -> sendEntry(table, target, next));
                    }
                    writes.forEach(write -> write.result().complete(result));
                });
    }

    /** Returns the writes of the entry that replaces a completed one. */
    private synchronized List<Write> takeWaitingWrites(Target target) {
        WriteQueue queue = requireNonNull(queues.get(target));
        List<Write> writes = new ArrayList<>();
        for (long bytes = 0; bytes < MAX_MERGED_BYTES && !queue.waiting.isEmpty(); ) {
            writes.add(queue.waiting.remove());
            bytes += writes.getLast().part().getSizeInBytes();
        }
        if (writes.isEmpty() && --queue.inFlightCount == 0) {
            queues.remove(target);
        }
        return writes;
    }

    private static AppendRequest mergeWrites(TableDefinition table, Target target, List<Write> writes) {
        RowChanges changes = RowChanges.concatenate(
                table.getColumnTypes(),
                writes.stream().map(write -> write.part().changes()).toList());
        long[] keyHashes = Longs.concat(
                writes.stream().map(write -> write.part().keyHashes()).toArray(long[][]::new));
        return AppendRequest.of(
                        target.shard(),
                        table.id(),
                        target.catalogVersion(),
                        changes.encode(table),
                        changes.getRowCount())
                .withKeyHashes(keyHashes);
    }
}
