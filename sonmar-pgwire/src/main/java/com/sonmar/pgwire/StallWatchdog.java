package com.sonmar.pgwire;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Interrupts the thread that created it, which closes the socket that it uses, if others wait for the memory of a message or a result
 * that its client has stopped sending or receiving, or transfers so slowly that they would time out.
 */
public final class StallWatchdog implements AutoCloseable {
    /** With the usual interval, this is half of the time for which a request waits. */
    private static final int MAX_CONTENDED_CHECK_COUNT = 4;

    private final Thread reader = Thread.currentThread();
    private final Thread timer;
    private volatile boolean hasProgress;
    private boolean isClosed;

    StallWatchdog(BooleanSupplier hasWaiters, Duration checkInterval) {
        timer = Thread.startVirtualThread(() -> watchProgress(hasWaiters, checkInterval));
    }

    /** Reads {@code input} up to its end or {@code maxLength}. */
    public byte[] readBytes(InputStream input, int maxLength) throws IOException {
        return new FilterInputStream(input) {
            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                recordProgress();
                return in.read(target, offset, length);
            }
        }.readNBytes(maxLength);
    }

    void recordProgress() {
        hasProgress = true;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        timer.interrupt();
    }

    private void watchProgress(BooleanSupplier hasWaiters, Duration checkInterval) {
        try {
            int contendedCount = 0;
            while (true) {
                hasProgress = false;
                Thread.sleep(checkInterval);
                contendedCount = hasWaiters.getAsBoolean() ? contendedCount + 1 : 0;
                if (contendedCount >= (hasProgress ? MAX_CONTENDED_CHECK_COUNT : 1)) {
                    interruptReader();
                }
            }
        } catch (InterruptedException _) {
            // The transfer has ended.
        }
    }

    private synchronized void interruptReader() {
        if (!isClosed) {
            reader.interrupt();
        }
    }
}
