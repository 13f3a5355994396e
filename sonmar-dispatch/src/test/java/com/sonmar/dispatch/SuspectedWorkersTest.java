package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SuspectedWorkersTest {
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member SCANNER = new Member("scanner", Role.SCANNER, 1, "a", ADDRESS, ADDRESS);

    @Test
    void suspectsAWorkerUntilItAnswersAProbe() {
        AtomicInteger probeCount = new AtomicInteger();
        Semaphore probeResults = new Semaphore(2);
        SuspectedWorkers suspects = new SuspectedWorkers(Duration.ofMillis(1), _ -> {
            boolean hasReply = probeCount.incrementAndGet() == 3;
            probeResults.acquireUninterruptibly();
            return hasReply;
        });

        suspects.addWorker(SCANNER);
        await().until(() -> probeCount.get() == 3);
        assertThat(suspects.containsWorker(SCANNER)).isTrue();

        probeResults.release();
        await().until(() -> !suspects.containsWorker(SCANNER));
    }
}
