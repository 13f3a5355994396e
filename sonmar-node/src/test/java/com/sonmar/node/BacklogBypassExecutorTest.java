package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BacklogBypassExecutorTest {
    private final AtomicBoolean hasBacklog = new AtomicBoolean();
    private final AtomicLong nowNanos = new AtomicLong();
    private final BacklogBypassExecutor executor = new BacklogBypassExecutor(hasBacklog::get, nowNanos::get);

    @Test
    void tasksRunOnPlatformThreadsUntilThePeriodAfterABacklogEnds() {
        assertThat(runsOnVirtualThread()).isTrue();

        hasBacklog.set(true);
        assertThat(runsOnVirtualThread()).isFalse();

        hasBacklog.set(false);
        nowNanos.addAndGet(BacklogBypassExecutor.BYPASS_PERIOD.toNanos() - 1);
        assertThat(runsOnVirtualThread()).isFalse();

        nowNanos.incrementAndGet();
        assertThat(runsOnVirtualThread()).isTrue();
    }

    private boolean runsOnVirtualThread() {
        return CompletableFuture.supplyAsync(() -> Thread.currentThread().isVirtual(), executor)
                .join();
    }
}
