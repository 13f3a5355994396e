package com.sonmar.ingest.append;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.settings.Settings;
import com.sonmar.ingest.IngestSettings;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the writes in flight. A request holds all its rows until they are validated, so requests that
 * wait for each other's memory could deadlock. Therefore one request at a time leaves the shared pool and may grow to
 * the request limit; the others wait.
 */
public final class WriteMemoryPool {
    /** The last eighth of the pool is only for requests up to this size, so that bulk loads cannot block them. They give way to the node's other accounts only if its heap is full. */
    private static final long SMALL_REQUEST_BYTES = 1 << 20;

    /** Its reservations need not be closed, since its counters cannot reach its size. */
    private static final MemoryTree UNLIMITED_TREE = new MemoryTree(Long.MAX_VALUE);

    private final MemoryTree tree;
    private final MemoryAccount account;
    private final long poolBytes;
    private final long maxRequestBytes;
    private final Duration timeout;

    /** Guarded by this pool's lock, under which no memory is released to the tree. */
    private long usedPoolBytes;

    private volatile @Nullable Reservation largeRequest;

    public WriteMemoryPool(Settings settings) {
        this(settings, HeapLimit.WRITE_POOL, HeapLimit.WRITE_REQUEST);
    }

    private WriteMemoryPool(Settings settings, HeapLimit poolLimit, HeapLimit requestLimit) {
        this(
                MemoryTree.PROCESS,
                Math.min(settings.get(IngestSettings.MEMORY), poolLimit.getBytes()),
                Math.min(settings.get(IngestSettings.MAX_REQUEST_SIZE), requestLimit.getBytes()),
                settings.get(IngestSettings.MEMORY_TIMEOUT));
    }

    WriteMemoryPool(MemoryTree tree, long poolBytes, long maxRequestBytes, Duration timeout) {
        this.tree = tree;
        account = tree.getAccount(MemoryUse.WRITES);
        this.poolBytes = poolBytes;
        this.maxRequestBytes = maxRequestBytes;
        this.timeout = timeout;
    }

    /** Returns a reservation without a limit, for rows whose memory another one covers. */
    public static Reservation createUnlimitedReservation() {
        return new WriteMemoryPool(UNLIMITED_TREE, Long.MAX_VALUE, Long.MAX_VALUE, Duration.ZERO).createReservation();
    }

    /**
     * Returns a pool for the rows that are evaluated again after a conflict. That happens under key locks, for which the
     * holders of the first pool may be waiting.
     */
    public static WriteMemoryPool createForReplays(Settings settings) {
        return new WriteMemoryPool(settings, HeapLimit.REPLAY_POOL, HeapLimit.REPLAY_REQUEST);
    }

    public Reservation createReservation(WriteAdmission.Permit permit) {
        return new Reservation(permit::runMemoryWait, null);
    }

    /** Returns a reservation for a write that has no core's permit to give up while it waits. */
    public Reservation createReservation() {
        return new Reservation(Runnable::run, null);
    }

    /** Returns whether the calling thread has created the request that has left the shared pool. */
    public boolean ownsLargeRequest() {
        return largeRequest instanceof Reservation request && request.owner.equals(Thread.currentThread());
    }

    /** The memory of one request, or a part of it that can be released by itself. */
    public final class Reservation implements AutoCloseable {
        private final Consumer<Runnable> waitRunner;
        private final @Nullable Reservation parent;
        private final Thread owner = Thread.currentThread();
        private long heldBytes;

        /** The part of {@link #heldBytes} that does not count towards the request limit. */
        private long exemptBytes;

        private Reservation(Consumer<Runnable> waitRunner, @Nullable Reservation parent) {
            this.waitRunner = waitRunner;
            this.parent = parent;
        }

        public Reservation createChild() {
            return new Reservation(waitRunner, this);
        }

        public long getSizeInBytes() {
            return heldBytes;
        }

        /** Returns whether this request has left the shared pool, so that other writes may be waiting for it. */
        boolean isLargeRequest() {
            return parent == null ? largeRequest == this : parent.isLargeRequest();
        }

