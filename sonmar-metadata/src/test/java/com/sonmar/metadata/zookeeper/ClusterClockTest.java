package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest {
    private static final List<NodeAddress> SERVERS =
            List.of(new NodeAddress("a", 1), new NodeAddress("b", 1), new NodeAddress("c", 1));

    /** An empty skew is a server that is down. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0, 48", "0, 0, 0, -48", "48, 0, 0, 0", "0, -48, 0, 48", "0, 0, , 48", "48, 0, , 0", "48, , , 0"})
    void oneWrongClockDoesNotMoveTheTime(Integer firstHours, Integer secondHours, Integer thirdHours, int localHours) {
        List<Integer> skews = Arrays.asList(firstHours, secondHours, thirdHours);
        RpcClient servers = new RpcClient() {
            @Override
            public <Q, R> CompletableFuture<R> call(
                    NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
                Integer hours = skews.get(SERVERS.indexOf(address));
                return hours == null || !method.equals(ClusterClock.GET_TIME)
                        ? CompletableFuture.failedFuture(new IOException("the server is down"))
                        : CompletableFuture.completedFuture(
                                method.replyType().cast(createClock(hours).millis()));
            }
        };
        ClusterClock clock = new ClusterClock(SERVERS, servers, createClock(localHours));

        clock.pollServers();

        assertThat(Duration.between(clock.instant(), Instant.now()).toHours()).isZero();
    }

    private static InstantSource createClock(int skewHours) {
        return InstantSource.offset(InstantSource.system(), Duration.ofHours(skewHours));
    }
}
