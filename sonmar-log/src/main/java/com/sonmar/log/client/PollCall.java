package com.sonmar.log.client;

import com.sonmar.common.error.SonmarException;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read whose first attempt goes to the replica that the reader's index selects. Shards with the same replicas select the same one,
 * so a commit reaches the reader in one message. Later attempts start at the leader.
 */
final class PollCall extends ReadCall {
    private static final Comparator<Replica> REPLICA_ORDER =
            Comparator.comparing(Replica::zone).thenComparing(Replica::name);

    private final int readerIndex;
    private boolean hasStarted;
    private boolean isAtFollower;

    PollCall(ClientContext context, ReadRequest request, int readerIndex) {
        super(context, request);
        this.readerIndex = readerIndex;
    }

    @Override
    @Nullable
    Replica selectFollower(ShardRecord record) {
        isAtFollower = false;
        if (hasStarted) {
            return null;
        }
        hasStarted = true;
        List<Replica> replicas = new ArrayList<>(record.epoch().replicas());
        replicas.sort(REPLICA_ORDER);
        Replica selected = replicas.get(Math.floorMod(readerIndex, replicas.size()));
        isAtFollower = !selected.equals(record.epoch().getLeader()) && leadsAnyShard(selected);
        return isAtFollower ? selected : null;
    }

    /** A node that is down, delayed or slow loses its leaderships before it ceases to be a follower. */
    private boolean leadsAnyShard(Replica replica) {
        for (int index = 0; index <= context.getCommitShard(); index++) {
            if (context.directory().findRecord(index) instanceof ShardRecord record
                    && record.epoch().getLeader().equals(replica)) {
                return true;
            }
        }
        return false;
    }

    /** A commit does not wait for the third replica, which may thus lack the entry. That needs no backoff. */
    @Override
    void onFailure(SonmarException failure) {
        if (isAtFollower) {
            startAttempt();
        } else {
            super.onFailure(failure);
        }
    }
}
