package com.sonmar.common.memory;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The budget of one heap. Its children are a {@link MemoryAccount} for each {@link MemoryUse} and the {@link CacheShares}, and it has
 * the only queue in which requests wait for bytes. Thread-safe.
 *
 * <p>Under pressure, each account admits one request beyond its minimum. Such a request waits only for holders of its own account, as it
 * would at the account's limit, so pressure adds no deadlock. Only the minimums are served once the heap is exhausted, and nothing once it
 * is full: then the accounts hold all that the buffers of the node's {@link HeapRole} leave.
 */
public final class MemoryTree {
    /** The nodes that tests run in one JVM share its heap, and therefore this tree. */
    public static final MemoryTree PROCESS = new MemoryTree(Runtime.getRuntime().maxMemory());

    /** What an idle node holds. The following fractions are of the rest of the heap, and are lower if the role's buffers require that. */
    static final long IDLE_BYTES = 32 << 20;

    private static final double PRESSURE_FRACTION = 0.5;

    /** The bound of what stays on the heap without a running request: caches, portals and prepared statements. */
    private static final double RETENTION_FRACTION = 0.7;

    private static final double EXHAUSTION_FRACTION = 0.85;

    /** Of the capacity. The rest is for the accounts' minimums. */
    private static final double MAX_EXHAUSTION_FRACTION = 0.95;

    /** Of the capacity. */
    private static final double MAX_PRESSURE_FRACTION = 0.8;

    private final long heapBytes;
    private final long usableBytes;
    private final Map<MemoryUse, MemoryAccount> accounts = new EnumMap<>(MemoryUse.class);
    private final CacheShares caches;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicInteger blockedWriteCount = new AtomicInteger();

    /** In order of arrival. The tree's lock guards it and the accounts' reservations. */
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    private volatile int waiterCount;
    private volatile Thresholds thresholds;

    /** Bounds of the sum of all accounts, in bytes. */
    private record Thresholds(long pressure, long retention, long exhaustion, long capacity) {}

    private static final class Waiter {
        final BooleanSupplier grant;
        final CountDownLatch admission = new CountDownLatch(1);

        Waiter(BooleanSupplier grant) {
            this.grant = grant;
        }
    }

    public MemoryTree(long heapBytes) {
        this.heapBytes = heapBytes;
        usableBytes = heapBytes - Math.min(IDLE_BYTES, heapBytes / 8);
        thresholds = computeThresholds(HeapRole.OTHER);
        caches = new CacheShares(heapBytes, () -> thresholds.retention - usedBytes.get());
        for (MemoryUse use : MemoryUse.values()) {
            accounts.put(use, new MemoryAccount(this, use, heapBytes));
        }
    }

    /** Withholds the buffers of {@code role} from the accounts and the caches. A process that runs one node calls it before its start. */
    public void setRole(HeapRole role) {
        thresholds = computeThresholds(role);
    }

    public MemoryAccount getAccount(MemoryUse use) {
        return requireNonNull(accounts.get(use));
    }

    public CacheShares getCaches() {
        return caches;
    }

    /** Is for reports. Only {@link HeapLimit} and {@link MemoryUse} derive limits from it. */
    public long getHeapBytes() {
        return heapBytes;
    }

    long getShareBytes(double heapFraction) {
        return (long) (heapFraction * heapBytes);
    }

    /** Returns the bytes of all accounts, without the caches. */
    public long getUsedBytes() {
        return usedBytes.get();
    }

    public int getWaiterCount() {
        return waiterCount;
    }

    /** Returns whether work should spill, or take turns, rather than hold {@code additionalBytes} more. */
    public boolean isUnderPressure(long additionalBytes) {
        return usedBytes.get() + additionalBytes > thresholds.pressure;
    }

    /** Returns whether only a reserved minimum may grow by {@code additionalBytes}. */
    public boolean isExhausted(long additionalBytes) {
        return usedBytes.get() + additionalBytes > thresholds.exhaustion;
    }

    /** Returns whether not even a reserved minimum may grow by {@code additionalBytes}. */
    public boolean isFull(long additionalBytes) {
        return usedBytes.get() + additionalBytes > thresholds.capacity;
    }

    /**
     * Runs a write's {@code wait} for another transaction. The write keeps its reservations, and that transaction's client may be
     * waiting for a read, so meanwhile each account admits reads to a reserve beyond its limit.
     */
    public void runBlockedWrite(Runnable wait) {
        blockedWriteCount.incrementAndGet();
        try {
            admitWaiters();
            wait.run();
        } finally {
            blockedWriteCount.decrementAndGet();
        }
    }

    /**
     * Queues until {@code grant} has returned true, or returns false after {@code timeout}. Any thread that releases memory calls
     * {@code grant} under the tree's lock, so it must not block or release memory.
     */
    public boolean waitForGrant(BooleanSupplier grant, Duration timeout) {
        Waiter waiter = new Waiter(grant);
        synchronized (this) {
            waiters.add(waiter);
            waiterCount = waiters.size();
            admitWaiters();
        }
        try {
            if (waiter.admission.await(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                return true;
            }
        } catch (InterruptedException e) {
            removeWaiter(waiter);
            throw Futures.toCancellation(e);
        }
        return !removeWaiter(waiter);
    }

    /** Offers memory to the waiting requests, oldest first. A pool calls it after a change that releases no bytes. */
    public void admitWaiters() {
        if (waiterCount > 0) {
            synchronized (this) {
                while (admitWaitersOnce()) {
                    waiterCount = waiters.size();
                }
            }
        }
    }

    boolean canRetain(long additionalBytes) {
        return usedBytes.get() + additionalBytes <= thresholds.retention;
    }

    /** Returns the most that one request counts as, so that it is admitted beside what an idle node retains. */
    long getMaxRequestBytes() {
        return thresholds.exhaustion / 4 * 3;
    }

    boolean hasBlockedWrite() {
        return blockedWriteCount.get() > 0;
    }

    void addBytes(long difference) {
        long totalBytes = usedBytes.addAndGet(difference);
        if (difference > 0) {
            caches.resizeIfGrown(totalBytes);
        } else {
            admitWaiters();
        }
    }

    private Thresholds computeThresholds(HeapRole role) {
        long capacityBytes = Math.max(0, usableBytes - getShareBytes(role.getBufferFraction()));
        long exhaustionBytes =
                (long) Math.min(EXHAUSTION_FRACTION * usableBytes, MAX_EXHAUSTION_FRACTION * capacityBytes);
        return new Thresholds(
                (long) Math.min(PRESSURE_FRACTION * usableBytes, MAX_PRESSURE_FRACTION * capacityBytes),
                Math.min((long) (RETENTION_FRACTION * usableBytes), exhaustionBytes),
                exhaustionBytes,
                capacityBytes);
    }

    private boolean admitWaitersOnce() {
        boolean hasAdmitted = false;
        for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
            Waiter waiter = iterator.next();
            if (waiter.grant.getAsBoolean()) {
                iterator.remove();
                waiter.admission.countDown();
                hasAdmitted = true;
            }
        }
        return hasAdmitted;
    }

    /** Returns false if {@code waiter} has been admitted. */
    private synchronized boolean removeWaiter(Waiter waiter) {
        boolean isRemoved = waiters.remove(waiter);
        waiterCount = waiters.size();
        return isRemoved;
    }
}
