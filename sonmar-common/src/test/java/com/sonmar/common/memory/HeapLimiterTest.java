package com.sonmar.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class HeapLimiterTest {
    private final HeapLimiter limiter = new HeapLimiter("tests", 0.5, Duration.ofMinutes(1));
    private final long tenthBytes = limiter.getCapacityBytes() / 10;

    @Test
    void smallRequestsOvertakeOnlyWithinTheCapacityThatTheOldestDoesNotNeed() {
        HeapLimiter.Reservation first = limiter.reserveBytes(4 * tenthBytes);
        FutureTask<HeapLimiter.Reservation> large = startRequest(7 * tenthBytes);
        FutureTask<HeapLimiter.Reservation> small = startRequest(2 * tenthBytes);
        FutureTask<HeapLimiter.Reservation> excess = startRequest(2 * tenthBytes);
        assertThat(small).isDone();
        assertThat(excess).isNotDone();

        first.close();
        Futures.getResult(large).close();

        assertThat(Futures.getResult(excess)).isNotNull();
    }

    @Test
    void overcommittedBytesCount() {
        HeapLimiter.Reservation first = limiter.reserveBytes(7 * tenthBytes);
        HeapLimiter.Reservation second = limiter.reserveBytes(7 * tenthBytes, true);
        first.close();
        assertThat(limiter.tryReserveBytes(4 * tenthBytes)).isNull();

        second.close();

        assertThat(limiter.tryReserveBytes(4 * tenthBytes)).isNotNull();
    }

    @Test
    void suspendedReservationsAreBounded() {
        HeapLimiter.Reservation first = limiter.reserveBytes(12 * tenthBytes);
        first.markSuspended();
        HeapLimiter.Reservation second = limiter.reserveBytes(12 * tenthBytes);
        second.markSuspended();
        assertThat(limiter.tryReserveBytes(4 * tenthBytes)).isNull();

        first.close();
        second.markSuspended();

        assertThat(limiter.tryReserveBytes(4 * tenthBytes)).isNotNull();
    }

    /** Returns once the request is admitted or waiting. */
    private FutureTask<HeapLimiter.Reservation> startRequest(long byteCount) {
        FutureTask<HeapLimiter.Reservation> task = new FutureTask<>(() -> limiter.reserveBytes(byteCount));
        Thread thread = Thread.startVirtualThread(task);
        while (!task.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
            Futures.sleep(Duration.ofMillis(1));
        }
        return task;
    }
}
