package com.sonmar.logserver.commit;

import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.replication.KeyRunReader;
import com.sonmar.logserver.replication.Leader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Searches all idempotency keys that a leader knows, uncommitted ones included. */
record OutcomeFinder(Leader leader, RecordWriter writer) {
    /**
     * Passes the known outcomes of {@code keys} to {@code continuation}, with no commit in between. That is at once unless a key block
     * has to be read.
     */
    <T> CompletableFuture<T> findOutcomes(
            List<WriteId.Keyed> keys, Function<List<CommitRecord.KeyOutcome>, T> continuation) {
        return searchKeys(keys, new LinkedHashMap<>(), 0, continuation);
    }

    /** {@code found} has the outcomes in the runs up to {@code searchedEnd}. */
    private <T> CompletableFuture<T> searchKeys(
            List<WriteId.Keyed> keys,
            Map<WriteId.Keyed, CommitRecord.KeyOutcome> found,
            long searchedEnd,
            Function<List<CommitRecord.KeyOutcome>, T> continuation) {
        KeyRunReader reader = leader.getKeyRuns();
        List<CompletableFuture<Void>> searches = new ArrayList<>();
        for (WriteId.Keyed key : keys) {
            if (writer.findRecentOutcome(key) instanceof CommitRecord.KeyOutcome outcome) {
                found.put(key, outcome);
            }
            List<KeyRun> runs = found.containsKey(key) ? List.of() : reader.listCandidateRuns(key, searchedEnd);
            if (!runs.isEmpty()) {
                searches.add(reader.searchRuns(runs, key, 0)
                        .thenAccept(stored -> stored.ifPresent(
                                record -> found.put(key, new CommitRecord.KeyOutcome(key, record.registration())))));
            }
        }
        if (searches.isEmpty()) {
            return CompletableFuture.completedFuture(continuation.apply(List.copyOf(found.values())));
        }
        // During the search, another commit may add a key, which may even move to a newer run.
        long manifestEnd = leader.getRecord().keys().endPosition();
        return CompletableFuture.allOf(searches.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> searchKeys(keys, found, manifestEnd, continuation));
    }
}
