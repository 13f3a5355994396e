package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.Test;

class SessionRetryTest extends SingleServerTest {
    @Test
    void retriesAFirstAttemptThatLostARaceAfterTheTimeout() {
        ZooKeeperSession session = ensemble.connect(
                        TestEnsemble.createMember("client"), Map.of("metadata.request-timeout", "1s"))
                .getSession();
        AtomicInteger attemptCount = new AtomicInteger();

        session.runUpdate("create a node", _ -> {
            if (attemptCount.incrementAndGet() == 1) {
                Thread.sleep(1100);
                throw new KeeperException.NodeExistsException();
            }
        });

        assertThat(attemptCount).hasValue(2);
    }
}
