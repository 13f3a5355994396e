package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Each log's newest backup, in the object store. Methods block and are thread-safe. */
final class BackupStore {
    private final ObjectStore store;

    /** The logs of the backups whose names have none. */
    private final Map<BackupName, String> logIdsByName = new ConcurrentHashMap<>();

    BackupStore(ObjectStore store) {
        this.store = store;
    }

    /** Stores {@code backup}, and then deletes the older ones of its log. */
    void writeBackup(CatalogBackup backup) {
        BackupName newName = BackupName.of(backup);
        store.write(newName.getLocation(store), ChecksummedCodec.encodeObject(backup));
        for (BackupName name : listBackups(backup.cluster())) {
            if (BackupName.OLDEST_FIRST.compare(name, newName) < 0) {
                store.delete(name.getLocation(store));
                if (name.positionSum() == BackupName.NO_CUT) {
                    new LegacyRegisterBackups(store, backup.cluster()).deleteBackups();
                }
            }
        }
    }

    List<BackupName> listBackups(ClusterInfo cluster) {
        return listBackups(cluster.clusterId(), cluster.logId());
    }

    List<BackupName> listBackups(String clusterId, String logId) {
        return BackupName.listNames(store, clusterId).stream()
                .filter(name -> belongsToLog(name, logId))
                .toList();
    }

    /** A backup that is corrupt, or that another node has just deleted, belongs to no log. */
    private boolean belongsToLog(BackupName name, String logId) {
        try {
            if (name.logId() == null && !logIdsByName.containsKey(name)) {
                logIdsByName.put(name, name.readBackup(store).cluster().logId());
            }
            return logId.equals(logIdsByName.getOrDefault(name, name.logId()));
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            return false;
        }
    }
}
