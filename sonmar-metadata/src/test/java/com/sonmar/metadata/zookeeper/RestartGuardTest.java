package com.sonmar.metadata.zookeeper;

import static com.sonmar.metadata.zookeeper.RestartGuard.Decision.COPY_NEWEST;
import static com.sonmar.metadata.zookeeper.RestartGuard.Decision.INITIALIZE;
import static com.sonmar.metadata.zookeeper.RestartGuard.Decision.JOIN_AFTER_WRITE;
import static com.sonmar.metadata.zookeeper.RestartGuard.Decision.START;
import static com.sonmar.metadata.zookeeper.RestartGuard.Decision.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.zookeeper.PeerStatus.State;
import com.sonmar.metadata.zookeeper.RestartGuard.Decision;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestartGuardTest {
    private static final PeerStatus EMPTY = new PeerStatus(State.WAITING, 0, -1);
    private static final PeerStatus OLD = new PeerStatus(State.WAITING, 1, 90);
    private static final PeerStatus NEW = new PeerStatus(State.WAITING, 2, 50);
    private static final PeerStatus ELECTING = new PeerStatus(State.ELECTING, 1, 10);
    private static final PeerStatus SERVING = new PeerStatus(State.SERVING, 2, 10);

    @Test
    void onlyANewEnsembleIsInitialized() {
        assertThat(decideForWaiting(EMPTY, EMPTY, EMPTY)).containsExactly(INITIALIZE, INITIALIZE, WAIT);
        assertThat(decideForWaiting(new PeerStatus(State.ELECTING, 0, -1), EMPTY, EMPTY))
                .containsExactly(INITIALIZE, WAIT);
        assertThat(decideForWaiting(EMPTY, EMPTY, NEW)).containsExactly(START, WAIT, START);
    }

    @Test
    void withoutAQuorumExactlyTwoPeersRunAndOneIsTheNewest() {
        assertThat(decideForWaiting(EMPTY, OLD, NEW)).containsExactly(WAIT, START, START);
        assertThat(decideForWaiting(ELECTING, OLD, NEW)).containsExactly(WAIT, START);
        assertThat(decideForWaiting(ELECTING, ELECTING, NEW)).containsExactly(WAIT);
    }

    @Test
    void peerThatCannotVoteIsNotOneOfTheTwo() {
        assertThat(decideForWaiting(ELECTING, new PeerStatus(State.NON_VOTING, 0, -1), NEW))
                .containsExactly(START);
    }

    @Test
    void damagedServerOnlyJoinsAQuorumAndPreventsInitialization() {
        PeerStatus damaged = new PeerStatus(State.DAMAGED, 0, -1);
        assertThat(RestartGuard.decide(List.of(damaged, ELECTING, OLD), 0)).isEqualTo(WAIT);
        assertThat(RestartGuard.decide(List.of(damaged, SERVING, SERVING), 0)).isEqualTo(JOIN_AFTER_WRITE);
        assertThat(decideForWaiting(damaged, EMPTY, EMPTY)).containsExactly(START, START);
    }

    @Test
    void thirdPeerJoinsAfterAWriteThroughTheOthers() {
        assertThat(decideForWaiting(SERVING, OLD, SERVING)).containsExactly(JOIN_AFTER_WRITE);
    }

    @Test
    void diskOfAnotherEnsembleStartsOnlyAfterTheOtherTwo() {
        PeerStatus foreign = new PeerStatus(State.WAITING, 5, 90, 1000);
        PeerStatus current = new PeerStatus(State.WAITING, 1, 10, 2000);
        assertThat(decideForWaiting(foreign, current, current)).containsExactly(WAIT, START, START);
        assertThat(decideForWaiting(foreign, current, EMPTY)).startsWith(WAIT, WAIT);
        assertThat(decideForWaiting(new PeerStatus(State.ELECTING, 5, 90, 1000), current, current))
                .containsOnly(WAIT);
    }

    @Test
    void serverDoesNotOverwriteTwoThatHaveDivergedFromIt() {
        PeerStatus diverged = PeerStatus.DAMAGED_DISK;
        assertThat(RestartGuard.decide(List.of(diverged, diverged, SERVING), 0)).isEqualTo(WAIT);
    }

    @Test
    void twoServersStartWithoutAnUnwritableOneOnceTheyHaveItsHistory() {
        PeerStatus unwritable = NEW.withState(State.UNWRITABLE);
        assertThat(decideForWaiting(unwritable, NEW, NEW)).containsExactly(START, START);
        assertThat(decideForWaiting(unwritable, OLD, NEW)).containsExactly(START, START);
        assertThat(decideForWaiting(unwritable, OLD, NEW.withState(State.ELECTING)))
                .containsExactly(START);
        assertThat(decideForWaiting(unwritable, OLD, OLD)).containsExactly(COPY_NEWEST, WAIT);
        assertThat(decideForWaiting(unwritable, ELECTING, OLD)).containsExactly(COPY_NEWEST);
    }

    private static List<Decision> decideForWaiting(PeerStatus... statuses) {
        return IntStream.range(0, statuses.length)
                .filter(index -> statuses[index].state() == State.WAITING)
                .mapToObj(index -> RestartGuard.decide(List.of(statuses), index))
                .toList();
    }
}
