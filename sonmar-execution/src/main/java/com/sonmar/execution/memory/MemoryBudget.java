package com.sonmar.execution.memory;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory and the spill file of one query in one process, or of a phase of it. Closing the budget releases both,
 * whether or not its reservations were closed. Thread-safe.
 */
public final class MemoryBudget implements AutoCloseable {
    private final MemoryPool pool;
    private final @Nullable MemoryBudget parent;

    /** Guards the fields of a query's budget and of all its phases. */
    private final Object lock;

    private long reservedBytes;
    private @Nullable SpillFile spillFile;
    private boolean isClosed;

    /** Creates a budget outside the process's pool, for short work. It does not spill and need not be closed. */
    public MemoryBudget(long limitBytes) {
        this(new MemoryPool(Runtime.getRuntime().maxMemory() / 3, limitBytes, null), null);
    }

    MemoryBudget(MemoryPool pool, @Nullable MemoryBudget parent) {
        this.pool = pool;
        this.parent = parent;
        lock = parent == null ? new Object() : parent.lock;
    }

    public long getLimitBytes() {
        return pool.getQueryLimitBytes();
    }

    /** Returns a budget whose memory counts towards this one, and which can be closed earlier. */
    public MemoryBudget createPhase() {
        return new MemoryBudget(pool, this);
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    /** Writes what {@link Reservation#tryResize} refused to disk, and returns the function that reads it. */
    public Supplier<byte[]> spillBytes(byte[] bytes) {
        SpillFile file = getSpillFile();
        SpillFile.Extent extent = file.writeBytes(bytes);
        return () -> file.readBytes(extent);
    }

    /** Returns the file for what {@link Reservation#tryResize} refused. */
    SpillFile getSpillFile() {
        synchronized (lock) {
            checkOpen();
            if (parent != null) {
                return parent.getSpillFile();
            }
            if (spillFile == null) {
                spillFile = new SpillFile(requireNonNull(pool.getSpillSpace()));
            }
            return spillFile;
        }
    }

    @Override
    public void close() {
        synchronized (lock) {
            addBytes(-reservedBytes);
            isClosed = true;
            if (spillFile != null) {
                spillFile.close();
            }
        }
    }

    private long getQueryBytes() {
        return parent == null ? reservedBytes : parent.getQueryBytes();
    }

    private void addBytes(long difference) {
        if (difference > 0) {
            checkOpen();
        } else if (isClosed) {
            return;
        }
        if (parent != null) {
            parent.addBytes(difference);
        } else if (difference > 0) {
            pool.reserveBytes(difference, reservedBytes + difference);
        } else {
            pool.releaseBytes(-difference);
        }
        reservedBytes += difference;
    }

    /** The threads of a canceled query may still be running when its budget is closed. */
    private void checkOpen() {
        if (isClosed) {
            throw SqlState.QUERY_CANCELED.toException("the query has ended");
        }
    }

    /** The share of one operator, used by one thread at a time. Operators report their size after they have grown. */
    public final class Reservation implements AutoCloseable {
        private long sizeInBytes;

        private Reservation() {}

        public long getSizeInBytes() {
            return sizeInBytes;
        }

        /** Sets the size of this reservation, or throws SQLSTATE 53200 if the query or the process has no room. */
        public void resize(long newSizeInBytes) {
            if (newSizeInBytes != sizeInBytes) {
                synchronized (lock) {
                    addBytes(newSizeInBytes - sizeInBytes);
                }
                sizeInBytes = newSizeInBytes;
            }
        }

        /**
         * Like {@link #resize}, but returns false if the operator should spill instead: the query would hold more than
         * {@code maxLimitFraction} of its limit, or the process is short of memory.
         */
        public boolean tryResize(long newSizeInBytes, double maxLimitFraction) {
            long difference = newSizeInBytes - sizeInBytes;
            if (difference > 0 && pool.getSpillSpace() != null) {
                synchronized (lock) {
                    long queryBytes = getQueryBytes() + difference;
                    if (queryBytes > maxLimitFraction * getLimitBytes()
                            || pool.isUnderPressure(difference, queryBytes)) {
                        return false;
                    }
                }
            }
            resize(newSizeInBytes);
            return true;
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
