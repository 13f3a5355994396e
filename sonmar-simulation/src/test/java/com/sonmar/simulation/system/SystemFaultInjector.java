package com.sonmar.simulation.system;

import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedNetwork;
import com.sonmar.simulation.environment.SimulatedObjectStore;
import com.sonmar.simulation.environment.SimulatedZooKeeper;
import com.sonmar.simulation.environment.ThreadedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Random, overlapping faults of the gateways, workers, tiering nodes, metadata and object store. */
final class SystemFaultInjector {
    /** Longer than a session's timeout plus the retention, so that a paused node finds its files and version gone. */
    static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(12);

    /** The steps of the protocols, as patterns of a request's description. */
    private static final List<Pattern> CRITICAL_REQUESTS = Stream.of(
                    "write /sonmar/catalog .*task-leases",
                    "write /sonmar/catalog .*task-leases",
                    "write /sonmar/catalog ",
                    "write /sonmar/catalog /sonmar/pending-change",
                    "write /sonmar/catalog /sonmar/catalog/[0-9]+ .*/sonmar/pending-change$",
                    "write /sonmar/horizon$",
                    "write /sonmar/horizon .*/pins/",
                    "write /sonmar/tasks/",
                    "read /sonmar/(pins|ended-pins|task-leases|catalog)/$",
                    "PUT .*parquet",
                    "PUT .*metadata.json",
                    "PUT .*/log/",
                    "LIST ",
                    "DELETE ",
                    "log.stage",
                    "log.commit",
                    "log.write-barrier",
                    "log.cut",
                    "log.trim",
                    "worker")
            .map(Pattern::compile)
            .toList();

    private final SystemCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final RequestTriggers triggers;
    private final List<Consumer<RoleHost>> hostFaults = List.of(
            host -> host.crash(drawDuration()),
            host -> host.shutDown(drawDuration()),
            host -> host.getProcess().pause(drawDuration()),
            host -> host.getProcess().pause(drawDuration()),
            host -> cutLinks(host.name, SimulatedZooKeeper.HOST),
            host -> cutLinks(host.name, SimulatedObjectStore.HOST),
            this::cutRandomLinks,
            this::expireSessions,
            this::delayNextRequests,
            this::stallThreads);
    private final List<Runnable> sharedFaults = List.of(this::degradeObjectStore, this::lagFollowers, this::skewClock);
    private boolean hasSkewedClock;
    private boolean isStopped;

    SystemFaultInjector(SystemCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
        network = cluster.network;
        triggers = new RequestTriggers(cluster);
    }

    void injectFaults(Duration maxGap) {
        if (isStopped) {
            return;
        }
        Consumer<RoleHost> fault = scheduler.drawElement(hostFaults);
        switch (scheduler.random.nextInt(6)) {
            case 0 -> scheduler.drawElement(sharedFaults).run();
            case 1 -> fault.accept(scheduler.drawElement(cluster.listHosts()));
            case 2 -> triggers.addTrigger(scheduler.drawElement(CRITICAL_REQUESTS), _ -> sleepIfThread(drawDuration()));
            default ->
                triggers.addTrigger(scheduler.drawElement(CRITICAL_REQUESTS), host -> {
                    fault.accept(host);
                    // Otherwise the request leaves before a crash or a pause takes effect.
                    if (scheduler.drawChance(0.5)) {
                        sleepIfThread(Duration.ofNanos(1));
                    }
                });
        }
        scheduler.schedule(scheduler.drawDelay(maxGap), () -> injectFaults(maxGap));
    }

    /** Every fault ends by itself within {@link #MAX_FAULT_DURATION}. */
    void stop() {
        isStopped = true;
        triggers.clear();
    }

    private static void sleepIfThread(Duration duration) {
        if (Thread.currentThread().isVirtual()) {
            LockSupport.parkNanos(duration.toNanos());
        }
    }

    private Duration drawDuration() {
        return scheduler.drawDelay(
                scheduler.drawElement(List.of(Duration.ofMillis(300), Duration.ofSeconds(4), MAX_FAULT_DURATION)));
    }

    /** Loses the replies, and in half of the cases the requests too. */
    private void cutLinks(String host, String server) {
        Duration duration = drawDuration();
        network.cutLink(server, host, duration);
        if (scheduler.drawChance(0.5)) {
            network.cutLink(host, server, duration);
        }
    }

    private void cutRandomLinks(RoleHost host) {
        Stream.concat(
                        cluster.log.listHostNames().stream(),
                        cluster.listHosts().stream().map(other -> other.name))
                .filter(_ -> scheduler.drawChance(0.4))
                .forEach(other -> cutLinks(host.name, other));
    }

    private void expireSessions(RoleHost host) {
        cluster.datacenter.zooKeeper.expireSessions(host.name);
    }

    private void delayNextRequests(RoleHost host) {
        network.delayNextMessage(host.name, SimulatedZooKeeper.HOST, drawDuration());
        network.delayNextMessage(host.name, SimulatedObjectStore.HOST, drawDuration());
    }

    private void stallThreads(RoleHost host) {
        ThreadedProcess process = host.getProcess();
        process.setStallRate(0.05);
        scheduler.schedule(drawDuration(), () -> process.setStallRate(0));
    }

    private void degradeObjectStore() {
        SimulatedObjectStore store = cluster.datacenter.objectStore;
        store.setConditions(
                scheduler.drawDelay(Duration.ofMillis(1500)), scheduler.drawElement(List.of(0.0, 0.3, 1.0)));
        scheduler.schedule(drawDuration(), () -> store.setConditions(Duration.ofMillis(10), 0));
    }

    private void lagFollowers() {
        SimulatedZooKeeper zooKeeper = cluster.datacenter.zooKeeper;
        zooKeeper.setMaxFollowerLag(Duration.ofSeconds(3));
        scheduler.schedule(drawDuration(), () -> zooKeeper.setMaxFollowerLag(Duration.ofMillis(5)));
    }

    /** The fault model allows one wrong wall clock at a time. */
    private void skewClock() {
        if (!hasSkewedClock) {
            hasSkewedClock = true;
            Consumer<Duration> clock = scheduler.drawChance(0.3)
                    ? scheduler.drawElement(cluster.timeServers)::setClockSkew
                    : scheduler.drawElement(cluster.listHosts())::setClockSkew;
            clock.accept(Duration.ofSeconds(scheduler.random.nextInt(-3600, 3600)));
            scheduler.schedule(drawDuration(), () -> {
                clock.accept(Duration.ZERO);
                hasSkewedClock = false;
            });
        }
    }
}
