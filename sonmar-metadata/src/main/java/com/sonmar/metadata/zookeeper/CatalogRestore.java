package com.sonmar.metadata.zookeeper;

import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.Role;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/** Loads a backup into an ensemble that nothing has used yet. */
final class CatalogRestore {
    private static final List<Role> DATA_ROLES = List.of(Role.LOG, Role.WORKER, Role.GATEWAY, Role.TIERING);

    private CatalogRestore() {}

    /** Throws SQLSTATE 55000 unless the ensemble has no catalog, no log and no node that would create either. */
    static void checkUnused(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        ZooKeeperSession.synchronize(zooKeeper);
        for (Role role : DATA_ROLES) {
            if (!zooKeeper
                    .getChildren(ZooKeeperMembership.getRolePath(role), false)
                    .isEmpty()) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "cannot restore while a %s node is running; only metadata and object-store nodes may run",
                        role.getLabel());
            }
        }
        boolean isUsed = CatalogCache.readLatestVersion(zooKeeper, null) > 0;
        for (String shard : zooKeeper.getChildren(Znodes.EPOCHS, false)) {
            isUsed |= zooKeeper.getData(Znodes.getPath(Znodes.EPOCHS, shard), false, null).length > 0;
        }
        if (isUsed) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot restore: the metadata nodes already hold a cluster; a restore needs empty data directories");
        }
    }

    /** The changes have no effect until the last operation, so a failed call can be repeated. */
    static void writeCatalog(ZooKeeper zooKeeper, CatalogBackup backup) throws KeeperException, InterruptedException {
        checkUnused(zooKeeper);
        for (String child : zooKeeper.getChildren(Znodes.CATALOG, false)) {
            zooKeeper.delete(Znodes.getPath(Znodes.CATALOG, child), Znodes.ANY_VERSION);
        }
        for (CatalogBackup.Version version : backup.versions()) {
            zooKeeper.multi(List.of(Znodes.createPersistent(
                    Znodes.getPath(Znodes.CATALOG, version.number()),
                    Znodes.encode(new CatalogChange(0, version.contentVersion(), version.edit())))));
        }
        long version = backup.getVersion();
        zooKeeper.multi(List.of(
                Op.setData(Znodes.CATALOG, Znodes.encode(version - 1), 0),
                Op.setData(Znodes.HORIZON, Znodes.encode(new Horizon(version, version)), Znodes.ANY_VERSION),
                Op.setData(Znodes.ROOT, Znodes.encode(backup.cluster()), Znodes.ANY_VERSION)));
    }
}
