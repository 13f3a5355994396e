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
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * A lease is two ephemeral nodes. The one named after the task excludes other holders. Commits check the one named
 * after the lease ID, because a check of the first could not tell one holder's node from the next one's.
 */
final class ZooKeeperTaskLeases implements TaskLeases {
    private static final Pattern TASK_NAME = Pattern.compile("[A-Za-z0-9-]+");

    private final ZooKeeperSession session;
    private final Member self;
    private final Map<String, String> closedTaskNamesByLeaseId = new ConcurrentHashMap<>();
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
        String leaseId = UUID.randomUUID().toString();
        try {
            return session.run(
                    "acquire the lease of " + taskName, zooKeeper -> claimTask(zooKeeper, taskName, leaseId));
        } catch (RuntimeException e) {
            scheduleRelease(taskName, leaseId);
            throw e;
        }
    }

    @Override
    public Optional<Member> findHolder(String taskName) {
        releaseClosedLeases();
        return session.run("find the holder of " + taskName, zooKeeper -> readHolder(zooKeeper, taskName, new Stat()))
                .map(Holder::member);
    }

    @Override
    public Set<String> readLeaseIds() {
        releaseClosedLeases();
        return session.run("list the task leases", zooKeeper -> {
            ZooKeeperSession.synchronize(zooKeeper);
            return Set.copyOf(zooKeeper.getChildren(Znodes.TASK_LEASES, false));
        });
    }

    private Optional<TaskLease> claimTask(ZooKeeper zooKeeper, String taskName, String leaseId)
            throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        Holder holder = readHolder(zooKeeper, taskName, stat).orElse(null);
        List<Op> operations = new ArrayList<>();
        if (holder != null) {
            if (holder.leaseId().equals(leaseId)) {
                return Optional.of(new Lease(taskName, leaseId, stat.getEphemeralOwner()));
            }
            if (!holder.member().name().equals(self.name()) || stat.getEphemeralOwner() == zooKeeper.getSessionId()) {
                return Optional.empty();
            }
            // An earlier session of this node holds it. Fencing that one saves waiting for its timeout.
            operations.addAll(createRelease(taskName, holder.leaseId()));
        }
        operations.add(Znodes.createEphemeral(
                Znodes.getPath(Znodes.TASKS, taskName), Znodes.encode(new Holder(leaseId, self))));
        operations.add(Znodes.createEphemeral(Znodes.getPath(Znodes.TASK_LEASES, leaseId), Znodes.NO_DATA));
        zooKeeper.multi(operations);
        return Optional.of(new Lease(taskName, leaseId, zooKeeper.getSessionId()));
    }

    private static Optional<Holder> readHolder(ZooKeeper zooKeeper, String taskName, Stat stat)
            throws KeeperException, InterruptedException {
        try {
            byte[] data = zooKeeper.getData(Znodes.getPath(Znodes.TASKS, taskName), false, stat);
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

    private void scheduleRelease(String taskName, String leaseId) {
        closedTaskNamesByLeaseId.put(leaseId, taskName);
        releaseTask.signal();
    }

    private void releaseClosedLeases() {
        closedTaskNamesByLeaseId.forEach((leaseId, taskName) -> {
            session.runUpdate("release the lease of " + taskName, zooKeeper -> {
                ZooKeeperSession.synchronize(zooKeeper);
                if (zooKeeper.exists(Znodes.getPath(Znodes.TASK_LEASES, leaseId), false) != null) {
                    zooKeeper.multi(createRelease(taskName, leaseId));
                }
            });
            closedTaskNamesByLeaseId.remove(leaseId);
        });
    }

    private final class Lease implements TaskLease {
        private final String taskName;
        private final String id;
        private final long sessionId;
        private volatile boolean closed;

        Lease(String taskName, String id, long sessionId) {
            this.taskName = taskName;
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
            scheduleRelease(taskName, id);
        }
    }
}
