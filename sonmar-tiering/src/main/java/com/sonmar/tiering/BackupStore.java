package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableHistory;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Each cluster's newest catalog backup, in the object store. Expiry deletes nothing that the newest backup refers to,
 * because it first stores one at or above the horizon. Methods block and are thread-safe.
 */
public final class BackupStore {
    private final ObjectStore store;
    private final String rootLocation;
    private final Runnable backUpRegisters;

    /** A version that this process has seen stored. */
    private final AtomicLong storedVersion = new AtomicLong();

    /** The location of a backup, which its cluster and version determine. */
    record Name(String clusterId, long version) {}

    public BackupStore(ObjectStore store) {
        this(store, () -> {});
    }

    /** @param backUpRegisters runs between reading a catalog and storing it */
    BackupStore(ObjectStore store, Runnable backUpRegisters) {
        this.backUpRegisters = backUpRegisters;
        this.store = store;
        rootLocation = store.toLocation("backups/");
    }

    /** Returns the tables' histories, once no restore can need what is expired in them. */
    List<TableHistory> readBackedUpHistory(MetadataClient metadata) {
        List<TableHistory> histories = metadata.getCatalogStore().readHistory();
        requireBackup(metadata, metadata.getCatalogStore().getCachedHorizon());
        return histories;
    }

    /** Stores the latest catalog unless a backup has at least {@code minVersion}, which must exist. */
    void requireBackup(MetadataClient metadata, long minVersion) {
        if (storedVersion.get() < minVersion) {
            findNewestVersion(metadata.getClusterInfo().clusterId())
                    .ifPresent(version -> storedVersion.accumulateAndGet(version, Math::max));
        }
        if (storedVersion.get() < minVersion) {
            CatalogBackup backup = metadata.getCatalogStore().createBackup(metadata.getClusterInfo());
            backUpRegisters.run();
            writeBackup(backup);
        }
    }

    /** Stores {@code backup}, and then deletes its cluster's older ones. */
    void writeBackup(CatalogBackup backup) {
        String clusterId = backup.cluster().clusterId();
        store.write(getLocation(new Name(clusterId, backup.getVersion())), ChecksummedCodec.encodeObject(backup));
        storedVersion.accumulateAndGet(backup.getVersion(), Math::max);
        listBackups(clusterId + "/").stream()
                .filter(name -> name.version() < backup.getVersion())
                .forEach(name -> store.delete(getLocation(name)));
    }

    /** Returns the newest backup of {@code clusterId}, which may be null if only one cluster has backups. */
    CatalogBackup readNewestBackup(@Nullable String clusterId) {
        List<Name> names = listBackups(clusterId == null ? "" : clusterId + "/");
        List<String> clusterIds = names.stream().map(Name::clusterId).distinct().toList();
        if (clusterIds.isEmpty()) {
            throw SqlState.UNDEFINED_FILE.toException(
                    "there is no backup under %s%s", rootLocation, Objects.toString(clusterId, ""));
        }
        if (clusterIds.size() > 1) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "%s has backups of several clusters; choose one of %s with --cluster-id", rootLocation, clusterIds);
        }
        String location = getLocation(Collections.max(names, Comparator.comparingLong(Name::version)));
        return ChecksummedCodec.decodeObject(location, store.read(location), CatalogBackup.class);
    }

    private OptionalLong findNewestVersion(String clusterId) {
        return listBackups(clusterId + "/").stream().mapToLong(Name::version).max();
    }

    private List<Name> listBackups(String prefix) {
        return store.list(rootLocation + prefix).stream()
                .map(location -> new Name(
                        location.substring(rootLocation.length(), location.lastIndexOf('/')),
                        Long.parseLong(location.substring(location.lastIndexOf('/') + 1))))
                .toList();
    }

    private String getLocation(Name name) {
        return rootLocation + name.clusterId() + "/" + name.version();
    }
}
