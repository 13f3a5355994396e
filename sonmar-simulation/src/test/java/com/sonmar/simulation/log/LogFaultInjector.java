package com.sonmar.simulation.log;

import com.google.common.collect.Lists;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.environment.SimulatedNetwork;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Injects random, overlapping faults. The only limit is the fault model's: one damaged disk until its node is ready. */
public final class LogFaultInjector {
    public static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(5);

    private static final Duration MAX_FAULT_GAP = Duration.ofSeconds(4);

    private final LogCluster cluster;
    private final Scheduler scheduler;
    private final double duplicationRate;
    private final Map<String, Map<String, byte[]>> snapshotsByHost = new HashMap<>();
    private final List<Consumer<LogHost>> faults = Lists.newArrayList(
            host -> crashHost(host, host::kill),
            host -> crashHost(host, host::losePower),
            host -> host.disk.setNextForceFault(() -> crashHost(host, host::losePower)),
            host -> host.disk.setNextForceFault(() -> crashHost(host, host::kill)),
            host -> host.disk.setNextForceFault(() -> {}),
            host -> host.pause(drawDuration()),
            this::slowDisk,
            this::restartOnSlowCorruptDisk,
            this::fillDisk,
            this::isolateHost,
            this::cutRandomLinks,
            host -> damageDisk(host, host::wipeDisk),
            host -> damageDisk(host, () -> host.disk.restoreSnapshot(snapshotsByHost.get(host.name))),
            host -> damageDisk(host, () -> host.disk.corruptFiles(0.5)),
            this::corruptRunningDisk,
            _ -> cutMetadata(),
            _ -> degradeNetwork(),
            _ -> pauseClient(),
            _ -> cutAllPower());
    private LogHost damagedHost;
    private boolean hasLatentCorruption;
    private long lateLeaderEndNanos;
    private boolean isStopped;

    public LogFaultInjector(LogCluster cluster, double duplicationRate) {
        this.cluster = cluster;
        this.duplicationRate = duplicationRate;
        scheduler = cluster.scheduler;
        cluster.hosts.forEach(host -> snapshotsByHost.put(host.name, host.disk.takeSnapshot()));
    }

    /** Adds faults that leave a node answering but unable to work, each three times as likely as any other. */
    void addPartialFaults() {
        for (int count = 0; count < 3; count++) {
            faults.addAll(List.of(
                    this::blockRandomConnections,
                    this::throttleHost,
                    host -> cluster.network.cutLink(host.name, SimulatedEpochStore.HOST, MAX_FAULT_DURATION),
                    this::stopHostBesideFullDisk,
                    this::corruptUnreplicatedEntries));
        }
    }

    /** Adds a fault after which a sealed leader's entries still arrive, as likely as all the others together. */
    void addLateLeaderFaults() {
        faults.addAll(Collections.<Consumer<LogHost>>nCopies(faults.size(), _ -> delayCommitLeader()));
    }

    /** Watches and heartbeats announce a new epoch at once, so only a process that gets neither can still act in the sealed one. */
    private void delayCommitLeader() {
        if (!cluster.isReady() || scheduler.getNanos() < lateLeaderEndNanos) {
            return;
        }
        lateLeaderEndNanos = scheduler.getNanos() + MAX_FAULT_DURATION.toNanos();
        Epoch epoch = cluster.getRecords().getLast().epoch();
        LogHost host = cluster.getHost(epoch.getLeader());
        String receiver = scheduler.drawElement(epoch.getFollowers()).name();
        List<String> others = new ArrayList<>(cluster.listHostNames());
        others.removeAll(List.of(host.name, receiver));
        cluster.network.delayLink(
                host.name, receiver, scheduler.drawDelay(Duration.ofSeconds(1)).plusSeconds(1), MAX_FAULT_DURATION);
        for (String name : listProcessNames()) {
            if (others.contains(name)) {
                cutBothLinks(host.name, name, MAX_FAULT_DURATION);
                scheduler.schedule(
                        scheduler.drawDelay(Duration.ofMillis(600)).plusSeconds(1),
                        () -> cutBothLinks(receiver, name, Duration.ofSeconds(3)));
            } else {
                cutBothLinks(SimulatedEpochStore.HOST, name, MAX_FAULT_DURATION);
            }
        }
    }

