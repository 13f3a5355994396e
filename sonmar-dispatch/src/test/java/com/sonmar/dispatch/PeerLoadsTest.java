package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerLoadsTest {
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member OWNER = new Member("owner", Role.WORKER, 1, "a", ADDRESS, ADDRESS);
    private static final Member REPLICA = new Member("replica", Role.WORKER, 1, "b", ADDRESS, ADDRESS);

    private long nowNanos;
    private final PeerLoads loads = new PeerLoads(() -> nowNanos);

    @Test
    void keepsTheOwnerAtASimilarLatency() {
        recordLatency(OWNER, 12);
        recordLatency(REPLICA, 10);
        assertThat(chooseWorker()).isEqualTo(OWNER);
    }

    @Test
    void avoidsASlowOwnerAndTriesItAgainLater() {
        recordLatency(OWNER, 40);
        recordLatency(REPLICA, 10);
        assertThat(chooseWorker()).isEqualTo(REPLICA);
        for (int call = 0; call < 200; call++) {
            recordLatency(REPLICA, 10);
        }
        assertThat(chooseWorker()).isEqualTo(OWNER);
    }

    @Test
    void oneLongCallDoesNotMoveTheOthers() {
        recordLatency(OWNER, 5);
        recordLatency(OWNER, 100);
        recordLatency(REPLICA, 5);
        assertThat(chooseWorker()).isEqualTo(OWNER);
    }

    @Test
    void avoidsAPausedOwnerBeforeItsCallEnds() {
        recordLatency(OWNER, 2);
        Member chosen = loads.recordCall(OWNER, () -> {
            recordLatency(REPLICA, 20);
            return chooseWorker();
        });
        assertThat(chosen).isEqualTo(REPLICA);
    }

    private Member chooseWorker() {
        return loads.chooseWorker(OWNER, List.of(REPLICA));
    }

    private void recordLatency(Member worker, int millis) {
        loads.recordCall(worker, () -> nowNanos += Duration.ofMillis(millis).toNanos());
    }
}
