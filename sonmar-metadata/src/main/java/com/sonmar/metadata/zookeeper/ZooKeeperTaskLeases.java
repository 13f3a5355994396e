package com.sonmar.metadata.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.metadata.Member;
import com.sonmar.metadata.TaskLease;
import com.sonmar.metadata.TaskLeases;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/**
 * A lease is two persistent nodes. The one named after the task excludes other holders. Commits check the one named
 * after the lease ID, because a check of the first could not tell one holder's node from the next one's.
 *
 * <p>A lease ID ends with its session's ID, and the lease is held only while that session's one ephemeral node exists.
 * So the transaction that ends a session, which lists its ephemeral nodes, does not grow with the number of leases.
 */
final class ZooKeeperTaskLeases implements TaskLeases {
    private static final Pattern TASK_NAME = Pattern.compile("[A-Za-z0-9-]+");

    private final ZooKeeperSession session;
    private final Member self;
    private final Map<String, String> closedTaskNamesByClaimId = new ConcurrentHashMap<>();
    private final BackgroundTask releaseTask;

    private record Holder(String leaseId, Member member) {}

    ZooKeeperTaskLeases(ZooKeeperSession session, Member self) {
        this.session = session;
        this.self = self;
        this.releaseTask = session.startTask("lease-release", _ -> releaseClosedLeases());
    }

    @Override
    public Optional<TaskLease> tryAcquire(String taskName) {
        checkArgument(TASK_NAME.matcher(taskName).matches(), "invalid task name: %s", taskName);
        releaseClosedLeases();
        String claimId = UUID.randomUUID().toString();
        try {
            return session.run(
                    "acquire the lease of " + taskName, zooKeeper -> claimTask(zooKeeper, taskName, claimId));
        } catch (RuntimeException e) {
            scheduleRelease(taskName, claimId);
            throw e;
        }
    }

    @Override
    public Optional<Member> findHolder(String taskName) {
        releaseClosedLeases();
        return session.run("find the holder of " + taskName, zooKeeper -> readLiveHolder(zooKeeper, taskName))
                .map(Holder::member);
    }

    @Override
    public Set<String> readLeaseIds() {
        releaseClosedLeases();
        return session.run("list the task leases", zooKeeper -> {
            ZooKeeperSession.synchronize(zooKeeper);
            List<String> leaseIds = zooKeeper.getChildren(Znodes.TASK_LEASES, false);
            Set<String> sessionNames = Set.copyOf(zooKeeper.getChildren(Znodes.LEASE_SESSIONS, false));
            return leaseIds.stream()
                    .filter(leaseId -> sessionNames.contains(parseSessionName(leaseId)))
                    .collect(Collectors.toUnmodifiableSet());
        });
    }

    /** Returns the operations that fail with {@code NoNodeException} unless the lease is held. */
    static List<Op> createChecks(String leaseId) {
        return List.of(
                Op.check(Znodes.getPath(Znodes.TASK_LEASES, leaseId), Znodes.ANY_VERSION),
                Op.check(getSessionPath(leaseId), Znodes.ANY_VERSION));
    }

    /** {@code claimId} is the same for all attempts of one acquisition, which may run in different sessions. */
    private Optional<TaskLease> claimTask(ZooKeeper zooKeeper, String taskName, String claimId)
            throws KeeperException, InterruptedException {
        Holder holder = readLiveHolder(zooKeeper, taskName).orElse(null);
        // A new client has its session ID only after its first reply.
        long sessionId = zooKeeper.getSessionId();
        String leaseId = claimId + "-" + Long.toHexString(sessionId);
        Lease lease = new Lease(taskName, claimId, leaseId, sessionId);
        List<Op> operations = new ArrayList<>();
        if (holder != null) {
            if (holder.leaseId().equals(leaseId)) {
                return Optional.of(lease);
            }
            if (!holder.member().name().equals(self.name())
                    || parseSessionName(holder.leaseId()).equals(parseSessionName(leaseId))) {
                return Optional.empty();
            }
            // An earlier session of this node holds it. Fencing that one saves waiting for its timeout.
            operations.addAll(createRelease(taskName, holder.leaseId()));
        }
        operations.addAll(ZooKeeperSession.claimEphemeral(zooKeeper, getSessionPath(leaseId), Znodes.NO_DATA));
        operations.add(Znodes.createPersistent(
                Znodes.getPath(Znodes.TASKS, taskName), Znodes.encode(new Holder(leaseId, self))));
        operations.add(Znodes.createPersistent(Znodes.getPath(Znodes.TASK_LEASES, leaseId), Znodes.NO_DATA));
        zooKeeper.multi(operations);
        return Optional.of(lease);
    }

    /** Removes the nodes of a lease whose session has ended. */
    private static Optional<Holder> readLiveHolder(ZooKeeper zooKeeper, String taskName)
            throws KeeperException, InterruptedException {
        Holder holder = readHolder(zooKeeper, taskName).orElse(null);
        if (holder != null && zooKeeper.exists(getSessionPath(holder.leaseId()), false) == null) {
            zooKeeper.multi(createRelease(taskName, holder.leaseId()));
            return Optional.empty();
        }
        return Optional.ofNullable(holder);
    }

    private static String getSessionPath(String leaseId) {
        return Znodes.getPath(Znodes.LEASE_SESSIONS, parseSessionName(leaseId));
    }

    private static String parseSessionName(String leaseId) {
        return leaseId.substring(leaseId.lastIndexOf('-') + 1);
    }

    private static Optional<Holder> readHolder(ZooKeeper zooKeeper, String taskName)
            throws KeeperException, InterruptedException {
        try {
            byte[] data = zooKeeper.getData(Znodes.getPath(Znodes.TASKS, taskName), false, null);
            return Optional.of(Znodes.decode(data, Holder.class));
        } catch (KeeperException.NoNodeException e) {
            return Optional.empty();
        }
    }

    private static List<Op> createRelease(String taskName, String leaseId) {
        return List.of(
                Op.delete(Znodes.getPath(Znodes.TASK_LEASES, leaseId), Znodes.ANY_VERSION),
                Op.delete(Znodes.getPath(Znodes.TASKS, taskName), Znodes.ANY_VERSION));
    }

    private void scheduleRelease(String taskName, String claimId) {
        closedTaskNamesByClaimId.put(claimId, taskName);
        releaseTask.signal();
    }

    private void releaseClosedLeases() {
        closedTaskNamesByClaimId.forEach((claimId, taskName) -> {
            session.runUpdate("release the lease of " + taskName, zooKeeper -> {
                ZooKeeperSession.synchronize(zooKeeper);
                Holder holder = readHolder(zooKeeper, taskName).orElse(null);
                if (holder != null && holder.leaseId().startsWith(claimId)) {
                    zooKeeper.multi(createRelease(taskName, holder.leaseId()));
                }
            });
            closedTaskNamesByClaimId.remove(claimId);
        });
    }

    private final class Lease implements TaskLease {
        private final String taskName;
        private final String claimId;
        private final String id;
        private final long sessionId;
        private volatile boolean closed;

        Lease(String taskName, String claimId, String id, long sessionId) {
            this.taskName = taskName;
            this.claimId = claimId;
            this.id = id;
            this.sessionId = sessionId;
        }

        @Override
        public String getId() {
            return id;
        }

        @Override
        public boolean isHeld() {
            return !closed && session.isCurrent(sessionId);
        }

        @Override
        public void close() {
            closed = true;
            scheduleRelease(taskName, claimId);
        }
    }
}
