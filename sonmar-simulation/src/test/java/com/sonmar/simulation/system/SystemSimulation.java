package com.sonmar.simulation.system;

import com.sonmar.simulation.agent.CarrierThread;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogFaultInjector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** One seeded run: the workload under random faults, then progress without faults, then the checkers. */
final class SystemSimulation {
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(25);

    /** @param historyHash differs, almost surely, if any time or result does */
    record Outcome(long eventCount, int historyHash, long successCount, long failureCount, long rerunCount) {}

    private SystemSimulation() {}

    static Outcome runSeed(long seed) {
        return runSimulation(new Scheduler(seed), SystemWorkload::new);
    }

    static Outcome runSeedWithErasures(long seed) {
        return runSimulation(new Scheduler(seed), ErasureWorkload::new);
    }

    static Outcome runSimulation(
            Scheduler scheduler, BiFunction<SystemCluster, RecordingClient, SqlWorkload> createWorkload) {
        return CarrierThread.runSimulation(() -> {
            try (SystemCluster cluster =
                    new SystemCluster(scheduler, scheduler.random.nextInt(1, 4), drawSettings(scheduler))) {
                RecordingClient client = new RecordingClient(cluster);
                return runWorkload(cluster, client, createWorkload.apply(cluster, client));
            }
        });
    }

    private static Map<String, String> drawSettings(Scheduler scheduler) {
        return Map.of(
                "tiering.purge-delay",
                "2s",
                "tiering.interval",
                scheduler.drawElement(List.of("2s", "4s", "8s")),
                "tiering.shared-round-rows",
                scheduler.drawElement(List.of("1", "1000")),
                "cache.worker-count",
                scheduler.drawElement(List.of("1", "2")),
                "tiering.offload-interval",
                scheduler.drawElement(List.of("2s", "1h")),
                "tiering.round-rows-per-shard",
                scheduler.drawElement(List.of("1", "1000")));
    }

    private static Outcome runWorkload(SystemCluster cluster, RecordingClient client, SqlWorkload workload) {
        Scheduler scheduler = cluster.scheduler;
        SystemFaultInjector faults = new SystemFaultInjector(cluster);
        LogFaultInjector logFaults = new LogFaultInjector(cluster.log, 0);
        cluster.runScript(workload::createTables);

        CompletableFuture<Void> clients = workload.start();
        client.setCancellationRate(0.02);
        faults.injectFaults(Duration.ofMillis(scheduler.drawElement(List.of(1000, 2000, 5000))));
        if (scheduler.drawChance(0.4)) {
            logFaults.injectFaults();
        }
        scheduler.runFor(FAULT_PERIOD);
        faults.stop();
        logFaults.stop();
        client.setCancellationRate(0);
        workload.stop();

        cluster.runScript(() -> {
            clients.join();
            workload.verifyProgress();
        });
        SystemHistory history = client.history;
        workload.checkPromises();
        return new Outcome(
                scheduler.getEventCount(),
                (workload.listReads().toString() + history.writes + history.audits).hashCode(),
                workload.listReads().size()
                        + history.writes.stream()
                                .filter(write -> write.isAcknowledgedBefore(Long.MAX_VALUE))
                                .count(),
                history.failures.size(),
                workload.countReruns());
    }
}
