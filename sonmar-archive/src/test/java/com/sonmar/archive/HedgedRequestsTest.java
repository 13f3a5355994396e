package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HedgedRequestsTest {
    @Test
    @Timeout(60)
    void repeatsAStalledReadAndCancelsIt() throws InterruptedException {
        AtomicInteger requestCount = new AtomicInteger();
        CountDownLatch canceled = new CountDownLatch(1);
        byte[] bytes = new HedgedRequests().runRead(1, () -> {
            if (requestCount.incrementAndGet() == 1) {
                try {
                    Thread.sleep(Duration.ofHours(1));
                } finally {
                    canceled.countDown();
                }
            }
            return new byte[] {7};
        });
        assertThat(bytes).containsExactly(7);
        assertThat(requestCount).hasValue(2);
        canceled.await();
    }
}
