package com.sonmar.pgwire;

import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Bounds the heap of the large messages and HTTP queries that a process reads or serves at once. */
public final class MessageMemory {
    public static final int MAX_UNRESERVED_BYTES = 64 << 10;

    /** The bytes, their copy while the buffer grows, and their text in UTF-16. */
    private static final int HEAP_BYTES_PER_BYTE = 4;

    private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(15);

    private static final MemoryAccount ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.MESSAGES);

    private MessageMemory() {}

    /** Returns a watchdog for the reading of a message that has a reservation. */
    public static StallWatchdog watchMessage() {
        return new StallWatchdog(() -> ACCOUNT.hasWaiters() || PortalMemory.hasWaiters(), STALL_CHECK_INTERVAL);
    }

    /** Returns a watchdog for the sending of a result whose statement keeps its reservations. */
    static StallWatchdog watchResult() {
        MemoryAccount statements = MemoryTree.PROCESS.getAccount(MemoryUse.STATEMENTS);
        return new StallWatchdog(
                () -> ACCOUNT.hasWaiters() || PortalMemory.hasWaiters() || statements.hasWaiters(),
                STALL_CHECK_INTERVAL);
    }

    /** Waits until a message of {@code byteCount} may be read. */
    public static MemoryReservation reserveForMessage(long byteCount, BooleanSupplier isRead) {
        return reserveForMessage(byteCount, false, isRead);
    }

    static MemoryReservation reserveForMessage(long byteCount, boolean mayOvercommit, BooleanSupplier isRead) {
        return byteCount <= MAX_UNRESERVED_BYTES
                ? MemoryReservation.NONE
                : ACCOUNT.reserveBytes(HEAP_BYTES_PER_BYTE * byteCount, mayOvercommit, isRead);
    }
}
