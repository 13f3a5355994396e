package com.sonmar.pgwire;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Interrupts the thread that created it, which closes the socket that it reads, if its client stops in the middle of a message
 * while other messages wait for the memory.
 */
public final class StallWatchdog implements AutoCloseable {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);

    private final Thread reader = Thread.currentThread();
    private final Thread timer;
    private volatile boolean hasProgress;
    private boolean isClosed;

    StallWatchdog(BooleanSupplier hasWaiters) {
        timer = Thread.startVirtualThread(() -> watchProgress(hasWaiters));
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

    private void watchProgress(BooleanSupplier hasWaiters) {
        try {
            while (true) {
                hasProgress = false;
                Thread.sleep(STALL_TIMEOUT);
                if (!hasProgress && hasWaiters.getAsBoolean()) {
                    interruptReader();
                }
            }
        } catch (InterruptedException _) {
            // The message has been read.
        }
    }

    private synchronized void interruptReader() {
        if (!isClosed) {
            reader.interrupt();
        }
    }
}
