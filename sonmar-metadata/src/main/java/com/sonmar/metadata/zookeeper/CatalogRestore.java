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
        // The other shards may have records of a restore that failed.
        if (VersionCounter.readLatestVersion(zooKeeper, null) > 0
                || zooKeeper.getData(Znodes.getPath(Znodes.EPOCHS, 0), false, null).length > 0) {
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
                    Znodes.encodeCompressed(new CatalogChange(COMMIT_ID, version.contentVersion(), version.edit())))));
        }
        long version = backup.getVersion();
        List<Op> operations = new ArrayList<>(List.of(
                Op.setData(Znodes.CATALOG, Znodes.encode(version - 1), 0),
                Op.setData(Znodes.HORIZON, Znodes.encode(new Horizon(version, version)), Znodes.ANY_VERSION),
                Op.setData(Znodes.ROOT, Znodes.encode(backup.cluster()), Znodes.ANY_VERSION),
                RestoreLock.createRelease()));
        // All records together may exceed a transaction. The log nodes wait for that of shard 0.
        // The commit shard follows the data shards.
        for (int shard = 1; shard <= backup.cluster().shardCount(); shard++) {
            String path = Znodes.getPath(Znodes.EPOCHS, shard);
            List<Op> replacement = new ArrayList<>(List.of(
                    Op.check(Znodes.CATALOG, 0),
                    Op.delete(path, Znodes.ANY_VERSION),
                    Znodes.createPersistent(path, Znodes.NO_DATA)));
            if (!shardRecords.isEmpty()) {
                replacement.add(Op.setData(path, Znodes.checkSize(shardRecords.get(shard)), 0));
            }
            zooKeeper.multi(replacement);
        }
        if (!shardRecords.isEmpty()) {
            operations.add(Op.setData(Znodes.getPath(Znodes.EPOCHS, 0), shardRecords.getFirst(), 0));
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
