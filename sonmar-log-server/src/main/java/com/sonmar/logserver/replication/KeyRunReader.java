package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.storage.KeyBlock;
import com.sonmar.logserver.storage.KeyRunIndex.IndexedRun;
import com.sonmar.logserver.storage.WriteRecord;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.LogKind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Searches the key runs that one version of a shard's record lists. It needs all their blocks stored. */
record KeyRunReader(ReplicationContext context, ShardRecord record) {
    /** Returns the runs that match {@code filter}, oldest first. */
    List<KeyRun> listRuns(Predicate<IndexedRun> filter) {
        List<KeyRun> runs = new ArrayList<>();
        for (KeyManifest.BlockRange range : record.keys().ranges()) {
            for (IndexedRun run : context.store()
                    .getEpoch(record.shard(), range.epoch())
                    .keyRuns()
                    .getRuns(range.endIndex())) {
                if (filter.test(run)) {
                    runs.add(run.getRun());
                }
            }
        }
        return runs;
    }

    /**
     * Returns the runs that may hold {@code id} at or after {@code minPosition}, the likeliest first. A new request
     * rarely has any: fingerprints rule out its registration, and {@code minPosition} its parts.
     */
    List<KeyRun> listCandidateRuns(WriteId.Keyed id, boolean isRegistration, long minPosition) {
        if (minPosition >= record.keys().endPosition()) {
            return List.of();
        }
        List<KeyRun> runs = listRuns(
                run -> run.getRun().endPosition() > minPosition && (!isRegistration || run.mayHaveRegistration(id)));
        return isRegistration ? runs.reversed() : runs;
    }

    /** Reads one block of each run, until one has {@code id} at or after {@code minPosition}. It completes on the loop. */
    CompletableFuture<Optional<WriteRecord>> searchRuns(List<KeyRun> runs, WriteId.Keyed id, long minPosition) {
        CompletableFuture<Optional<WriteRecord>> result = new CompletableFuture<>();
        searchNextRun(runs.iterator(), id, minPosition, result);
        return result;
    }

    private void searchNextRun(
            Iterator<KeyRun> runs,
            WriteId.Keyed id,
            long minPosition,
            CompletableFuture<Optional<WriteRecord>> result) {
        if (!runs.hasNext()) {
            result.complete(Optional.empty());
            return;
        }
        KeyRun run = runs.next();
        EntryKey key = new EntryKey(LogKind.KEY_BLOCKS, record.shard(), run.epoch(), run.getBlockIndex(id));
        readBlock(key, entries -> {
            if (entries.isEmpty()) {
                // The client retries until the block is repaired, or is no longer listed.
                result.completeExceptionally(
                        SqlState.CANNOT_CONNECT_NOW.toException("the leader has no intact copy of %s", key));
                return;
            }
            WriteRecord found = KeyBlock.decodeEntry(entries.getFirst()).findRecord(id);
            if (found != null && found.position() >= minPosition) {
                result.complete(Optional.of(found));
            } else {
                context.loop().execute(() -> searchNextRun(runs, id, minPosition, result));
            }
        });
    }

    private void readBlock(EntryKey key, Consumer<List<byte[]>> callback) {
        context.meters().counter("sonmar.log.key.block.reads").increment();
        EpochLog log = context.store().findLog(key);
        if (log == null) {
            callback.accept(List.of());
        } else {
            log.readEntries(key.position(), key.position() + 1, 1, callback);
        }
    }
}
