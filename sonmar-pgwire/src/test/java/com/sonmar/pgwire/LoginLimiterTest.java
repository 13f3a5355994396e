package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoginLimiterTest {
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @AfterEach
    void stopTimer() {
        timer.shutdownNow();
    }

    @Test
    void aLoginBeyondTheLimitWaitsForTheEndOfAnother() throws InterruptedException {
        LoginLimiter limiter = new LoginLimiter(1, Duration.ofDays(1), Duration.ZERO, () -> false, timer);
        Runnable endFirst = limiter.startLogin();
        endFirst.run();
        endFirst.run();
        Runnable endSecond = limiter.startLogin();
        Thread third = Thread.ofPlatform().daemon().start(limiter::startLogin);
        assertThat(third.join(Duration.ofMillis(100))).isFalse();
        endSecond.run();
        third.join();
    }

    @Test
    void aLoginWaitsForTheEndOfABacklogOrForTheDelay() throws InterruptedException {
        AtomicBoolean hasBacklog = new AtomicBoolean(true);
        var _ = new LoginLimiter(1, Duration.ofDays(1), Duration.ofMillis(1), hasBacklog::get, timer).startLogin();

        LoginLimiter limiter = new LoginLimiter(1, Duration.ofDays(1), Duration.ofDays(1), hasBacklog::get, timer);
        Thread login = Thread.ofPlatform().daemon().start(limiter::startLogin);
        assertThat(login.join(Duration.ofMillis(100))).isFalse();
        hasBacklog.set(false);
        login.join();
    }

    @Test
    void aSilentClientLosesItsPermit() throws InterruptedException {
        LoginLimiter limiter = new LoginLimiter(1, Duration.ofMillis(1), Duration.ZERO, () -> false, timer);
        var _ = limiter.startLogin();
        assertThat(Thread.ofPlatform().daemon().start(limiter::startLogin).join(Duration.ofMinutes(1)))
                .isTrue();
    }
}
