package com.sonmar.simulation.system;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Concurrent clients, each of which runs random operations on random gateways. */
final class ClientPool {
    private final SystemCluster cluster;
    private final Scheduler scheduler;
    private boolean isStopped;

    ClientPool(SystemCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
    }

    /** Returns a future that completes after {@link #stopClients}. */
    CompletableFuture<Boolean> startClient(List<Runnable> operations, int maxGapMillis) {
        return cluster.client.submit(() -> {
            while (true) {
                for (long millis = scheduler.random.nextLong(maxGapMillis); millis >= 0 && !isStopped; millis -= 1000) {
                    Futures.sleep(Duration.ofMillis(Math.min(millis, 1000) + 1));
                }
                if (isStopped) {
                    return true;
                }
                scheduler.drawElement(operations).run();
            }
        });
    }

    void stopClients() {
        isStopped = true;
    }

    RoleHost drawGateway() {
        return scheduler.drawElement(cluster.gateways);
    }

    /** Returns the gateway of each attempt of a write. */
    List<RoleHost> drawAttempts() {
        return Stream.generate(this::drawGateway)
                .limit(scheduler.drawChance(0.5) ? 1 : 3)
                .toList();
    }
}
