package com.sonmar.common.memory;

import com.sonmar.common.error.SqlState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link MemoryTree} for one {@link MemoryUse}. It admits work by the heap that it is estimated to take. A request
 * overtakes the oldest waiting one only within the limit which that one does not need, so neither starves the other. Thread-safe.
 */
public final class MemoryAccount {
    /** Smaller requests are not counted. */
    private static final int MIN_RESERVATION_BYTES = 1024;

    /** Only its account's limit refuses a request of this size, such as the statement that a driver prepares for COMMIT. */
    private static final int MAX_SMALL_BYTES = 64 << 10;

    /** Of the limit. This part is served until the heap is full. */
    private static final double MINIMUM_FRACTION = 0.125;

    /** Of the limit; see {@link MemoryTree#runBlockedWrite}. A larger read takes the reserve alone. */
    private static final double READ_RESERVE_FRACTION = 0.5;

    private final MemoryTree tree;
    private final MemoryUse use;
    private final long limitBytes;
    private final long minimumBytes;
    private final long maxRequestBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final SequencedSet<Request> pendingRequests = new LinkedHashSet<>();

    /** The holders that were admitted while an older request was waiting. */
    private final Set<Request> overtakers = new HashSet<>();

    private long requestCount;
    private long suspendedBytes;
    private long readReserveBytes;

    MemoryAccount(MemoryTree tree, MemoryUse use, long heapBytes) {
        this.tree = tree;
        this.use = use;
        limitBytes = (long) (use.limitFraction * heapBytes);
        minimumBytes = (long) (MINIMUM_FRACTION * limitBytes);
        maxRequestBytes = (long) (use.maxRequestFraction * heapBytes);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the most that one request counts as. */
    public long getMaxRequestBytes() {
        return Math.min(maxRequestBytes, tree.getMaxRequestBytes());
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Counts the memory of a pool that applies its own limit. A negative {@code difference} may take the tree's lock. */
    public void addBytes(long difference) {
        if (difference != 0) {
            usedBytes.addAndGet(difference);
            tree.addBytes(difference);
        }
    }

    /** Like {@link #addBytes}, but returns false instead of exceeding the limit or, beyond the minimum, causing pressure. */
    public boolean tryAddBytes(long byteCount) {
        synchronized (tree) {
            long totalBytes = usedBytes.get() + byteCount;
            if (totalBytes > limitBytes
                    || (totalBytes > minimumBytes ? tree.isUnderPressure(byteCount) : tree.isFull(byteCount))) {
                return false;
            }
            addBytes(byteCount);
            return true;
        }
    }

    /** Waits for room, and throws SQLSTATE 53200 after the timeout. The caller holds no other reservation of this account. */
    public MemoryReservation reserveBytes(long byteCount) {
        return reserveBytes(byteCount, false, () -> false);
    }

    /**
     * @param mayOvercommit whether to exceed the limit instead of waiting, for a caller on which the holders may depend
     * @param isRead whether the work may use the reserve for reads; is evaluated only before a wait
     */
    public MemoryReservation reserveBytes(long byteCount, boolean mayOvercommit, BooleanSupplier isRead) {
        if (byteCount < MIN_RESERVATION_BYTES) {
            return MemoryReservation.NONE;
        }
        Request request;
        synchronized (tree) {
            request = new Request(byteCount);
            pendingRequests.add(request);
            if (mayOvercommit) {
                request.grantBytes();
                return request;
            }
            if (request.tryGrant()) {
                return request;
            }
        }
        boolean isGranted = false;
        try {
            request.isRead = isRead.getAsBoolean();
            isGranted = tree.waitForGrant(request::tryGrant, use.timeout);
        } finally {
            if (!isGranted) {
                request.close();
            }
        }
        if (!isGranted) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "no room for %d bytes within %d ms: other %s hold %d of their %d bytes of this node's heap, and all requests %d; retry later",
                    request.countedBytes,
                    use.timeout.toMillis(),
                    use.description,
                    usedBytes.get(),
                    limitBytes,
                    tree.getUsedBytes());
        }
        return request;
    }

