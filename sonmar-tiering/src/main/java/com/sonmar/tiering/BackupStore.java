package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Each log's newest catalog backup, in the object store. Expiry deletes nothing that the newest backup refers to,
 * because it first stores one at or above the horizon. Methods block and are thread-safe.
 *
 * <p>A drop, truncation, rename or other change of a table or view may rely on rows that were copied just before it. So a backup
 * with such a change replaces the previous one only after the store has the log up to it.
 */
public final class BackupStore {
    private final ObjectStore store;
    private final Runnable backUpRegisters;
    private final Consumer<Catalog> backUpLog;

    /** A version that this process has seen stored. */
    private final AtomicLong storedVersion = new AtomicLong();

    /** The logs of the backups whose names have none. */
    private final Map<BackupName, String> logIdsByName = new ConcurrentHashMap<>();

    public BackupStore(ObjectStore store) {
        this(store, () -> {}, _ -> {});
    }

    /**
     * @param backUpRegisters runs between reading a catalog and storing it
     * @param backUpLog runs in its place if the catalog changes a table or view, and stores the registers and the preceding entries
     */
    BackupStore(ObjectStore store, Runnable backUpRegisters, Consumer<Catalog> backUpLog) {
        this.backUpLog = backUpLog;
        this.backUpRegisters = backUpRegisters;
        this.store = store;
    }

    /** Returns the tables' histories, once no restore can need what is expired in them. */
    List<TableHistory> readBackedUpHistory(MetadataClient metadata) {
        List<TableHistory> histories = metadata.getCatalogStore().readHistory();
        requireBackup(metadata, metadata.getCatalogStore().getCachedHorizon());
        return histories;
    }

    /** Like {@link #verifyBackup}, but sends no request if this process has seen such a backup. */
    void requireBackup(MetadataClient metadata, long minVersion) {
        if (storedVersion.get() < minVersion) {
            verifyBackup(metadata, minVersion);
        }
    }

    /** Stores the latest catalog unless the store has a backup of this log with at least {@code minVersion}, which must exist. */
    void verifyBackup(MetadataClient metadata, long minVersion) {
        long version = listBackups(metadata.getClusterInfo()).stream()
                .mapToLong(BackupName::version)
                .reduce(-1, Math::max);
        storedVersion.accumulateAndGet(version, Math::max);
        if (version < minVersion) {
            writeLatestBackup(metadata);
        }
    }

    /** Stores the latest catalog if this log has no backup, or its newest one is unreadable. */
    void repairBackup(MetadataClient metadata) {
        if (findNewestName(metadata.getClusterInfo())
                .flatMap(this::tryReadCatalog)
                .isEmpty()) {
            writeLatestBackup(metadata);
        }
    }

    private void writeLatestBackup(MetadataClient metadata) {
        CatalogBackup backup = metadata.getCatalogStore().createBackup(metadata.getClusterInfo());
        Catalog catalog = backup.buildCatalog(backup.getVersion());
        if (findNewestName(backup.cluster()).orElse(null) instanceof BackupName name
                && tryReadCatalog(name)
                        .filter(stored -> hasSameRelations(stored, catalog))
                        .isEmpty()) {
            backUpLog.accept(catalog);
        } else {
            backUpRegisters.run();
        }
        writeBackup(backup);
    }

    private Optional<BackupName> findNewestName(ClusterInfo cluster) {
        return listBackups(cluster).stream().max(Comparator.comparingLong(BackupName::version));
    }

    /** Returns nothing for a backup that is corrupt, or that another node has just deleted. */
    private Optional<Catalog> tryReadCatalog(BackupName name) {
        try {
            return Optional.of(name.readBackup(store).buildCatalog(name.version()));
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Returns whether {@code catalog} has each table and view of {@code stored}, with the same definition. */
    static boolean hasSameRelations(Catalog stored, Catalog catalog) {
        return stored.getTables().stream()
                        .map(TableEntry::definition)
                        .allMatch(table -> catalog.findTable(table.id())
                                .map(TableEntry::definition)
                                .equals(Optional.of(table)))
                && stored.getViews().stream()
                        .allMatch(view -> catalog.findView(view.id()).equals(Optional.of(view)));
    }

    /** Stores {@code backup}, and then deletes the older ones of its log. */
    void writeBackup(CatalogBackup backup) {
        ClusterInfo cluster = backup.cluster();
        store.write(
                new BackupName(cluster.clusterId(), cluster.logId(), backup.getVersion()).getLocation(store),
                ChecksummedCodec.encodeObject(backup));
        storedVersion.accumulateAndGet(backup.getVersion(), Math::max);
        listBackups(cluster).stream()
                .filter(name -> name.version() < backup.getVersion())
                .forEach(name -> store.delete(name.getLocation(store)));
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
