package com.sonmar.incremental.segment;

import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.union.ChangeLimits;
import com.sonmar.union.ExcessBytes;
import java.util.concurrent.atomic.AtomicLong;

/** Limits one batch of changes. A batch that grows beyond a small part of its limit first reserves all of it. */
final class ChangeBatchMemory implements ChangeLimits, AutoCloseable {
    private static final MemoryAccount ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.CHANGE_BATCHES);

    static final long MAX_BYTES = ACCOUNT.getLimitBytes() / 4;

    /** The reads of steady refreshes are smaller, and so never wait for a large one. */
    private static final long MAX_UNRESERVED_BYTES = MAX_BYTES / 16;

    /** The row's number, and its copies when late rows are set apart. */
    private static final int APPENDED_ROW_BYTES = 16;

    /** Beside the values of the removed version: two copies of the key's digest, positions, and row numbers. */
    private static final int KEYED_CHANGE_BYTES = 112;

    private final StoreSource source;
    private final long maxBytes;
    private final long changeBytes;
    private final AtomicLong excessBytes = new AtomicLong();
    private long byteCount;
    private MemoryReservation reservation = MemoryReservation.NONE;

    ChangeBatchMemory(StoreSource source, int columnCount, long maxBytes) {
        this.source = source;
        this.maxBytes = maxBytes;
        changeBytes = source.getTable().isKeyed()
                ? KEYED_CHANGE_BYTES + (long) ExcessBytes.VALUE_BYTES * columnCount
                : APPENDED_ROW_BYTES;
    }

    /** Throws SQLSTATE 53200 if the heap has no room within the account's timeout. */
    @Override
    public boolean tryAddChanges(int changeCount) {
        long totalBytes = byteCount + changeBytes * changeCount;
        if (byteCount > 0 && totalBytes > maxBytes) {
            return false;
        }
        if (totalBytes > MAX_UNRESERVED_BYTES && byteCount <= MAX_UNRESERVED_BYTES) {
            reservation = ACCOUNT.reserveBytes(Math.max(maxBytes, totalBytes));
        }
        byteCount = totalBytes;
        return true;
    }

    @Override
    public void addExcessBytes(long addedBytes) {
        source.checkExcessBytes(excessBytes.addAndGet(addedBytes));
    }

    @Override
    public void close() {
        reservation.close();
    }
}
