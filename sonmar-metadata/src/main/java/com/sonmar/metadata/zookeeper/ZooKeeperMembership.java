package com.sonmar.metadata.zookeeper;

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
    private final Session session;
    private final Map<Role, RoleView> views = new ConcurrentHashMap<>();

    ZooKeeperMembership(Session session) {
        this.session = session;
    }

    static String getRolePath(Role role) {
        return Znodes.getPath(Znodes.MEMBERS, role.getLabel());
    }

    /** Registers {@code self} in place of earlier incarnations of its name, now and in every later session. */
    void register(Member self) {
        String parent = getRolePath(self.role());
        String prefix = self.name() + "@";
        String child = prefix + self.incarnation();
        Runnable registration = () -> session.runUpdate("register " + self.name(), zooKeeper -> {
            List<Op> operations = new ArrayList<>(
                    Session.claimEphemeral(zooKeeper, Znodes.getPath(parent, child), Znodes.encode(self)));
            if (!operations.isEmpty()) {
                zooKeeper.getChildren(parent, false).stream()
                        .filter(other -> other.startsWith(prefix) && !other.equals(child))
                        .forEach(other -> operations.add(Op.delete(Znodes.getPath(parent, other), Znodes.ANY_VERSION)));
                zooKeeper.multi(operations);
            }
        });
        registration.run();
        session.startTask("registration", _ -> registration.run());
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
        private final TaskGroup listeners = session.createListenerGroup();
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
                membersByChild.putAll(Session.readChildren(zooKeeper, path, children, Member.class));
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
