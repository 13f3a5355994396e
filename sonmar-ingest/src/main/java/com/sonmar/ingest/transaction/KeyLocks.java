package com.sonmar.ingest.transaction;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.ingest.mutation.BufferedChanges;
import com.sonmar.log.TableKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Orders one gateway's conditional commits of a key first come, first served, so that they do not keep invalidating each other. Only
 * progress depends on these locks; the commit shard decides conflicts. So a lock expires, and never delays others for a whole slow replay.
 */
final class KeyLocks {
    /** The release of the last request for each key. */
    private final Map<Key, CompletableFuture<Void>> lastReleases = new HashMap<>();

    private record Key(long tableId, long hash) {}

    /** A request for some keys. Closing it releases them. */
    final class Lock implements AutoCloseable {
        private final List<Key> keys;
        private final CompletableFuture<Void> release = new CompletableFuture<>();

        private Lock(List<Key> keys) {
            this.keys = keys;
        }

        @Override
        public void close() {
            release.complete(null);
            dequeueLock(this);
        }
    }

    /**
     * Waits up to {@code waitTimeout} for the earlier requests of {@code keys}. The result delays later ones for at most
     * {@code holdTimeout} from then on. A large write locks nothing, since it would delay all others.
     */
    Lock acquireLock(List<TableKeys> keys, Duration waitTimeout, Duration holdTimeout) {
        Lock lock = new Lock(listKeys(keys));
        try {
            Futures.getResult(enqueueLock(lock).completeOnTimeout(null, waitTimeout.toNanos(), TimeUnit.NANOSECONDS));
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
        var _ = lock.release.completeOnTimeout(null, holdTimeout.toNanos(), TimeUnit.NANOSECONDS);
        return lock;
    }

    private static List<Key> listKeys(List<TableKeys> keys) {
        List<Key> result = new ArrayList<>();
        for (TableKeys tableKeys : keys) {
            long[] hashes = tableKeys.keyHashes();
            if (hashes == null || hashes.length > BufferedChanges.MAX_REREAD_KEY_COUNT) {
                return List.of();
            }
            Arrays.stream(hashes).forEach(hash -> result.add(new Key(tableKeys.tableId(), hash)));
        }
        return result;
    }

    /** Returns the release of all predecessors. Enqueuing all keys at once prevents a deadlock. */
    private synchronized CompletableFuture<Void> enqueueLock(Lock lock) {
        Set<CompletableFuture<Void>> predecessors = new HashSet<>();
        for (Key key : lock.keys) {
            if (lastReleases.put(key, lock.release) instanceof CompletableFuture<Void> predecessor) {
                predecessors.add(predecessor);
            }
        }
        predecessors.remove(lock.release);
        return CompletableFuture.allOf(predecessors.toArray(CompletableFuture<?>[]::new));
    }

    private synchronized void dequeueLock(Lock lock) {
        lock.keys.forEach(key -> lastReleases.remove(key, lock.release));
    }
}
