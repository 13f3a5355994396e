package com.sonmar.logserver.wal;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Starts large disk reads in order of arrival, as far as their total size allows. A read has at least one entry, so its caller
 * cannot bound its size. It is confined to the event loop.
 */
final class ReadQueue {
    /** The callers bound the number of their reads, which is enough for these. */
    private static final long MAX_UNQUEUED_BYTES = 1 << 20;

    private record Read(long byteCount, Runnable starter) {}

    private final long maxActiveBytes;
    private final Deque<Read> waitingReads = new ArrayDeque<>();
    private long activeBytes;

    /** A read that exceeds {@code maxActiveBytes} runs alone. */
    ReadQueue(long maxActiveBytes) {
        this.maxActiveBytes = maxActiveBytes;
    }

    /** Runs {@code starter} now or later. The caller passes the same {@code byteCount} to {@link #finishRead}. */
    void submitRead(long byteCount, Runnable starter) {
        if (byteCount <= MAX_UNQUEUED_BYTES) {
            starter.run();
        } else {
            waitingReads.add(new Read(byteCount, starter));
            startReads();
        }
    }

    void finishRead(long byteCount) {
        if (byteCount > MAX_UNQUEUED_BYTES) {
            activeBytes -= byteCount;
            startReads();
        }
    }

    private void startReads() {
        while (waitingReads.peek() instanceof Read read
                && (activeBytes == 0 || activeBytes + read.byteCount() <= maxActiveBytes)) {
            waitingReads.remove();
            activeBytes += read.byteCount();
            read.starter().run();
        }
    }
}
