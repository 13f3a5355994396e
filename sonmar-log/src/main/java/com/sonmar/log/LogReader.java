package com.sonmar.log;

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
}
