package com.sonmar.functions.format;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Reserves the heap of the {@code jsonb} trees that one thread holds, until it is closed; it can then be used again. Small trees
 * reserve nothing, larger ones share a pool, and those that do not fit it take turns. The holder of the turn needs nothing from the
 * pool, so there is no deadlock. Do not block while holding a tree.
 */
public final class JsonbMemory implements AutoCloseable {
    private static final long MAX_BYTES = HeapLimit.PARSED_JSONB.getBytes();

    /** Trees are held only while they are computed on, so about one for each core has this much. */
    private static final long UNRESERVED_BYTES = 256 << 10;

    /** The text, the tree's strings, and a result that is formatted from them. */
    private static final int BYTES_PER_CHARACTER = 4;

    private static final long TIMEOUT_SECONDS = 120;
    private static final MemoryAccount POOL = MemoryTree.PROCESS.getAccount(MemoryUse.JSONB);

    /** Counts the trees of the holder of the turn. */
    private static final MemoryAccount OVERFLOW = MemoryTree.PROCESS.getAccount(MemoryUse.QUERIES);

    private static final Lock OVERFLOW_LOCK = new ReentrantLock(true);

    private long textBytes;
    private long treeBytes;
    private long reservedBytes;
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
        if (totalBytes <= UNRESERVED_BYTES + reservedBytes) {
            return;
        }
        if (Math.max(expectedTextBytes, treeBytes) > MAX_BYTES) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "a parsed jsonb value needs more than %d bytes; compute a smaller value, or give the node more heap",
                    MAX_BYTES);
        }
        if (!holdsLock && !POOL.tryAddBytes(totalBytes - reservedBytes)) {
            waitForTurn();
        }
        if (holdsLock) {
            if (MemoryTree.PROCESS.isExhausted(totalBytes - reservedBytes)) {
                throw SqlState.OUT_OF_MEMORY.toException(
                        "other requests leave no room in this node's heap for a parsed jsonb value of %d bytes; retry later",
                        totalBytes);
            }
            OVERFLOW.addBytes(totalBytes - reservedBytes);
        }
        reservedBytes = totalBytes;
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
        POOL.addBytes(-reservedBytes);
        reservedBytes = 0;
    }

    @Override
    public void close() {
        textBytes = 0;
        treeBytes = 0;
        (holdsLock ? OVERFLOW : POOL).addBytes(-reservedBytes);
        reservedBytes = 0;
        if (holdsLock) {
            holdsLock = false;
            OVERFLOW_LOCK.unlock();
        }
    }
}
