package com.sonmar.metadata.zookeeper;

/**
 * What a metadata server tells the others, for {@link RestartGuard}.
 *
 * @param epoch the last ZooKeeper epoch that the server joined; 0 if none
 * @param zxid the last transaction on its disk when the process started; -1 if the disk was empty
 */
record PeerStatus(State state, long epoch, long zxid) {
    enum State {
        /** The guard has not let the peer start. */
        WAITING,
        /** The peer has not started, and its files are corrupt. It joins only a quorum of the other two. */
        DAMAGED,
        /** The peer runs with an empty disk, and does not vote until it has copied a leader's database. */
        NON_VOTING,
        /** The peer runs and is not part of a quorum. */
        ELECTING,
        /** The peer is part of a quorum and has caught up. */
        SERVING
    }
}
