package com.sonmar.metadata.zookeeper;

import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.Role;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/** Loads a backup into an ensemble that nothing has used yet. */
final class CatalogRestore {
    /** The commit ID of every restored change. */
    static final long COMMIT_ID = 0;

    private static final List<Role> DATA_ROLES = List.of(Role.WORKER, Role.GATEWAY, Role.TIERING);

    private CatalogRestore() {}

    /** Throws SQLSTATE 55000 unless the ensemble has no catalog, no log and no node that would use them. It takes the {@link RestoreLock}. */
    static void checkUnused(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        ZooKeeperSession.synchronize(zooKeeper);
        for (Role role : DATA_ROLES) {
            if (!zooKeeper
                    .getChildren(ZooKeeperMembership.getRolePath(role), false)
                    .isEmpty()) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "cannot restore while a %s node is running; only metadata, log and object-store nodes may run",
                        role.getLabel());
            }
        }
        boolean isUsed = VersionCounter.readLatestVersion(zooKeeper, null) > 0;
        for (String shard : zooKeeper.getChildren(Znodes.EPOCHS, false)) {
            isUsed |= zooKeeper.getData(Znodes.getPath(Znodes.EPOCHS, shard), false, null).length > 0;
        }
        if (isUsed) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot restore: the metadata nodes already hold a cluster; a restore needs empty data directories");
        }
        RestoreLock.acquire(zooKeeper);
    }

    /** The changes have no effect until the last operation, so a failed call can be repeated. */
    static void writeCatalog(
            ZooKeeper zooKeeper, CatalogBackup backup, List<RegisterCopy> registers, List<byte[]> shardRecords)
            throws KeeperException, InterruptedException {
        checkUnused(zooKeeper);
        writeRegisters(zooKeeper, registers);
        deleteChildren(zooKeeper, Znodes.CATALOG);
        for (CatalogBackup.Version version : backup.versions()) {
            zooKeeper.multi(List.of(Znodes.createPersistent(
                    Znodes.getPath(Znodes.CATALOG, version.number()),
                    Znodes.encode(new CatalogChange(COMMIT_ID, version.contentVersion(), version.edit())))));
        }
        long version = backup.getVersion();
        List<Op> operations = new ArrayList<>(List.of(
                Op.setData(Znodes.CATALOG, Znodes.encode(version - 1), 0),
                Op.setData(Znodes.HORIZON, Znodes.encode(new Horizon(version, version)), Znodes.ANY_VERSION),
                Op.setData(Znodes.ROOT, Znodes.encode(backup.cluster()), Znodes.ANY_VERSION),
                RestoreLock.createRelease()));
        for (int shard = 0; shard < shardRecords.size(); shard++) {
            operations.add(Op.setData(Znodes.getPath(Znodes.EPOCHS, shard), shardRecords.get(shard), 0));
        }
        Znodes.checkTransactionSize(operations);
        zooKeeper.multi(operations);
    }

    private static void writeRegisters(ZooKeeper zooKeeper, List<RegisterCopy> registers)
            throws KeeperException, InterruptedException {
        if (zooKeeper.exists(Znodes.REGISTERS, false) == null) {
            zooKeeper.multi(List.of(Znodes.createPersistent(Znodes.REGISTERS, Znodes.NO_DATA)));
        }
        deleteChildren(zooKeeper, Znodes.REGISTERS);
        for (RegisterCopy register : registers) {
            zooKeeper.multi(List.of(Znodes.createPersistent(
                    Znodes.getPath(Znodes.REGISTERS, register.name()), Znodes.wrapMessage(register.value()))));
        }
    }

    private static void deleteChildren(ZooKeeper zooKeeper, String path) throws KeeperException, InterruptedException {
        for (String child : zooKeeper.getChildren(path, false)) {
            zooKeeper.delete(Znodes.getPath(path, child), Znodes.ANY_VERSION);
        }
    }
}
