package com.sonmar.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoarseTimeoutsTest {
    @Test
    void expiresShortTimeoutsWhileALongOneIsPending() {
        CompletableFuture<String> pending =
                CoarseTimeouts.completeOnTimeout(new CompletableFuture<>(), "expired", Duration.ofDays(1));

        IntStream.range(0, 200).parallel().forEach(index -> {
            long startNanos = System.nanoTime();
            Duration timeout = Duration.ofNanos(index * 5_000L);
            assertThat(CoarseTimeouts.completeOnTimeout(new CompletableFuture<>(), index, timeout))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(index);
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(timeout.toNanos());
        });

        assertThat(pending.complete("answered")).isTrue();
    }
}
