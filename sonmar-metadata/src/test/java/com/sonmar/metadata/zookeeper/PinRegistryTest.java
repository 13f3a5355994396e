package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.PinRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PinRegistryTest extends SingleServerTest {
    @Test
    void horizonStopsAtTheOldestOpenPin() {
        ZooKeeperMetadataClient expiry = connectWithRetention("expiry", "0");
        PinRegistry pins = ensemble.connect("gateway").getPinRegistry();
        addVersions(expiry, 5);
        Pin newer = pins.acquire(4);
        Pin first = pins.acquire(2);
        Pin second = pins.acquire(2);

        first.close();
        first.close();
        assertThat(expiry.getPinRegistry().advanceHorizon()).isEqualTo(2);
        assertFails(() -> pins.acquire(1), SqlState.SNAPSHOT_TOO_OLD);
        second.close();
        await().until(() -> expiry.getPinRegistry().advanceHorizon() == 4);
        newer.close();
        await().until(() -> expiry.getPinRegistry().advanceHorizon() == 5);
    }

    @Test
    void retentionCountsFromTheEndOfTheLastPin() {
        ZooKeeperMetadataClient client = connectWithRetention("gateway", "1h");
        addVersions(client, 5);
        client.getPinRegistry().acquire(2).close();

        assertThat(client.getPinRegistry().advanceHorizon()).isEqualTo(2);
        PinRegistry shortRetention = connectWithRetention("expiry", "200ms").getPinRegistry();
        await().until(() -> shortRetention.advanceHorizon() == 5);
    }

    @Test
    void abandonedPinEndsOnlyAfterABarrierAndIsRetained() {
        ZooKeeperMetadataClient gateway = ensemble.connect("gateway");
        PinRegistry shortRetention = connectWithRetention("short", "0").getPinRegistry();
        AtomicInteger barrierCount = new AtomicInteger();
        addVersions(gateway, 5);
        gateway.getPinRegistry().acquire(3);
        shortRetention.endAbandonedPins(barrierCount::incrementAndGet);
        gateway.close();
        assertThat(shortRetention.advanceHorizon()).isEqualTo(3);

        shortRetention.endAbandonedPins(barrierCount::incrementAndGet);

        assertThat(barrierCount).hasValue(1);
        assertThat(connectWithRetention("long", "1h").getPinRegistry().advanceHorizon())
                .isEqualTo(3);
        assertThat(shortRetention.advanceHorizon()).isEqualTo(5);
    }

    @Test
    void pinIsRestoredInTheNextSession() throws Exception {
        ZooKeeperMetadataClient gateway = ensemble.connect("gateway");
        ZooKeeperMetadataClient expiry = connectWithRetention("expiry", "0");
        addVersions(gateway, 5);
        gateway.getPinRegistry().acquire(3);

        expireSession(gateway);
        await().until(() -> !expiry.getSession()
                .getZooKeeper()
                .getChildren(Znodes.PIN_LEASES, false)
                .isEmpty());
        assertThat(expiry.getPinRegistry().advanceHorizon()).isEqualTo(3);
    }

    @Test
    void coveredVersionsAreServedWithoutAQuorum() throws Exception {
        ZooKeeperMetadataClient gateway = ensemble.connect("gateway");
        addVersions(gateway, 5);
        gateway.getPinRegistry().acquire(3);
        ensemble.stopServer(0);

        assertThat(gateway.getPinRegistry().acquire(4).getVersion()).isEqualTo(4);
        assertThat(gateway.getCatalogStore().getVersion(4).getVersion()).isEqualTo(4);
    }

    /** Each step races the advance to a version with one pin just below it, and with a stream of pins on it. */
    @Test
    void concurrentAdvanceNeverPassesAPinAndIsNotStarved() {
        ZooKeeperMetadataClient expiry = connectWithRetention("expiry", "0");
        List<ZooKeeperMetadataClient> readers = List.of(ensemble.connect("first"), ensemble.connect("second"));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int step = 0; step < 60; step++) {
                long version = expiry.getCatalogStore().addContentVersion().getVersion();
                AtomicBoolean advancing = new AtomicBoolean(true);
                Duration delay = Duration.ofNanos(step * 100_000L);
                List<Future<?>> tasks = new ArrayList<>();
                readers.forEach(reader -> tasks.add(executor.submit(() -> {
                    Futures.sleep(delay);
                    checkPin(reader, version - 1);
                    while (advancing.get()) {
                        checkPin(reader, version);
                    }
                })));
                try {
                    await().pollDelay(Duration.ZERO)
                            .pollInterval(Duration.ofMillis(1))
                            .until(() -> expiry.getPinRegistry().advanceHorizon() == version);
                } finally {
                    advancing.set(false);
                }
                tasks.forEach(Futures::getResult);
            }
        }
    }

    private static void checkPin(ZooKeeperMetadataClient reader, long version) {
        try (Pin pin = reader.getPinRegistry().acquire(version)) {
            Horizon stored = reader.getSession().run("read the horizon", zooKeeper -> {
                ZooKeeperSession.synchronize(zooKeeper);
                return Horizon.read(zooKeeper, null, null);
            });
            assertThat(stored.version()).isLessThanOrEqualTo(pin.getVersion());
        } catch (SonmarException e) {
            assertThat(e.getState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
        }
    }

    private ZooKeeperMetadataClient connectWithRetention(String name, String retention) {
        return ensemble.connect(TestEnsemble.createMember(name), Map.of("cut.retention", retention));
    }

    private static void addVersions(MetadataClient client, int count) {
        for (int index = 0; index < count; index++) {
            client.getCatalogStore().addContentVersion();
        }
    }
}
