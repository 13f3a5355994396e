package com.sonmar.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.concurrent.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Orders one gateway's conditional writes to a key first come, first served, so that they do not keep invalidating
 * each other. Only progress depends on these locks; the shard's leader decides conflicts.
 */
final class KeyLocks {
    private static final int STRIPES_PER_TABLE = 4096;

    private final Cache<Stripe, ReentrantLock> locks =
            Caffeine.newBuilder().weakValues().build();

    private record Stripe(long tableId, int index) {}

    /** Runs {@code action} while holding the locks of the parts' keys. */
    long runLocked(long tableId, List<Part> parts, LongSupplier action) {
        BitSet stripes = new BitSet();
        for (Part part : parts) {
            for (long keyHash : part.keyHashes()) {
                stripes.set(Math.floorMod(keyHash, STRIPES_PER_TABLE));
            }
        }
        List<ReentrantLock> held = new ArrayList<>();
        try {
            for (int index = stripes.nextSetBit(0); index >= 0; index = stripes.nextSetBit(index + 1)) {
                ReentrantLock lock = locks.get(new Stripe(tableId, index), _ -> new ReentrantLock(true));
                lock.lockInterruptibly();
                held.add(lock);
            }
            return action.getAsLong();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        } finally {
            held.forEach(ReentrantLock::unlock);
        }
    }
}
