package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TaskLease;
import com.sonmar.metadata.TaskLeases;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Membership, leases and watches, which all depend on a session. */
class SessionStateTest extends SingleServerTest {
    @Test
    void processThatMissedARestoreCannotUseTheNewMetadata() throws Exception {
        ZooKeeperMetadataClient stale = ensemble.connect("stale");
        ClusterInfo old = stale.getClusterInfo();
        ClusterInfo restored = new ClusterInfo(old.clusterId(), old.shardCount(), "new-log", old.startPositions());
        ensemble.connect("restore")
                .restoreCatalog(
                        new CatalogBackup(restored, List.of()).withEdit(5, CatalogEdit.NONE), List.of(), List.of());
        expireSession(stale);

        assertThatThrownBy(stale::registerMember).hasMessageContainingAll("log ID is new-log", "restart stale");
        assertThat(ensemble.connect("restarted").getCatalogStore().readLatest().getVersion())
                .isEqualTo(5);
    }

    @Test
    void membershipFollowsRestartsAndSessionExpiry() throws Exception {
        Membership observer = ensemble.connect("observer").getMembership();
        AtomicReference<List<Member>> notified = new AtomicReference<>();
        observer.addListener(Role.TIERING, notified::set);
        ensemble.connect("node").registerMember();
        await().until(() -> observer.getMembers(Role.TIERING).size() == 1);

        Member restarted = TestEnsemble.createMember("node");
        ZooKeeperMetadataClient client = ensemble.connect(restarted, Map.of());
        client.registerMember();
        await().until(() -> List.of(restarted).equals(notified.get()));

        expireSession(client);
        await().until(() -> ensemble.connect("reader")
                .getMembership()
                .getMembers(Role.TIERING)
                .contains(restarted));
        await().until(() -> List.of(restarted).equals(notified.get()));
        client.close();
        await().until(() -> notified.get().isEmpty());
    }

    @Test
    void leaseIsExclusiveUntilItIsClosedOrItsSessionEnds() throws Exception {
        ZooKeeperMetadataClient first = ensemble.connect("first");
        TaskLeases other = ensemble.connect("second").getTaskLeases();
        TaskLease closed = first.getTaskLeases().tryAcquire("task").orElseThrow();
        assertThat(first.getTaskLeases().tryAcquire("task")).isEmpty();
        closed.close();
        TaskLease lease = first.getTaskLeases().tryAcquire("task").orElseThrow();
        closed.close();

        assertThat(first.getTaskLeases().readLeaseIds()).containsExactly(lease.getId());
        assertThat(other.tryAcquire("task")).isEmpty();
        assertThat(other.findHolder("task").map(Member::name)).contains("first");

        expireSession(first);
        assertThat(lease.isHeld()).isFalse();
        assertThat(other.readLeaseIds()).isEmpty();
        assertThat(other.tryAcquire("task")).isPresent();
    }

    @Test
    void epochWatchSeesWritesAlsoInTheNextSession() throws Exception {
        EpochStore store = ensemble.connect("writer").getEpochStore();
        ZooKeeperMetadataClient watcher = ensemble.connect("watcher");
        AtomicInteger notifiedVersion = new AtomicInteger(-1);
        watcher.getEpochStore().watch(15, value -> notifiedVersion.set(value.version()));

        assertThat(store.read(15).join().data()).isEmpty();
        assertThat(store.compareAndSet(15, 0, new byte[] {1}).join()).isTrue();
        assertThat(store.compareAndSet(15, 0, new byte[] {2}).join()).isFalse();
        assertThat(store.read(15).join().data()).containsExactly(1);
        await().until(() -> notifiedVersion.get() == 1);

        expireSession(watcher);
        assertThat(store.compareAndSet(15, 1, new byte[] {3}).join()).isTrue();
        await().until(() -> notifiedVersion.get() == 2);
    }
}
