package com.sonmar.metadata.zookeeper;

import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * What a metadata server tells the others, for {@link RestartGuard}.
 *
 * @param epoch the last ZooKeeper epoch that the server joined; 0 if none
 * @param zxid the last transaction known to be on its disk; -1 if the disk is empty
 * @param ensembleId the creation time of {@link Znodes#ROOT} in its database, which differs between the ensembles before
 *     and after a restore, whose epochs and zxids are unrelated; {@link #NO_ENSEMBLE} if the database has no such node
 */
record PeerStatus(State state, long epoch, long zxid, long ensembleId) {
    static final long NO_ENSEMBLE = 0;
    static final PeerStatus DAMAGED_DISK = new PeerStatus(State.DAMAGED, 0, -1);

    PeerStatus(State state, long epoch, long zxid) {
        this(state, epoch, zxid, NO_ENSEMBLE);
    }

    static long getEnsembleId(DataTree tree) {
        DataNode root = tree.getNode(Znodes.ROOT);
        return root == null ? NO_ENSEMBLE : root.stat.getCtime();
    }

    /** ZooKeeper's {@code currentEpoch} is -1 for an empty database, and a follower stores it after its leader's transactions. */
    static long getJoinedEpoch(long currentEpoch, long zxid) {
        return Math.max(0, Math.max(currentEpoch, ZxidUtils.getEpochFromZxid(zxid)));
    }

    PeerStatus withState(State newState) {
        return new PeerStatus(newState, epoch, zxid, ensembleId);
    }

    boolean isVoter() {
        return state == State.ELECTING || state == State.SERVING;
    }

    enum State {
        /** The guard has not let the peer start. */
        WAITING,
        /** The peer has not started, and its database is corrupt or has diverged. It joins only a quorum of the other two. */
        DAMAGED,
        /** The peer cannot start until its disk is writable. Its database is intact. */
        UNWRITABLE,
        /** The peer runs with an empty disk, and does not vote until it has copied a leader's database. */
        NON_VOTING,
        /** The peer runs or is about to, and is not part of a quorum. */
        ELECTING,
        /** The peer is part of a quorum and has caught up. */
        SERVING
    }
}
