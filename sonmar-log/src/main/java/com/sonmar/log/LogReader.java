package com.sonmar.log;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The reading part of a {@link LogClient}. */
public interface LogReader {
    int getShardCount();

    /**
     * Returns committed ends that include every commit acknowledged, and every round completed, before this call.
     * Callers that wait share the next round; none joins a round in flight.
     */
    CompletableFuture<CutRound> runCutRound();

    /** Reads committed data entries. It fails with SQLSTATE 72000 if {@code fromPosition} has been trimmed. */
    CompletableFuture<ReadResult> read(ReadRequest request);

    /**
     * Is like {@link #read}, for a process that follows the ends of several shards. It asks as few nodes as possible.
     *
     * @param readerIndex selects those nodes; consecutive values spread the processes evenly over them
     */
    default CompletableFuture<PollResult> pollShard(ReadRequest request, int readerIndex) {
        return read(request).thenApply(result -> new PollResult(result, List.of()));
    }

    /** Returns the latest cut that has arrived with this reader's polls, without a remote call. It is committed, but need not be fresh. */
    default Optional<List<Long>> findPolledCut() {
        return Optional.empty();
    }

    /**
     * Returns a position from {@code start} to the committed {@code end}, after which that range of {@code shard} has no entry of the table.
     * It uses only the entries that this reader has already received.
     */
    default long findTableEnd(long tableId, int shard, long start, long end) {
        return end;
    }

    /** Completes once this reader has received {@code shard} up to the committed {@code position}, or does not poll it. */
    default CompletableFuture<Boolean> watchPosition(int shard, long position) {
        return CompletableFuture.completedFuture(true);
    }

    /**
     * Completes with true once this reader has received an entry of the table at or after its shard's position in {@code starts}. A reader
     * that polls no shard never does, so the caller completes the result at a timeout.
     */
    default CompletableFuture<Boolean> watchTable(long tableId, List<Long> starts) {
        return new CompletableFuture<>();
    }
}
