package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class TieringPeersTest {
    @Test
    void requestEndsAtItsTimeout() throws InterruptedException {
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        CompletableFuture<Boolean> reply = TieringPeers.serveRequest(executor, Duration.ofMillis(100), () -> {
            Futures.sleep(Duration.ofHours(1));
            return true;
        });

        assertThatThrownBy(reply::join).hasCauseInstanceOf(TimeoutException.class);
        executor.shutdown();
        assertThat(executor.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    }
}
