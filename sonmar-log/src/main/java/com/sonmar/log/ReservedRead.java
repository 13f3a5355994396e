package com.sonmar.log;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read whose reply is counted against the heap if a large entry makes it exceed the requested size. That is known only when it
 * arrives, so a reply that does not fit is discarded, and read again once its size is reserved.
 */
final class ReservedRead implements AutoCloseable {
    private static final MemoryAccount ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.LOG_ENTRIES);

    private final LogReader log;
    private final ReadRequest request;
    private final CompletableFuture<Void> arrival;
    private @Nullable ReadResult result;
    private long resultBytes;
    private @Nullable MemoryReservation reservation;
    private boolean isClosed;

    ReservedRead(LogReader log, ReadRequest request) {
        this.log = log;
        this.request = request;
        arrival = log.read(request).thenAccept(this::acceptResult);
    }

    boolean isDone() {
        return arrival.isDone();
    }

    /** Blocks, and is called at most once. The caller has no other open read. */
    ReadResult getResult() {
        Futures.getResult(arrival);
        if (result != null) {
            return result;
        }
        reservation = ACCOUNT.reserveBytes(resultBytes);
        return Futures.getResult(log.read(request));
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        result = null;
        if (reservation != null) {
            reservation.close();
            reservation = null;
        }
    }

    private synchronized void acceptResult(ReadResult reply) {
        if (isClosed) {
            return;
        }
        resultBytes = reply.entries().stream()
                .mapToLong(entry -> entry.payload().length)
                .sum();
        boolean isOversized = resultBytes > 2L * request.maxBytes();
        reservation = isOversized ? ACCOUNT.tryReserveBytes(resultBytes) : null;
        result = isOversized && reservation == null ? null : reply;
    }
}
