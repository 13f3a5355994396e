package com.sonmar.benchmark.target;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * A semaphore that serves its newest waiter first. In order of arrival, a backlog would give each query a connection just
 * before its deadline; the timeout closes that connection, and reconnecting then keeps the backlog from ever ending. Thread-safe.
 */
final class NewestFirstPermits {
    private final SequencedSet<CountDownLatch> waiters = new LinkedHashSet<>();
    private int freeCount;

    NewestFirstPermits(int permitCount) {
        freeCount = permitCount;
    }

    boolean tryAcquire(long timeout, TimeUnit unit) throws InterruptedException {
        CountDownLatch granted = new CountDownLatch(1);
        synchronized (this) {
            if (freeCount > 0) {
                freeCount--;
                return true;
            }
            waiters.add(granted);
        }
        try {
            return granted.await(timeout, unit) || !removeWaiter(granted);
        } catch (InterruptedException e) {
            if (!removeWaiter(granted)) {
                release();
            }
            throw e;
        }
    }

    synchronized void release() {
        if (waiters.isEmpty()) {
            freeCount++;
        } else {
            waiters.removeLast().countDown();
        }
    }

    private synchronized boolean removeWaiter(CountDownLatch waiter) {
        return waiters.remove(waiter);
    }
}
