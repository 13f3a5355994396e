package com.sonmar.metadata.zookeeper;

import com.sonmar.metadata.zookeeper.PeerStatus.State;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides when a restarted server of three may start its ZooKeeper peer. Its disk may be old without it knowing, and if
 * it formed a quorum with a lagging server, committed writes would roll back. So it either waits until the other two
 * have committed a write, which puts the whole history on both, or it is one of exactly two peers that vote, one of which
 * has the newest disk of all three. A disk of another ensemble, such as one from before a restore, counts as damaged.
 */
final class RestartGuard {
    private static final Comparator<PeerStatus> NEWEST_FIRST = Comparator.comparingLong(PeerStatus::epoch)
            .thenComparingLong(PeerStatus::zxid)
            .reversed();

    private RestartGuard() {}

    enum Decision {
        WAIT,
        /** Commit a write through the other two servers, then start. */
        JOIN_AFTER_WRITE,
        /** Replace the own database with that of {@link #findNewestIndex}, whose disk is unwritable, then decide again. */
        COPY_NEWEST,
        START,
        /** Start with an empty database that may vote, because no server has ever been in a quorum. */
        INITIALIZE
    }

    /** Decides for the waiting server at {@code selfIndex}, from the statuses of all servers. */
    static Decision decide(List<PeerStatus> statuses, int selfIndex) {
        if (statuses.stream().anyMatch(status -> status.isVoter() && isForeign(status, statuses))) {
            return Decision.WAIT;
        }
        return decideWithinEnsemble(markForeignAsDamaged(statuses), selfIndex);
    }

    /** Returns the server with the newest disk. Of several, it prefers one whose disk is writable. */
    static int findNewestIndex(List<PeerStatus> statuses) {
        List<PeerStatus> members = markForeignAsDamaged(statuses);
        return members.indexOf(
                Collections.min(members, NEWEST_FIRST.thenComparing(status -> status.state() == State.UNWRITABLE)));
    }

    private static List<PeerStatus> markForeignAsDamaged(List<PeerStatus> statuses) {
        return statuses.stream()
                .map(status -> isForeign(status, statuses) ? PeerStatus.DAMAGED_DISK : status)
                .toList();
    }

    /** Returns whether the disks are of several ensembles, and no second disk is of that of {@code status}. */
    static boolean isForeign(PeerStatus status, List<PeerStatus> statuses) {
        List<Long> ensembleIds = statuses.stream()
                .map(PeerStatus::ensembleId)
                .filter(id -> id != PeerStatus.NO_ENSEMBLE)
                .toList();
        return ensembleIds.size() > 1 && Collections.frequency(ensembleIds, status.ensembleId()) == 1;
    }

    private static Decision decideWithinEnsemble(List<PeerStatus> statuses, int selfIndex) {
        List<State> voterStates = statuses.stream()
                .filter(PeerStatus::isVoter)
                .map(PeerStatus::state)
                .toList();
        if (voterStates.size() >= 2) {
            return voterStates.contains(State.ELECTING) ? Decision.WAIT : Decision.JOIN_AFTER_WRITE;
        }
        List<Integer> chosenIndexes = IntStream.range(0, statuses.size())
                .filter(index -> statuses.get(index).state() == State.WAITING)
                .boxed()
                .sorted(Comparator.comparing(statuses::get, NEWEST_FIRST))
                .limit(2 - voterStates.size())
                .toList();
        if (!chosenIndexes.contains(selfIndex)) {
            return Decision.WAIT;
        }
        if (statuses.get(findNewestIndex(statuses)).state() == State.UNWRITABLE) {
            // One copy suffices. A second server makes one too if its disk becomes writable meanwhile.
            return chosenIndexes.getFirst() == selfIndex ? Decision.COPY_NEWEST : Decision.WAIT;
        }
        boolean isNew = statuses.stream().allMatch(status -> status.epoch() == 0 && status.state() != State.DAMAGED);
        return isNew ? Decision.INITIALIZE : Decision.START;
    }
}
