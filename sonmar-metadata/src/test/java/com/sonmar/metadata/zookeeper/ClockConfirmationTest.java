package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The local clock and that of server "a" are in one zone, and a year ahead. */
class ClockConfirmationTest {
    private static final InstantSource WRONG_CLOCK = InstantSource.offset(InstantSource.system(), Duration.ofDays(365));
    private static final List<NodeAddress> SERVERS =
            List.of(new NodeAddress("a", 1), new NodeAddress("b", 1), new NodeAddress("c", 1));

    private final Map<String, InstantSource> clocksByHost = new HashMap<>();
    private final Map<String, InstantSource> estimatesByHost = new HashMap<>();
    private final ClusterClock clock = new ClusterClock(
            SERVERS,
            new RpcClient() {
                @Override
                public <Q, R> CompletableFuture<R> call(
                        NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
                    Map<String, InstantSource> clocks =
                            method.equals(ClusterClock.GET_TIME) ? clocksByHost : estimatesByHost;
                    return clocks.get(address.host()) instanceof InstantSource source
                            ? CompletableFuture.completedFuture(
                                    method.replyType().cast(source.millis()))
                            : CompletableFuture.failedFuture(new IOException("the server is down"));
                }
            },
            WRONG_CLOCK);

    @Test
    void timeIsUnknownUntilTheThirdServerHasReplied() {
        clock.pollServers();
        assertThatThrownBy(clock::getConfirmedTime).hasMessageContaining("the time is unknown");
        clocksByHost.putAll(Map.of("a", WRONG_CLOCK, "b", InstantSource.system()));
        clock.pollServers();
        assertThatThrownBy(clock::getConfirmedTime).hasMessageContaining("the time is unknown");

        clocksByHost.put("c", InstantSource.system());
        assertTimeIsCorrectAfterPoll();
        clocksByHost.remove("c");
        assertTimeIsCorrectAfterPoll();
    }

    @Test
    void twoServersThatAgreeSuffice() {
        clocksByHost.putAll(Map.of("b", InstantSource.system(), "c", InstantSource.system()));
        assertTimeIsCorrectAfterPoll();
    }

    @Test
    void slowReplyDecidesBetweenTwoServersThatDisagree() {
        clocksByHost.putAll(Map.of("a", WRONG_CLOCK, "b", InstantSource.system(), "c", () -> {
            Futures.sleep(Duration.ofMillis(450));
            return Instant.now();
        }));
        assertTimeIsCorrectAfterPoll();
    }

    @Test
    void onlyReachableServerSuppliesItsEstimate() {
        clocksByHost.put("a", WRONG_CLOCK);
        estimatesByHost.put("a", InstantSource.system());
        assertTimeIsCorrectAfterPoll();
        assertTimeIsCorrectAfterPoll();
    }

    @Test
    void slightlyWrongServerDoesNotDecide() {
        InstantSource wrongClock = InstantSource.offset(InstantSource.system(), Duration.ofSeconds(25));
        clocksByHost.putAll(Map.of("a", wrongClock, "b", InstantSource.system()));
        estimatesByHost.put("b", InstantSource.system());
        for (int poll = 0; poll < 2; poll++) {
            clock.pollServers();
            assertThat(clock.getConfirmedTime()).isBefore(Instant.now().plusSeconds(10));
        }
    }

    private void assertTimeIsCorrectAfterPoll() {
        clock.pollServers();
        assertThat(Duration.between(clock.getConfirmedTime(), Instant.now()).toHours())
                .isZero();
    }
}