    private void cutBothLinks(String first, String second, Duration duration) {
        cluster.network.cutLink(first, second, duration);
        cluster.network.cutLink(second, first, duration);
    }

    private void throttleHost(LogHost host) {
        Duration period = Duration.ofMillis(scheduler.random.nextInt(50, 900));
        host.throttleProcess(period, period.dividedBy(20), MAX_FAULT_DURATION);
    }

    private void blockRandomConnections(LogHost host) {
        boolean isOutbound = scheduler.drawChance(0.5);
        for (LogHost other : cluster.hosts) {
            if (other != host && scheduler.drawChance(0.8)) {
                cluster.network.blockConnections(
                        isOutbound ? host.name : other.name, isOutbound ? other.name : host.name, MAX_FAULT_DURATION);
            }
        }
    }

    /** The remaining node may then seal as the sole live holder, so its disk is the one to lose next. */
    private void stopHostBesideFullDisk(LogHost fullHost) {
        List<LogHost> others = new ArrayList<>(cluster.hosts);
        others.remove(fullHost);
        Collections.shuffle(others, scheduler.random);
        LogHost stoppedHost = others.getFirst();
        LogHost remainingHost = others.getLast();
        fullHost.disk.setCapacityBytes(Math.max(fullHost.disk.getUsedBytes(), LogCluster.SEGMENT_BYTES));
        scheduler.schedule(MAX_FAULT_DURATION, () -> fullHost.disk.setCapacityBytes(Long.MAX_VALUE / 2));
        if (scheduler.drawChance(0.5)) {
            slowDisk(stoppedHost);
        }
        scheduler.schedule(
                scheduler.drawDelay(Duration.ofSeconds(3)), () -> crashHost(stoppedHost, stoppedHost::losePower));
        scheduler.schedule(MAX_FAULT_DURATION, () -> {
            if (!isStopped && remainingHost.isRunning() && scheduler.drawChance(0.5)) {
                damageDisk(remainingHost, remainingHost::wipeDisk);
            }
        });
    }

    private void corruptUnreplicatedEntries(LogHost host) {
        for (LogHost other : cluster.hosts) {
            if (other != host && scheduler.drawChance(0.8)) {
                cluster.network.blockConnections(host.name, other.name, Duration.ofSeconds(1));
                if (scheduler.drawChance(0.5)) {
                    scheduler.schedule(Duration.ofMillis(500), () -> crashHost(other, other::losePower));
                }
            }
        }
        scheduler.schedule(Duration.ofMillis(900), () -> {
            if (!isStopped && host.isRunning()) {
                corruptRunningDisk(host);
            }
        });
    }

    public void injectFaults() {
        if (isStopped) {
            return;
        }
        LogHost host = scheduler.drawElement(cluster.hosts);
        if (host.isRunning()) {
            scheduler.drawElement(faults).accept(host);
        }
        LogHost snapshotHost = scheduler.drawElement(cluster.hosts);
        snapshotsByHost.put(snapshotHost.name, snapshotHost.disk.takeSnapshot());
        // Short gaps put the next fault inside the recovery from this one.
        Duration maxGap = scheduler.drawChance(0.5) ? MAX_FAULT_GAP : Duration.ofMillis(500);
        scheduler.schedule(scheduler.drawDelay(maxGap), this::injectFaults);
    }

    /** Every fault ends by itself within {@link #MAX_FAULT_DURATION}. */
    public void stop() {
        isStopped = true;
        cluster.hosts.forEach(host -> host.disk.setNextForceFault(null));
    }

    private Duration drawDuration() {
        return scheduler.drawDelay(scheduler.drawChance(0.3) ? Duration.ofMillis(100) : MAX_FAULT_DURATION);
    }