        /** Blocks until the memory is available. */
        public void reserve(long bytes) {
            if (parent != null) {
                parent.reserve(bytes);
                heldBytes += bytes;
                return;
            }
            if (bytes - exemptBytes > maxRequestBytes - heldBytes) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "the write needs more than %d bytes of memory (%s, or its share of the heap); split it into smaller writes",
                        maxRequestBytes, IngestSettings.MAX_REQUEST_SIZE.key());
            }
            if (!tryReserve(bytes, true)) {
                waitRunner.accept(() -> tree.runBlockedWrite(() -> waitForMemory(bytes)));
            }
            if (largeRequest == this) {
                // It may just have left the shared pool.
                tree.admitWaiters();
                if (heldBytes > SMALL_REQUEST_BYTES && tree.isExhausted(0)) {
                    release(bytes);
                    throw SqlState.OUT_OF_MEMORY.toException(
                            "the write needs %d bytes of memory, but requests already hold %d bytes of the gateway's heap; retry later",
                            heldBytes + bytes, tree.getUsedBytes());
                }
            }
        }

        /**
         * Reserves the input of a request, which leaves the whole request limit to its later reservations.
         *
         * @param waitForPredecessor returns once no request is in progress that this one will wait for. Such a request may need to leave the
         *     shared pool, so this one must not do that before.
         */
        public void reserveInput(long bytes, Runnable waitForPredecessor) {
            long inputBytes = Math.min(bytes, maxRequestBytes);
            if (!tryReserve(inputBytes, false)) {
                waitForPredecessor.run();
                reserve(inputBytes);
            }
            exemptBytes = inputBytes;
        }

        public void release(long bytes) {
            if (parent != null) {
                parent.release(bytes);
                heldBytes -= bytes;
                return;
            }
            synchronized (WriteMemoryPool.this) {
                usedPoolBytes -= largeRequest == this ? 0 : bytes;
                heldBytes -= bytes;
                if (heldBytes == 0 && largeRequest == this) {
                    largeRequest = null;
                }
            }
            account.addBytes(-bytes);
        }

        /** Lets another request become the large one, if this one fits in the shared pool again. */
        public void returnToPool() {
            synchronized (WriteMemoryPool.this) {
                if (largeRequest != this || usedPoolBytes + heldBytes > poolBytes - poolBytes / 8) {
                    return;
                }
                largeRequest = null;
                usedPoolBytes += heldBytes;
            }
            tree.admitWaiters();
        }

        public void releaseAll() {
            release(heldBytes);
        }

        @Override
        public void close() {
            releaseAll();
        }

        private boolean tryReserve(long bytes, boolean mayLeavePool) {
            synchronized (WriteMemoryPool.this) {
                if (largeRequest != this && !fitsPool(bytes)) {
                    if (largeRequest != null || !mayLeavePool) {
                        return false;
                    }
                    largeRequest = this;
                    usedPoolBytes -= heldBytes;
                }
                usedPoolBytes += largeRequest == this ? 0 : bytes;
                heldBytes += bytes;
            }
            account.addBytes(bytes);
            return true;
        }

        private boolean fitsPool(long bytes) {
            return heldBytes + bytes <= SMALL_REQUEST_BYTES
                    ? usedPoolBytes + bytes <= poolBytes && !tree.isFull(bytes)
                    : usedPoolBytes + bytes <= poolBytes - poolBytes / 8
                            && !(usedPoolBytes + bytes <= poolBytes / 4
                                    ? tree.isFull(bytes)
                                    : tree.isUnderPressure(bytes));
        }

        private void waitForMemory(long bytes) {
            if (!tree.waitForGrant(() -> tryReserve(bytes, true), timeout)) {
                throw SqlState.OUT_OF_MEMORY.toException(
                        "other writes held the gateway's %d bytes of %s for %d ms; retry later",
                        poolBytes, IngestSettings.MEMORY.key(), timeout.toMillis());
            }
        }
    }
}
