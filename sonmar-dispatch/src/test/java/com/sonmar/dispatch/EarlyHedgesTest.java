package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EarlyHedgesTest {
    private static final long TABLE_ID = 1;
    private static final int PLACEMENT_KEY = 7;
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member OWNER = new Member("worker", Role.WORKER, 1, "a", ADDRESS, ADDRESS);

    private long nowNanos;
    private final EarlyHedges hedges = new EarlyHedges(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void hedgesAtMostATenthOfTheCalls() {
        assertThat(countHedges(10_000, Duration.ofMillis(1))).isBetween(800L, 1000L);
    }

    @Test
    void hedgesNothingAtALowRate() {
        assertThat(countHedges(10_000, Duration.ofMillis(20))).isZero();
    }

    @Test
    void waitsForThreeMediansOfTheTable() {
        for (int call = 0; call < 1000; call++) {
            hedges.startCall(TABLE_ID, PLACEMENT_KEY);
            hedges.recordReply(
                    OWNER,
                    TABLE_ID,
                    Duration.ofMillis(call % 10 == 0 ? 500 : 10).toNanos());
        }

        assertThat(hedges.startCall(TABLE_ID, PLACEMENT_KEY).orElseThrow())
                .isBetween(Duration.ofMillis(28), Duration.ofMillis(32));
        assertThat(hedges.startCall(TABLE_ID + 1, PLACEMENT_KEY)).contains(Duration.ofMillis(6));
    }

    @Test
    void hedgesNothingWhileAllCallsAreSlow() {
        IntStream.range(0, 1000)
                .forEach(_ -> hedges.recordReply(
                        OWNER, TABLE_ID, Duration.ofMillis(100).toNanos()));

        assertThat(countHedges(1000, Duration.ofMillis(1))).isZero();
    }

    @Test
    void triesARefusedViewAgainAfterAMinute() {
        hedges.recordRefusal(PLACEMENT_KEY);

        assertThat(countHedges(59_000, Duration.ofMillis(1))).isZero();
        assertThat(countHedges(2000, Duration.ofMillis(1))).isPositive();
    }

    /** Every call is late. */
    private long countHedges(int callCount, Duration interval) {
        long count = 0;
        for (int call = 0; call < callCount; call++) {
            nowNanos += interval.toNanos();
            if (hedges.startCall(TABLE_ID, PLACEMENT_KEY).isPresent() && hedges.tryStartHedge()) {
                count++;
            }
        }
        return count;
    }
}