    private void crashHost(LogHost host, Runnable crash) {
        if (host.isRunning()) {
            crash.run();
            scheduler.schedule(drawDuration(), host::start);
        }
    }

    private void cutAllPower() {
        cluster.hosts.forEach(host -> crashHost(host, host::losePower));
    }

    private boolean canDamageDisk() {
        return !hasLatentCorruption && (damagedHost == null || damagedHost.isReady());
    }

    private void damageDisk(LogHost host, Runnable damage) {
        if (canDamageDisk()) {
            damagedHost = host;
            crashHost(host, host::losePower);
            damage.run();
        }
    }

    /** The node finds only the corrupt entries that it reads, so the damage lasts until a restart has verified all. */
    private void corruptRunningDisk(LogHost host) {
        if (canDamageDisk()) {
            damagedHost = host;
            hasLatentCorruption = true;
            host.disk.corruptFiles(1);
            scheduler.schedule(drawDuration(), () -> {
                hasLatentCorruption = false;
                crashHost(host, host::kill);
            });
        }
    }

    /** The node takes part in seals long before it has verified its segments. */
    private void restartOnSlowCorruptDisk(LogHost host) {
        damageDisk(host, () -> host.disk.corruptFiles(0.5));
        host.setMaxDiskDelay(Duration.ofMillis(300));
        scheduler.schedule(MAX_FAULT_DURATION, () -> host.setMaxDiskDelay(Duration.ofMillis(2)));
    }

    private void slowDisk(LogHost host) {
        host.setMaxDiskDelay(Duration.ofSeconds(2));
        scheduler.schedule(drawDuration(), () -> host.setMaxDiskDelay(Duration.ofMillis(2)));
    }

    /** It leaves room for the identity file of a node that starts meanwhile. */
    private void fillDisk(LogHost host) {
        host.disk.setCapacityBytes(host.disk.getUsedBytes() + scheduler.random.nextInt(LogCluster.SEGMENT_BYTES));
        scheduler.schedule(drawDuration(), () -> host.disk.setCapacityBytes(Long.MAX_VALUE / 2));
    }

    /** Cuts a node off from the other log nodes, while clients and the metadata still reach it. */
    private void isolateHost(LogHost host) {
        Duration duration = drawDuration();
        for (LogHost other : cluster.hosts) {
            if (other != host) {
                cluster.network.cutLink(host.name, other.name, duration);
                cluster.network.cutLink(other.name, host.name, duration);
            }
        }
        if (scheduler.drawChance(0.5)) {
            cluster.network.cutLink(SimulatedEpochStore.HOST, host.name, duration);
        }
    }

    private void cutRandomLinks(LogHost host) {
        for (String other : listProcessNames()) {
            if (!other.equals(host.name) && scheduler.drawChance(0.4)) {
                boolean isOutbound = scheduler.drawChance(0.5);
                cluster.network.cutLink(isOutbound ? host.name : other, isOutbound ? other : host.name, drawDuration());
            }
        }
    }

    private void cutMetadata() {
        listProcessNames().forEach(name -> cluster.network.cutLink(SimulatedEpochStore.HOST, name, drawDuration()));
    }

    private List<String> listProcessNames() {
        return Stream.concat(
                        cluster.hosts.stream().map(host -> host.name),
                        cluster.clientProcesses.stream().map(process -> process.name))
                .toList();
    }

    private void degradeNetwork() {
        cluster.network.setConditions(new SimulatedNetwork.Conditions(
                scheduler.drawDelay(Duration.ofMillis(100)), scheduler.random.nextDouble(0.2), duplicationRate, 0.05));
        scheduler.schedule(drawDuration(), () -> cluster.network.setConditions(SimulatedNetwork.Conditions.HEALTHY));
    }

    private void pauseClient() {
        scheduler.drawElement(cluster.clientProcesses).pause(drawDuration());
    }
}
