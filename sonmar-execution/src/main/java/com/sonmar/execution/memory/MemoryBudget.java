package com.sonmar.execution.memory;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import java.util.function.Function;
import java.util.function.LongConsumer;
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

    /** Null if the query cannot run again. */
    private final LargeQueryQueue.@Nullable Ticket ticket;

    private final LongConsumer spillListener;
    private MemoryPool.Share share;
    private long reservedBytes;

    /** What {@link #reserveTransientBytes} has added to this budget's share of the pool. */
    private long transientBytes;

    private @Nullable SpillFile spillFile;
    private boolean isClosed;
    private boolean hasQueryLimit = true;

    /** Creates a budget outside the process's pool, for short work. It does not spill and need not be closed. */
    public MemoryBudget(long limitBytes) {
        this(
                new MemoryPool(HeapLimit.UNPOOLED_QUERY.getBytes(), limitBytes, null),
                MemoryPool.Share.SMALL,
                null,
                _ -> {});
    }

    MemoryBudget(
            MemoryPool pool,
            MemoryPool.Share share,
            LargeQueryQueue.@Nullable Ticket ticket,
            LongConsumer spillListener) {
        this.pool = pool;
        this.share = share;
        this.ticket = ticket;
        this.spillListener = spillListener;
        parent = null;
        lock = new Object();
    }

    private MemoryBudget(MemoryBudget parent) {
        this.parent = parent;
        pool = parent.pool;
        share = parent.share;
        ticket = parent.ticket;
        spillListener = parent.spillListener;
        lock = parent.lock;
    }

    /** Passes this budget to {@code query}, whose result takes it over. */
    public <T> T closeOnFailure(Function<MemoryBudget, T> query) {
        try {
            return query.apply(this);
        } catch (RuntimeException | Error e) {
            close();
            throw e;
        }
    }

    /** Reports the size of one of the query's spill files, on any node. It throws if the query has to queue. */
    public void reportSpilledBytes(long sizeInBytes) {
        spillListener.accept(sizeInBytes);
    }

    public long getLimitBytes() {
        return pool.getQueryLimitBytes();
    }

    /** Returns a budget whose memory counts towards this one, and which can be closed earlier. */
    public MemoryBudget createPhase() {
        return new MemoryBudget(this);
    }

    /**
     * Returns a budget for short-lived copies of what this one holds. They count towards the pool, but not a second time
     * towards the query's limit. The caller closes it.
     */
    public MemoryBudget createCopyBudget() {
        if (parent != null) {
            return parent.createCopyBudget();
        }
        synchronized (lock) {
            MemoryBudget copies = new MemoryBudget(pool, share, ticket, spillListener);
            copies.hasQueryLimit = false;
            return copies;
        }
    }

    /**
     * Makes room, until the query has run, for {@code sizeInBytes} of copies that operators neither reserve nor can spill. Without
     * room the query becomes the exclusive one, for which they are not counted. So this can make a query wait, but not fail.
     */
    public void reserveTransientBytes(long sizeInBytes) {
        if (parent != null) {
            parent.reserveTransientBytes(sizeInBytes);
            return;
        }
        synchronized (lock) {
            long additionalBytes = sizeInBytes - transientBytes;
            if (ticket == null || additionalBytes <= 0 || share == MemoryPool.Share.EXCLUSIVE) {
                return;
            }
            checkOpen();
            if (!pool.isSmall(sizeInBytes)) {
                moveToShare(MemoryPool.Share.SHARED);
            }
            if (pool.isContended(share, additionalBytes)) {
                becomeExclusive(ticket);
            } else {
                pool.addBytes(share, additionalBytes);
                transientBytes = sizeInBytes;
            }
        }
    }

    void releaseTransientBytes() {
        synchronized (lock) {
            pool.addBytes(share, -transientBytes);
            transientBytes = 0;
        }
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
                spillFile = new SpillFile(requireNonNull(pool.getSpillSpace()), spillListener);
            }
            return spillFile;
        }
    }

    @Override
    public void close() {
        synchronized (lock) {
            addBytes(-reservedBytes);
            releaseTransientBytes();
            isClosed = true;
            if (spillFile != null) {
                spillFile.close();
            }
        }
    }

    private boolean shouldSpill(long additionalBytes, double maxLimitFraction) {
        if (parent != null) {
            return parent.shouldSpill(additionalBytes, maxLimitFraction);
        }
        updateShare(additionalBytes);
        return reservedBytes + additionalBytes > maxLimitFraction * getLimitBytes()
                || pool.isUnderPressure(share, additionalBytes, reservedBytes + additionalBytes);
    }

    private void updateShare(long additionalBytes) {
        if (share == MemoryPool.Share.SMALL && !pool.isSmall(reservedBytes + additionalBytes)) {
            moveToShare(MemoryPool.Share.SHARED);
        }
    }

    private void moveToShare(MemoryPool.Share newShare) {
        pool.addBytes(share, -reservedBytes - transientBytes);
        share = newShare;
        pool.addBytes(share, reservedBytes + transientBytes);
    }

    private void becomeExclusive(LargeQueryQueue.Ticket queueTicket) {
        queueTicket.requireExclusivePermit();
        releaseTransientBytes();
        moveToShare(MemoryPool.Share.EXCLUSIVE);
    }

    private void reserveBytes(long additionalBytes) {
        if (hasQueryLimit) {
            pool.checkQueryLimit(reservedBytes + additionalBytes);
        }
        updateShare(additionalBytes);
        if (ticket != null && pool.isContended(share, additionalBytes)) {
            becomeExclusive(ticket);
        }
        if ((ticket == null || share == MemoryPool.Share.EXCLUSIVE) && !pool.hasRoom(share, additionalBytes)) {
            throw pool.toExhaustion(reservedBytes + additionalBytes);
        }
        pool.addBytes(share, additionalBytes);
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
            reserveBytes(difference);
        } else {
            pool.addBytes(share, difference);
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
                    if (shouldSpill(difference, maxLimitFraction)) {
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
