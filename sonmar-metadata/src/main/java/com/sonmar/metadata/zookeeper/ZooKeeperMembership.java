package com.sonmar.metadata.zookeeper;

import static java.util.Objects.requireNonNull;

import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.Subscription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * Members are immutable ephemeral nodes under their role. A process watches only the roles that it asks for, and reads
 * only the members that are new to it.
 */
final class ZooKeeperMembership implements Membership {
    private final ZooKeeperSession session;
    private final Map<Role, RoleView> views = new ConcurrentHashMap<>();

    private final ReentrantLock registrationLock = new ReentrantLock();
    private volatile boolean isUnregistered;
    private volatile boolean isSuspended;
    private volatile @Nullable BackgroundTask registrationTask;

    ZooKeeperMembership(ZooKeeperSession session) {
        this.session = session;
    }

    static String getRolePath(Role role) {
        return Znodes.getPath(Znodes.MEMBERS, role.getLabel());
    }

    /** Registers {@code self} in place of earlier incarnations of its name, now and in every later session. */
    void register(Member self) {
        storeRegistration(self);
        registrationTask = session.startTask("registration", _ -> storeRegistration(self));
    }

    /** Removes {@code self} for good. If it throws, the node stays a member. */
    void unregister(Member self) {
        isUnregistered = true;
        try {
            storeRegistration(self);
        } catch (RuntimeException e) {
            isUnregistered = false;
            throw e;
        }
    }

    /** Removes the registered member or adds it again, in the background. */
    void setSuspended(boolean suspended) {
        isSuspended = suspended;
        requireNonNull(registrationTask).signal();
    }

    private void storeRegistration(Member self) {
        String parent = getRolePath(self.role());
        String prefix = self.name() + "@";
        String path = Znodes.getPath(parent, prefix + self.incarnation());
        session.runUpdate("update the registration of " + self.name(), zooKeeper -> {
            registrationLock.lockInterruptibly();
            try {
                if (isUnregistered || isSuspended) {
                    if (zooKeeper.exists(path, false) != null) {
                        zooKeeper.delete(path, Znodes.ANY_VERSION);
                    }
                    return;
                }
                List<Op> operations =
                        new ArrayList<>(ZooKeeperSession.claimEphemeral(zooKeeper, path, Znodes.encode(self)));
                if (!operations.isEmpty()) {
                    zooKeeper.getChildren(parent, false).stream()
                            .filter(other -> other.startsWith(prefix))
                            .map(other -> Znodes.getPath(parent, other))
                            .filter(otherPath -> !otherPath.equals(path))
                            .forEach(otherPath -> operations.add(Op.delete(otherPath, Znodes.ANY_VERSION)));
                    zooKeeper.multi(operations);
                }
            } finally {
                registrationLock.unlock();
            }
        });
    }

    @Override
    public List<Member> getMembers(Role role) {
        return getView(role).getMembers();
    }

    @Override
    public Subscription addListener(Role role, Consumer<List<Member>> listener) {
        RoleView view = getView(role);
        return view.listeners.startTask("membership-listener", _ -> listener.accept(view.getMembers()));
    }

    private RoleView getView(Role role) {
        return views.computeIfAbsent(role, _ -> {
            RoleView view = new RoleView(getRolePath(role));
            session.startTask("membership-watch", view::readMembers);
            return view;
        });
    }

    private final class RoleView {
        private final String path;
        private final BackgroundTaskSet listeners = session.createListenerGroup();
        private final ReentrantLock refreshLock = new ReentrantLock();
        private final Map<String, Member> membersByChild = new HashMap<>();
        private volatile @Nullable List<Member> members;

        RoleView(String path) {
            this.path = path;
        }

        List<Member> getMembers() {
            List<Member> current = members;
            return current != null ? current : readMembers(null);
        }

        List<Member> readMembers(@Nullable Watcher watcher) {
            return session.run("list the members", zooKeeper -> refresh(zooKeeper, watcher));
        }

        private List<Member> refresh(ZooKeeper zooKeeper, @Nullable Watcher watcher)
                throws KeeperException, InterruptedException {
            refreshLock.lockInterruptibly();
            try {
                Set<String> children = new HashSet<>(zooKeeper.getChildren(path, watcher));
                membersByChild.keySet().retainAll(children);
                children.removeAll(membersByChild.keySet());
                membersByChild.putAll(ZooKeeperSession.readChildren(zooKeeper, path, children, Member.class));
                List<Member> current = membersByChild.values().stream()
                        .sorted(Comparator.comparing(Member::name))
                        .toList();
                if (!current.equals(members)) {
                    members = current;
                    listeners.signalAll();
                }
                return current;
            } finally {
                refreshLock.unlock();
            }
        }
    }
}
