package com.sonmar.functions.format;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Reserves the heap of the {@code jsonb} trees that one thread holds, until it is closed; it can then be used again. Small trees
 * reserve nothing, larger ones share a pool, and those that do not fit it take turns. The holder of the turn needs nothing from the
 * pool, so there is no deadlock. Do not block while holding a tree.
 */
public final class JsonbMemory implements AutoCloseable {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 3;

    /** Trees are held only while they are computed on, so about one for each core has this much. */
    private static final long UNRESERVED_BYTES = 256 << 10;

    /** The text, the tree's strings, and a result that is formatted from them. */
    private static final int BYTES_PER_CHARACTER = 4;

    private static final long TIMEOUT_SECONDS = 120;
    private static final AtomicLong FREE_POOL_BYTES =
            new AtomicLong(Runtime.getRuntime().maxMemory() / 16);
    private static final Lock OVERFLOW_LOCK = new ReentrantLock(true);

    private long textBytes;
    private long treeBytes;
    private long poolBytes;
    private boolean holdsLock;

    /** Reserves for a text of {@code length} that is about to be copied, and then parsed. */
    public void expectText(long length) {
        reserveBytes(textBytes + BYTES_PER_CHARACTER * length);
    }

    void addText(long length) {
        textBytes += BYTES_PER_CHARACTER * length;
        reserveBytes(textBytes);
    }

    void addTreeBytes(int addedBytes) {
        treeBytes += addedBytes;
        reserveBytes(textBytes);
    }

    private void reserveBytes(long expectedTextBytes) {
        long totalBytes = expectedTextBytes + treeBytes;
        if (totalBytes <= UNRESERVED_BYTES + poolBytes) {
            return;
        }
        if (Math.max(expectedTextBytes, treeBytes) > MAX_BYTES) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "a parsed jsonb value needs more than %d bytes; compute a smaller value, or give the node more heap",
                    MAX_BYTES);
        }
        if (holdsLock) {
            return;
        }
        long addedBytes = totalBytes - poolBytes;
        if (FREE_POOL_BYTES.getAndUpdate(free -> free >= addedBytes ? free - addedBytes : free) >= addedBytes) {
            poolBytes = totalBytes;
        } else {
            waitForTurn();
        }
    }

    private void waitForTurn() {
        try {
            holdsLock = OVERFLOW_LOCK.tryLock(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        if (!holdsLock) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "other queries' large jsonb values left no room to parse this one within %d s; retry later",
                    TIMEOUT_SECONDS);
        }
        releasePoolBytes();
    }

    private void releasePoolBytes() {
        if (poolBytes > 0) {
            FREE_POOL_BYTES.addAndGet(poolBytes);
            poolBytes = 0;
        }
    }

    @Override
    public void close() {
        textBytes = 0;
        treeBytes = 0;
        releasePoolBytes();
        if (holdsLock) {
            holdsLock = false;
            OVERFLOW_LOCK.unlock();
        }
    }
}
