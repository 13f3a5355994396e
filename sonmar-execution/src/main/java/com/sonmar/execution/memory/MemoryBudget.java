package com.sonmar.execution.memory;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that the operators of one query may hold in one process. Thread-safe. */
public final class MemoryBudget {
    private static final long MAX_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 3;

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    /** The limit is lowered to a third of the heap, because operators report their size after they have grown. */
    public MemoryBudget(long limitBytes) {
        this.limitBytes = Math.min(limitBytes, MAX_LIMIT_BYTES);
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    /** The share of one operator, used by one thread at a time. */
    public final class Reservation implements AutoCloseable {
        private long sizeInBytes;

        private Reservation() {}

        /** Sets the size of this reservation, or throws SQLSTATE 53200 if the budget would be exceeded. */
        public void resize(long newSizeInBytes) {
            long difference = newSizeInBytes - sizeInBytes;
            if (difference == 0) {
                return;
            }
            long totalBytes = reservedBytes.addAndGet(difference);
            if (difference > 0 && totalBytes > limitBytes) {
                reservedBytes.addAndGet(-difference);
                throw new SonmarException(
                        SqlState.OUT_OF_MEMORY,
                        "the query needs at least " + totalBytes + " bytes of memory, but the limit is " + limitBytes
                                + " bytes (query.memory-limit, at most a third of the heap)");
            }
            sizeInBytes = newSizeInBytes;
        }

        public void grow(long additionalBytes) {
            resize(sizeInBytes + additionalBytes);
        }

        @Override
        public void close() {
            resize(0);
        }
    }
}
