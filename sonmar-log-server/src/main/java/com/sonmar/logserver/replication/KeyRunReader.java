package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.storage.KeyBlock;
import com.sonmar.logserver.storage.KeyRunIndex;
import com.sonmar.logserver.storage.WriteRecord;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.LogKind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Searches the key runs that one version of a shard's record lists. It needs all their blocks stored. */
public record KeyRunReader(ReplicationContext context, ShardRecord record) {
    /** Returns the runs that reach beyond {@code minPosition}, oldest first. */
    public List<KeyRun> listRuns(long minPosition) {
        return record.keys().ranges().stream()
                .flatMap(range -> getIndex(range).streamRuns(range.endIndex()))
                .filter(run -> run.endPosition() > minPosition)
                .toList();
    }

    /** Returns the runs that may have a fingerprint of {@code id} at or after {@code minPosition}. A new key rarely has any. */
    public List<KeyRun> listCandidateRuns(WriteId.Keyed id, long minPosition) {
        List<KeyRun> runs = new ArrayList<>();
        for (KeyManifest.BlockRange range : record.keys().ranges()) {
            getIndex(range).collectCandidateRuns(id, range.endIndex(), runs);
        }
        runs.removeIf(run -> run.endPosition() <= minPosition);
        return runs.reversed();
    }

    private KeyRunIndex getIndex(KeyManifest.BlockRange range) {
        return context.store().getEpoch(record.shard(), range.epoch()).keyRuns();
    }

    /** Reads one block of each run, until one has {@code id} at or after {@code minPosition}. It completes on the loop. */
    public CompletableFuture<Optional<WriteRecord>> searchRuns(List<KeyRun> runs, WriteId.Keyed id, long minPosition) {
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
