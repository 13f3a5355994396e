package com.sonmar.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MemoryTreeTest {
    private static final long PERCENT_BYTES = 1L << 30;

    private final MemoryTree tree = new MemoryTree(100 * PERCENT_BYTES + (32 << 20));
    private final MemoryAccount writes = tree.getAccount(MemoryUse.WRITES);
    private final MemoryAccount account = tree.getAccount(MemoryUse.STATEMENTS);
    private final long tenthBytes = account.getLimitBytes() / 10;

    @Test
    void smallRequestsOvertakeOnlyWithinTheCapacityThatTheOldestDoesNotNeed() {
        MemoryReservation first = account.reserveBytes(4 * tenthBytes);
        FutureTask<MemoryReservation> large = startRequest(7 * tenthBytes);
        FutureTask<MemoryReservation> small = startRequest(2 * tenthBytes);
        FutureTask<MemoryReservation> excess = startRequest(2 * tenthBytes);
        assertThat(small).isDone();
        assertThat(excess).isNotDone();

        first.close();
        Futures.getResult(large).close();

        assertThat(Futures.getResult(excess)).isNotNull();
    }

    @Test
    void overcommittedBytesCount() {
        MemoryReservation first = account.reserveBytes(7 * tenthBytes);
        MemoryReservation second = account.reserveBytes(7 * tenthBytes, true, () -> false);
        first.close();
        assertThat(account.tryReserveBytes(4 * tenthBytes)).isNull();

        second.close();

        assertThat(account.tryReserveBytes(4 * tenthBytes)).isNotNull();
    }

    @Test
    void suspendedReservationsAreBounded() {
        MemoryReservation first = account.reserveBytes(12 * tenthBytes);
        first.trySuspend();
        MemoryReservation second = account.reserveBytes(12 * tenthBytes);
        second.trySuspend();
        assertThat(account.tryReserveBytes(4 * tenthBytes)).isNull();

        first.close();
        second.trySuspend();

        assertThat(account.tryReserveBytes(4 * tenthBytes)).isNotNull();
    }

    @Test
    void accountAdmitsOneRequestBeyondItsMinimumUnderPressure() {
        writes.addBytes(50 * PERCENT_BYTES);
        FutureTask<MemoryReservation> first = startRequest(2 * tenthBytes);
        FutureTask<MemoryReservation> second = startRequest(2 * tenthBytes);
        assertThat(first).isDone();
        assertThat(second).isNotDone();

        writes.addBytes(-20 * PERCENT_BYTES);

        assertThat(Futures.getResult(second)).isNotNull();
    }

    @Test
    void exhaustedHeapServesOnlyTheMinimums() {
        writes.addBytes(90 * PERCENT_BYTES);
        FutureTask<MemoryReservation> large = startRequest(2 * tenthBytes);
        assertThat(large).isNotDone();
        assertThat(startRequest(tenthBytes)).isDone();
        MemoryAccount portals = tree.getAccount(MemoryUse.PORTALS);
        assertThat(portals.tryReserveBytes(5 * PERCENT_BYTES)).isNull();
        assertThat(portals.tryReserveBytes(PERCENT_BYTES)).isNotNull();

        writes.addBytes(-15 * PERCENT_BYTES);

        assertThat(Futures.getResult(large)).isNotNull();
    }

    @Test
    void otherAccountsCannotRefuseASmallPreparedStatement() {
        MemoryAccount statements = tree.getAccount(MemoryUse.NAMED_STATEMENTS);
        assertThat(statements.tryReserveBytes(5 * PERCENT_BYTES)).isNotNull();
        writes.addBytes(90 * PERCENT_BYTES);

        assertThat(statements.tryReserveBytes(PERCENT_BYTES)).isNull();
        assertThat(statements.tryReserveBytes(4096)).isNotNull();
    }

    @Test
    void interruptedRequestLetsLaterOnesProceed() {
        MemoryReservation first = account.reserveBytes(7 * tenthBytes);
        FutureTask<MemoryReservation> interrupted = startRequest(7 * tenthBytes);
        FutureTask<MemoryReservation> later = startRequest(5 * tenthBytes);

        interrupted.cancel(true);
        first.close();
        Futures.getResult(later).close();

        while (tree.getUsedBytes() > 0 || account.hasWaiters()) {
            Futures.sleep(Duration.ofMillis(1));
        }
        assertThat(tree.getWaiterCount()).isZero();
    }

    @Test
    void cachesGiveMemoryBackInProportionAndRegainIt() {
        AtomicLong largeLimit = registerFullCache(40 * PERCENT_BYTES);
        AtomicLong smallLimit = registerFullCache(20 * PERCENT_BYTES);

        writes.addBytes(40 * PERCENT_BYTES);
        assertThat(largeLimit.get()).isBetween(20 * PERCENT_BYTES - 2, 20 * PERCENT_BYTES + 2);
        assertThat(smallLimit.get()).isBetween(10 * PERCENT_BYTES - 2, 10 * PERCENT_BYTES + 2);

        writes.addBytes(-40 * PERCENT_BYTES);
        tree.getCaches().resizeCaches();
        assertThat(largeLimit).hasValue(40 * PERCENT_BYTES);
        assertThat(smallLimit).hasValue(20 * PERCENT_BYTES);
    }

    /** Returns the limit of a cache whose size equals its limit. */
    private AtomicLong registerFullCache(long maxBytes) {
        return tree.getCaches().registerCache(new AtomicLong(maxBytes), maxBytes, AtomicLong::get, AtomicLong::set);
    }

    /** Returns once the request is admitted or waiting. */
    private FutureTask<MemoryReservation> startRequest(long byteCount) {
        FutureTask<MemoryReservation> task = new FutureTask<>(() -> account.reserveBytes(byteCount));
        Thread thread = Thread.startVirtualThread(task);
        while (!task.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
            Futures.sleep(Duration.ofMillis(1));
        }
        return task;
    }
}
