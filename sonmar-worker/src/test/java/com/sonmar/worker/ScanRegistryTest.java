package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScanRegistryTest {
    @Test
    void runningScanIsInterruptedSoonAfterItsLastPoll() {
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        try (ScanRegistry scans = new ScanRegistry()) {
            var _ = scans.start(1, _ -> {
                try {
                    return Futures.getResult(new CompletableFuture<ScanResult>());
                } finally {
                    end.complete(Thread.currentThread().isInterrupted());
                }
            });
            long polledNanos = System.nanoTime();
            scans.cancelAbandonedScans(polledNanos);
            assertThat(scans.getScanCount()).isOne();
            scans.cancelAbandonedScans(polledNanos + Duration.ofSeconds(6).toNanos());
            assertThat(end).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(true);
        }
    }
}