    /** Returns null if there is no room now, or if other work waits for it. */
    public @Nullable MemoryReservation tryReserveBytes(long byteCount) {
        synchronized (tree) {
            if (!pendingRequests.isEmpty()) {
                return null;
            }
            if (byteCount < MIN_RESERVATION_BYTES) {
                return MemoryReservation.NONE;
            }
            Request request = new Request(byteCount);
            long totalBytes = usedBytes.get() + request.countedBytes;
            boolean isGuaranteed =
                    byteCount <= MAX_SMALL_BYTES || (totalBytes <= minimumBytes && !tree.isFull(request.countedBytes));
            if (totalBytes > limitBytes || (!isGuaranteed && !tree.canRetain(request.countedBytes))) {
                return null;
            }
            request.grantBytes();
            return request;
        }
    }

    public boolean hasWaiters() {
        synchronized (tree) {
            return !pendingRequests.isEmpty();
        }
    }

    private final class Request implements MemoryReservation {
        private final long sequence = requestCount++;
        private final long requestedBytes;
        private final long countedBytes;
        private long heldBytes;
        private long retainedBytes;
        private boolean isRead;
        private boolean usesReadReserve;

        Request(long requestedBytes) {
            this.requestedBytes = requestedBytes;
            countedBytes = Math.min(requestedBytes, getMaxRequestBytes());
        }

        boolean tryGrant() {
            long accountBytes = usedBytes.get();
            if (accountBytes + countedBytes > minimumBytes
                    ? tree.isExhausted(countedBytes)
                    : tree.isFull(countedBytes)) {
                return false;
            }
            Request oldest = pendingRequests.getFirst();
            if ((accountBytes == 0 || accountBytes + countedBytes <= limitBytes)
                    && (accountBytes <= minimumBytes || !tree.isUnderPressure(countedBytes))
                    && (oldest == this || mayOvertake(oldest))) {
                if (oldest != this) {
                    overtakers.add(this);
                }
            } else if (isRead && tree.hasBlockedWrite() && fitsReadReserve()) {
                readReserveBytes += countedBytes;
                usesReadReserve = true;
            } else {
                return false;
            }
            grantBytes();
            return true;
        }

        private boolean mayOvertake(Request oldest) {
            long newerBytes = 0;
            for (Request holder : overtakers) {
                newerBytes += holder.sequence > oldest.sequence ? holder.heldBytes : 0;
            }
            return oldest.countedBytes + newerBytes + countedBytes <= limitBytes;
        }

        /** Reads enter the reserve in order of arrival. */
        private boolean fitsReadReserve() {
            return (readReserveBytes == 0 || readReserveBytes + countedBytes <= READ_RESERVE_FRACTION * limitBytes)
                    && pendingRequests.stream()
                            .takeWhile(other -> other != this)
                            .noneMatch(other -> other.isRead);
        }

        void grantBytes() {
            pendingRequests.remove(this);
            heldBytes = countedBytes;
            addBytes(heldBytes);
        }

        @Override
        public boolean trySuspend() {
            synchronized (tree) {
                if (heldBytes > 0 && suspendedBytes + requestedBytes / 2 <= limitBytes) {
                    releaseBytes(requestedBytes / 2);
                }
                return heldBytes == 0;
            }
        }

        @Override
        public void close() {
            synchronized (tree) {
                pendingRequests.remove(this);
                releaseBytes(0);
            }
        }

        private void releaseBytes(long newRetainedBytes) {
            long difference = newRetainedBytes - retainedBytes - heldBytes;
            overtakers.remove(this);
            usedBytes.addAndGet(-heldBytes);
            readReserveBytes -= usesReadReserve ? heldBytes : 0;
            suspendedBytes += newRetainedBytes - retainedBytes;
            heldBytes = 0;
            retainedBytes = newRetainedBytes;
            tree.addBytes(difference);
            if (difference > 0) {
                tree.admitWaiters();
            }
        }
    }
}
