package com.sonmar.metadata.zookeeper;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The median of the metadata servers' wall clocks, so that one wrong clock, here or on a server, changes neither
 * {@code now()} nor retention. Between polls, and without a majority of replies, it advances with the monotonic clock.
 */
final class ClusterClock implements InstantSource {
    /** Returns a server's wall clock in milliseconds since 1970. */
    static final RpcMethod<TimeRequest, Long> GET_TIME =
            new RpcMethod<>("metadata.getTime", TimeRequest.class, Long.class);

    /** A local clock within this distance of the median is used as it is, being more precise. */
    private static final long TOLERANCE_MILLIS = 250;

    /** A reply is off by at most half of its round trip. */
    private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(400);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final List<NodeAddress> servers;
    private final RpcClient rpcClient;
    private final InstantSource localClock;

    /** The cluster's time minus the monotonic clock. */
    private volatile long offsetMillis;

    record TimeRequest() {}

    ClusterClock(List<NodeAddress> servers, RpcClient rpcClient, InstantSource localClock) {
        this.servers = servers;
        this.rpcClient = rpcClient;
        this.localClock = localClock;
        offsetMillis = localClock.millis() - getMonotonicMillis();
    }

    /** Polls the servers now, blocking, and then periodically until {@code session} is closed. */
    ClusterClock startPolling(ZooKeeperSession session) {
        pollServers();
        session.startTask("cluster-clock", task -> {
            Futures.sleep(POLL_INTERVAL);
            pollServers();
            task.signal();
        });
        return this;
    }

    @Override
    public Instant instant() {
        Instant localTime = localClock.instant();
        long clusterMillis = getMonotonicMillis() + offsetMillis;
        return Math.abs(localTime.toEpochMilli() - clusterMillis) <= TOLERANCE_MILLIS
                ? localTime
                : Instant.ofEpochMilli(clusterMillis);
    }

    /** The current estimate votes in place of a server that does not reply. */
    void pollServers() {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            List<OptionalLong> offsets = servers.stream().map(this::measureOffset).toList().stream()
                    .map(Futures::getResult)
                    .toList();
            if (offsets.stream().filter(OptionalLong::isPresent).count() > servers.size() / 2) {
                offsetMillis = offsets.stream()
                        .mapToLong(offset -> offset.orElse(offsetMillis))
                        .sorted()
                        .toArray()[servers.size() / 2];
                return;
            }
        }
    }

    private CompletableFuture<OptionalLong> measureOffset(NodeAddress server) {
        long startMillis = getMonotonicMillis();
        return rpcClient
                .call(server, GET_TIME, new TimeRequest(), MAX_ROUND_TRIP)
                .handle((serverMillis, failure) -> {
                    // A pause of this process can delay the reply past its timeout.
                    long roundTripMillis = getMonotonicMillis() - startMillis;
                    return failure == null && roundTripMillis <= MAX_ROUND_TRIP.toMillis()
                            ? OptionalLong.of(serverMillis - startMillis - roundTripMillis / 2)
                            : OptionalLong.empty();
                });
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
