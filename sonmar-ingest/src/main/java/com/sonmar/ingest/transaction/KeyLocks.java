package com.sonmar.ingest.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.ingest.mutation.BufferedChanges;
import com.sonmar.log.TableKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Orders one gateway's conditional commits of a key first come, first served, so that they do not keep invalidating
 * each other. Only progress depends on these locks; the commit shard decides conflicts.
 */
final class KeyLocks {
    private static final int STRIPES_PER_TABLE = 4096;

    private final Cache<Stripe, ReentrantLock> locks =
            Caffeine.newBuilder().weakValues().build();

    private record Stripe(long tableId, int index) {}

    /** Runs {@code action} while holding the locks of {@code keys}. A large write takes none, since it would delay all others. */
    <T> T runLocked(List<TableKeys> keys, Supplier<T> action) {
        SortedSet<Stripe> stripes =
                new TreeSet<>(Comparator.comparingLong(Stripe::tableId).thenComparingInt(Stripe::index));
        for (TableKeys tableKeys : keys) {
            long[] hashes = tableKeys.keyHashes();
            if (hashes == null || hashes.length > BufferedChanges.MAX_REREAD_KEY_COUNT) {
                return action.get();
            }
            for (long hash : hashes) {
                stripes.add(new Stripe(tableKeys.tableId(), Math.floorMod(hash, STRIPES_PER_TABLE)));
            }
        }
        List<ReentrantLock> held = new ArrayList<>();
        try {
            for (Stripe stripe : stripes) {
                ReentrantLock lock = locks.get(stripe, _ -> new ReentrantLock(true));
                lock.lockInterruptibly();
                held.add(lock);
            }
            return action.get();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        } finally {
            held.forEach(ReentrantLock::unlock);
        }
    }
}
