package com.sonmar.metadata.zookeeper;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The median of the metadata servers' wall clocks, so that one wrong clock, here or on a server, changes neither
 * {@code now()} nor retention. Between polls, and without a majority of replies, it advances with the monotonic clock.
 * The local clock has no vote against a server, because it may be wrong together with the server in its zone. Each server
 * keeps this clock too, for a process that starts while it cannot reach all three.
 */
final class ClusterClock implements InstantSource {
    /** Returns a server's wall clock in milliseconds since 1970. */
    static final RpcMethod<TimeRequest, Long> GET_TIME =
            new RpcMethod<>("metadata.getTime", TimeRequest.class, Long.class);

    /** Returns a server's {@link #getConfirmedTime} in milliseconds since 1970. */
    static final RpcMethod<TimeRequest, Long> GET_CLUSTER_TIME =
            new RpcMethod<>("metadata.getClusterTime", TimeRequest.class, Long.class);

    /** A local clock within this distance of the median is used as it is, being more precise. */
    private static final long TOLERANCE_MILLIS = 250;

    /** A reply is off by at most half of its round trip. */
    private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(400);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    private static final Duration UNCONFIRMED_POLL_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_ATTEMPT_COUNT = 10;

    /** Each of these attempts doubles the permitted round trip. */
    private static final int MAX_UNCONFIRMED_ATTEMPT_COUNT = 4;

    private final List<NodeAddress> servers;
    private final RpcClient rpcClient;
    private final InstantSource localClock;

    /** The cluster's time minus the monotonic clock. */
    private volatile long offsetMillis;

    /** Whether the servers have ever determined {@link #offsetMillis}. */
    private volatile boolean isConfirmed;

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
        session.startTask("cluster-clock", this::runPeriodicPoll);
        return this;
    }

    void runPeriodicPoll(BackgroundTask task) {
        Futures.sleep(isConfirmed ? POLL_INTERVAL : UNCONFIRMED_POLL_INTERVAL);
        pollServers();
        task.signal();
    }

    /** Returns {@link #instant}, or throws SQLSTATE 58000 while that is only the local clock's time. */
    Instant getConfirmedTime() {
        if (!isConfirmed) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "the time is unknown: a metadata node of %s does not reply, and no two clocks of the others agree within %d ms",
                    servers, TOLERANCE_MILLIS);
        }
        return instant();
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
        for (int attempt = 0; attempt < (isConfirmed ? MAX_ATTEMPT_COUNT : MAX_UNCONFIRMED_ATTEMPT_COUNT); attempt++) {
            Duration maxRoundTrip = MAX_ROUND_TRIP.multipliedBy(isConfirmed ? 1 : 1 << attempt);
            List<OptionalLong> offsets = measureOffsets(GET_TIME, maxRoundTrip);
            if (isDecisive(offsets.stream().flatMapToLong(OptionalLong::stream).summaryStatistics())) {
                offsetMillis = offsets.stream()
                        .mapToLong(offset -> offset.orElse(offsetMillis))
                        .sorted()
                        .toArray()[servers.size() / 2];
                isConfirmed = true;
                return;
            }
            if (!isConfirmed && tryAdoptServerEstimate(maxRoundTrip)) {
                return;
            }
        }
    }

    private boolean tryAdoptServerEstimate(Duration maxRoundTrip) {
        OptionalLong estimate = measureOffsets(GET_CLUSTER_TIME, maxRoundTrip).stream()
                .flatMapToLong(OptionalLong::stream)
                .findFirst();
        estimate.ifPresent(offset -> {
            offsetMillis = offset;
            isConfirmed = true;
        });
        return estimate.isPresent();
    }

    private List<OptionalLong> measureOffsets(RpcMethod<TimeRequest, Long> method, Duration maxRoundTrip) {
        return servers.stream().map(server -> measureOffset(server, method, maxRoundTrip)).toList().stream()
                .map(Futures::getResult)
                .toList();
    }

    /** Between two servers that disagree, only an estimate that the servers have confirmed may decide. */
    private boolean isDecisive(LongSummaryStatistics replies) {
        return replies.getCount() == servers.size()
                || (replies.getCount() > servers.size() / 2
                        && (isConfirmed || replies.getMax() - replies.getMin() <= TOLERANCE_MILLIS));
    }

    private CompletableFuture<OptionalLong> measureOffset(
            NodeAddress server, RpcMethod<TimeRequest, Long> method, Duration maxRoundTrip) {
        long startMillis = getMonotonicMillis();
        return rpcClient.call(server, method, new TimeRequest(), maxRoundTrip).handle((serverMillis, failure) -> {
            // A pause of this process can delay the reply past its timeout.
            long roundTripMillis = getMonotonicMillis() - startMillis;
            return failure == null && roundTripMillis <= maxRoundTrip.toMillis()
                    ? OptionalLong.of(serverMillis - startMillis - roundTripMillis / 2)
                    : OptionalLong.empty();
        });
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
