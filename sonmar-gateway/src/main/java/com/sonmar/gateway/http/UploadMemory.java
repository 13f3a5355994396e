package com.sonmar.gateway.http;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;

/** What one upload holds besides its rows, which the pool of writes counts. */
final class UploadMemory implements MemoryReservation {
    /** The buffers of the decompressor and of the body, and the transaction. */
    private static final int READER_BYTES = 96 << 10;

    /** {@link #READER_BYTES} covers a body of this size. */
    private static final int MAX_UNRESERVED_BODY_BYTES = 16 << 10;

    /** Of the limit of HTTP requests. The rest is for queries, health checks and the replies to refused uploads. */
    private static final double UPLOAD_FRACTION = 0.75;

    private static final MemoryAccount REQUESTS = MemoryTree.PROCESS.getAccount(MemoryUse.HTTP_REQUESTS);
    private static final MemoryAccount BODIES = MemoryTree.PROCESS.getAccount(MemoryUse.UPLOAD_BODIES);

    private long reservedBodyBytes;

    /** Throws SQLSTATE 53000 if too many requests are open. */
    UploadMemory() {
        long usedBytes = REQUESTS.getUsedBytes();
        if (usedBytes > UPLOAD_FRACTION * REQUESTS.getLimitBytes()) {
            throw SqlState.INSUFFICIENT_RESOURCES.toException(
                    "the gateway is overloaded: its open HTTP requests hold %d bytes of its heap; retry later",
                    usedBytes);
        }
        REQUESTS.addBytes(READER_BYTES);
    }

    /** Returns whether the upload may keep a body of {@code byteCount} bytes. */
    boolean tryReserveBody(long byteCount) {
        if (byteCount <= MAX_UNRESERVED_BODY_BYTES) {
            return true;
        }
        boolean isReserved = BODIES.tryAddBytes(byteCount);
        reservedBodyBytes += isReserved ? byteCount : 0;
        return isReserved;
    }

    @Override
    public void close() {
        BODIES.addBytes(-reservedBodyBytes);
        REQUESTS.addBytes(-READER_BYTES);
    }
}
