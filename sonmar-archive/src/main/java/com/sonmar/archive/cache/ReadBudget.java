package com.sonmar.archive.cache;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.util.concurrent.Semaphore;

/**
 * The heap for the pages of the large row groups that a worker is reading. Readers wait in order of arrival, and a row group
 * that exceeds the whole budget is read alone. A thread holds at most one reservation, so waiting cannot deadlock. Thread-safe.
 */
public final class ReadBudget {
    private static final double CAPACITY_FRACTION = 1.0 / 8;
    private static final double MAX_ROW_GROUP_FRACTION = 0.6;

    /** Chunks up to this size, which includes all of fixed-length values, are bounded by the number of scan threads. */
    private static final long UNRESERVED_CHUNK_BYTES = 1 << 20;

    private static final double MAX_UNRESERVED_FRACTION = 1.0 / 256;
    private static final int BYTES_PER_PERMIT = 1 << 10;

    private final long heapBytes;
    private final int permitCount;
    private final Semaphore permits;

    /** Memory that is held until it is closed, once. */
    @FunctionalInterface
    public interface Reservation extends AutoCloseable {
        Reservation NONE = () -> {};

        @Override
        void close();
    }

    ReadBudget(long heapBytes) {
        this.heapBytes = heapBytes;
        permitCount = Math.toIntExact((long) (CAPACITY_FRACTION * heapBytes) / BYTES_PER_PERMIT);
        permits = new Semaphore(permitCount, true);
    }

    /** Waits for {@code pageBytes} of {@code columnCount} chunks of the file at {@code path}, or throws SQLSTATE 53200 if they can never fit. */
    Reservation reserveBytes(String path, long pageBytes, int columnCount) {
        if (pageBytes <= Math.min(UNRESERVED_CHUNK_BYTES * (columnCount + 1), MAX_UNRESERVED_FRACTION * heapBytes)) {
            return Reservation.NONE;
        }
        if (pageBytes > MAX_ROW_GROUP_FRACTION * heapBytes) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "%d columns of a row group of %s need %d bytes of memory, but the worker's heap has %d bytes",
                    columnCount, path, pageBytes, heapBytes);
        }
        int count = Math.clamp(Math.ceilDiv(pageBytes, BYTES_PER_PERMIT), 1, permitCount);
        try {
            permits.acquire(count);
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        return () -> permits.release(count);
    }
}
