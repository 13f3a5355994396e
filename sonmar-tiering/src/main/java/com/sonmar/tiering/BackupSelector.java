package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest backup of each log of one cluster. A restore adds a log and removes none, so it has to select its source. */
final class BackupSelector {
    private final String clusterId;
    private final LogMarkers markers;
    private final Map<String, CatalogBackup> backupsByLogId = new TreeMap<>();

    /** A corrupt backup fails only the selections that it could have changed. */
    private final Map<BackupName, SonmarException> errorsByCorruptName = new HashMap<>();

    /** @param requestedClusterId may be null if only one cluster has backups */
    BackupSelector(ObjectStore store, @Nullable String requestedClusterId) {
        List<BackupName> names = BackupName.listNames(store, requestedClusterId);
        List<String> clusterIds =
                names.stream().map(BackupName::clusterId).distinct().toList();
        String rootLocation = store.toLocation(BackupName.ROOT_PREFIX);
        if (clusterIds.isEmpty()) {
            throw SqlState.UNDEFINED_FILE.toException(
                    "there is no backup under %s%s", rootLocation, Objects.toString(requestedClusterId, ""));
        }
        if (clusterIds.size() > 1) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "%s has backups of several clusters; choose one of %s with --cluster-id", rootLocation, clusterIds);
        }
        clusterId = clusterIds.getFirst();
        markers = new LogMarkers(store, clusterId);
        while (!tryReadBackups(store, names)) {
            names = BackupName.listNames(store, clusterId);
        }
    }

    /** Includes the logs whose backup is corrupt. */
    Set<String> getLogIds() {
        Set<String> logIds = new TreeSet<>(backupsByLogId.keySet());
        errorsByCorruptName.keySet().stream()
                .map(BackupName::logId)
                .filter(Objects::nonNull)
                .forEach(logIds::add);
        return logIds;
    }

    /** Returns the highest catalog version of any log, including those of rehearsals and undone restores. */
    long getMaxVersion() {
        return LongStream.concat(
                        backupsByLogId.values().stream().mapToLong(CatalogBackup::getVersion),
                        errorsByCorruptName.keySet().stream().mapToLong(BackupName::version))
                .max()
                .orElseThrow();
    }

    CatalogBackup getBackup(String logId) {
        CatalogBackup backup = backupsByLogId.get(logId);
        checkNotCorrupt(name -> (name.logId() == null || name.logId().equals(logId))
                && (backup == null || BackupName.OLDEST_FIRST.compare(name, BackupName.of(backup)) >= 0));
        if (backup == null) {
            throw SqlState.UNDEFINED_FILE.toException(
                    "cluster %s has no backup of log %s, only of %s", clusterId, logId, getLogIds());
        }
        return backup;
    }

    /** A disk also belongs to the logs of restores that it has never served, so its own log is the oldest. */
    CatalogBackup selectForDisks(Map<String, List<String>> logIdsByNode) {
        Predicate<String> isShared = logId -> logIdsByNode.values().stream().allMatch(logIds -> logIds.contains(logId));
        Optional<CatalogBackup> oldest = backupsByLogId.values().stream()
                .filter(backup -> isShared.test(backup.cluster().logId()))
                .min(Comparator.comparingLong(CatalogBackup::getVersion));
        // A name without a log ID may be of the disks' own log, unless they have served a later one.
        checkNotCorrupt(name -> name.logId() == null
                ? oldest.filter(backup -> hasStarted(backup) && backup.getVersion() > name.version())
                        .isEmpty()
                : isShared.test(name.logId())
                        && oldest.filter(backup -> backup.getVersion() < name.version())
                                .isEmpty());
        return oldest.map(backup -> getBackup(backup.cluster().logId()))
                .orElseThrow(() -> SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "the disks share no log that has a backup in cluster %s; they belong to %s."
                                + " Stop each log node whose disk belongs to another log or cluster",
                        clusterId, logIdsByNode));
    }

    /** Returns the IDs of the logs that have run and were restored from the log of {@code source}, directly or not, or may have been. */
    List<String> listStartedDescendants(CatalogBackup source) {
        Stream<String> readable = listStartedBackups().stream()
                .map(CatalogBackup::cluster)
                .filter(cluster -> cluster.ancestors().stream()
                        .anyMatch(ancestor ->
                                ancestor.logId().equals(source.cluster().logId())))
                .map(ClusterInfo::logId);
        Stream<String> corrupt = errorsByCorruptName.keySet().stream()
                .filter(name -> name.version() > source.getVersion())
                .map(BackupName::logId)
                .filter(Objects::nonNull)
                .filter(markers::hasHeartbeat);
        return Stream.concat(readable, corrupt).distinct().toList();
    }

    /** Selects the only log that has run. It throws if there are several, because any restored one may be a rehearsal. */
    CatalogBackup selectWithoutDisks() {
        checkNotCorrupt(_ -> true);
        List<CatalogBackup> started = listStartedBackups();
        List<CatalogBackup> candidates = started.isEmpty() ? List.copyOf(backupsByLogId.values()) : started;
        if (candidates.size() != 1) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "several logs of cluster %s have run; choose one with --log-id: %s",
                    clusterId, describeLogs(candidates));
        }
        return candidates.getFirst();
    }

    /** Returns the present state of the log of {@code backup}, as a log that is restored from it records it. */
    ClusterInfo.Ancestor readAncestor(CatalogBackup backup) {
        return new ClusterInfo.Ancestor(
                backup.cluster().logId(), backup.cluster().getObjectPrefix(), markers.readActivityToken(backup), false);
    }

    private List<CatalogBackup> listStartedBackups() {
        return backupsByLogId.values().stream().filter(this::hasStarted).toList();
    }

    private boolean hasStarted(CatalogBackup backup) {
        return backup.cluster().ancestors().isEmpty()
                || markers.hasHeartbeat(backup.cluster().logId());
    }

    private void checkNotCorrupt(Predicate<BackupName> isRelevant) {
        errorsByCorruptName.forEach((name, error) -> {
            if (isRelevant.test(name)) {
                throw new SonmarException(
                        error.getState(),
                        "%s. Put its content back, or choose another log with --log-id: %s"
                                .formatted(error.getMessage(), describeLogs(backupsByLogId.values())),
                        error);
            }
        });
    }

    /** Returns false if a running log has replaced one of {@code names}. */
    private boolean tryReadBackups(ObjectStore store, List<BackupName> names) {
        backupsByLogId.clear();
        errorsByCorruptName.clear();
        for (BackupName name :
                names.stream().sorted(BackupName.OLDEST_FIRST.reversed()).toList()) {
            try {
                if (name.logId() == null || !backupsByLogId.containsKey(name.logId())) {
                    CatalogBackup backup = name.readBackup(store);
                    backupsByLogId.putIfAbsent(backup.cluster().logId(), backup);
                }
            } catch (SonmarException e) {
                if (e.getState() == SqlState.DATA_CORRUPTED) {
                    errorsByCorruptName.put(name, e);
                    continue;
                }
                if (e.getState() != SqlState.UNDEFINED_FILE
                        || BackupName.listNames(store, clusterId).contains(name)) {
                    throw e;
                }
                return false;
            }
        }
        return true;
    }

    private static String describeLogs(Collection<CatalogBackup> backups) {
        return backups.stream()
                .map(backup -> "%s (catalog version %d%s)"
                        .formatted(
                                backup.cluster().logId(),
                                backup.getVersion(),
                                backup.cluster().ancestors().isEmpty()
                                        ? ""
                                        : ", restored from "
                                                + backup.cluster()
                                                        .ancestors()
                                                        .getLast()
                                                        .logId()))
                .collect(Collectors.joining(", "));
    }
}
