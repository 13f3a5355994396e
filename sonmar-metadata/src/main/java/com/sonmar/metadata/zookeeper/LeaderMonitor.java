package com.sonmar.metadata.zookeeper;

import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election when ZooKeeper's leader answers no heartbeat while the third server does. ZooKeeper's own timeout is
 * much longer, because it also bounds an fsync.
 */
final class LeaderMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMonitor.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

    /** It counts heartbeats and not time, so that this process's own pause starts no election. */
    private static final int MAX_MISSED_COUNT = 8;

    private final List<NodeAddress> otherServers;
    private final RpcClient rpcClient;
    private final Consumer<NodeAddress> leaveIfLeader;
    private final AtomicIntegerArray missedCounts = new AtomicIntegerArray(2);
    private final Thread thread;

    LeaderMonitor(List<NodeAddress> otherServers, RpcClient rpcClient, Consumer<NodeAddress> leaveIfLeader) {
        this.otherServers = otherServers;
        this.rpcClient = rpcClient;
        this.leaveIfLeader = leaveIfLeader;
        thread = Thread.ofVirtual().name("leader-monitor").start(this::sendHeartbeats);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void sendHeartbeats() {
        try {
            while (!otherServers.isEmpty()) {
                Thread.sleep(HEARTBEAT_INTERVAL);
                IntStream.range(0, otherServers.size()).forEach(this::checkServer);
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped monitoring the leader");
        }
    }

    private void checkServer(int index) {
        NodeAddress server = otherServers.get(index);
        // Only once for each silence: after a partition, ZooKeeper may reconnect before the heartbeats do.
        if (missedCounts.getAndIncrement(index) == MAX_MISSED_COUNT
                && missedCounts.get(1 - index) < MAX_MISSED_COUNT / 2) {
            leaveIfLeader.accept(server);
        }
        rpcClient
                .call(
                        server,
                        ClusterClock.GET_TIME,
                        new ClusterClock.TimeRequest(),
                        HEARTBEAT_INTERVAL.multipliedBy(MAX_MISSED_COUNT))
                .thenRun(() -> missedCounts.set(index, 0));
    }
}
