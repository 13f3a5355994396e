package com.sonmar.metadata.zookeeper;

import com.sonmar.metadata.zookeeper.PeerStatus.State;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides when a restarted server of three may start its ZooKeeper peer. Its disk may be old without it knowing, and if
 * it formed a quorum with a lagging server, committed writes would roll back. So it either waits until the other two
 * have committed a write, which puts the whole history on both, or it is one of exactly two peers that vote, one of which
 * has the newest disk of all three.
 */
final class RestartGuard {
    private RestartGuard() {}

    enum Decision {
        WAIT,
        /** Commit a write through the other two servers, then start. */
        JOIN_AFTER_WRITE,
        START,
        /** Start with an empty database that may vote, because no server has ever been in a quorum. */
        INITIALIZE
    }

    /** Decides for the waiting server at {@code selfIndex}, from the statuses of all servers. */
    static Decision decide(List<PeerStatus> statuses, int selfIndex) {
        List<State> voterStates = statuses.stream()
                .map(PeerStatus::state)
                .filter(state -> state == State.ELECTING || state == State.SERVING)
                .toList();
        if (voterStates.size() >= 2) {
            return voterStates.contains(State.ELECTING) ? Decision.WAIT : Decision.JOIN_AFTER_WRITE;
        }
        Comparator<Integer> newestFirst = Comparator.<Integer>comparingLong(
                        index -> statuses.get(index).epoch())
                .thenComparingLong(index -> statuses.get(index).zxid())
                .reversed()
                .thenComparing(Comparator.naturalOrder());
        boolean isChosen = IntStream.range(0, statuses.size())
                .filter(index -> statuses.get(index).state() == State.WAITING)
                .boxed()
                .sorted(newestFirst)
                .limit(2 - voterStates.size())
                .anyMatch(index -> index == selfIndex);
        if (!isChosen) {
            return Decision.WAIT;
        }
        boolean isNew = statuses.stream().allMatch(status -> status.epoch() == 0 && status.state() != State.DAMAGED);
        return isNew ? Decision.INITIALIZE : Decision.START;
    }
}
