package com.sonmar.rpc;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The memory of one reply. The transport releases it when the reply has been written to the socket or has failed. */
public interface ReplyReservation {
    /** For replies that are bounded by other means. */
    ReplyReservation UNLIMITED = _ -> CompletableFuture.completedFuture(null);

    /**
     * Ensures that at least {@code byteCount} bytes are reserved. The future is complete at once if they are available,
     * and fails with SQLSTATE 57P03 after a timeout. The handler must not reply or call this again before it completes.
     */
    CompletableFuture<@Nullable Void> reserveBytes(long byteCount);
}
