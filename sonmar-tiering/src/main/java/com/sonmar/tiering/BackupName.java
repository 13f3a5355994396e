package com.sonmar.tiering;

import com.google.common.base.Strings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.log.ShardPositions;
import com.sonmar.metadata.CatalogBackup;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The key of a backup, {@code backups/CLUSTER_ID.LOG_ID/VERSION-POSITION_SUM}.
 *
 * @param logId null for a key of release 0.1 or 0.2, {@code backups/CLUSTER_ID/VERSION}, whose log only its content names
 * @param positionSum the sum of the positions of the backup's cut, or {@link #NO_CUT} for a key that ends with the version
 */
record BackupName(String clusterId, @Nullable String logId, long version, long positionSum) {
    static final String ROOT_PREFIX = "backups/";
    static final long NO_CUT = -1;

    /** A writer reads the catalog before its cut, so a later name has all that was acknowledged before an earlier one was begun. */
    static final Comparator<BackupName> OLDEST_FIRST =
            Comparator.comparingLong(BackupName::version).thenComparingLong(BackupName::positionSum);

    private static final Pattern KEY = Pattern.compile("([^/.]+)(?:\\.([^/]+))?/(\\d{1,18})(?:-(\\d{1,18}))?");

    static BackupName of(CatalogBackup backup) {
        return new BackupName(
                backup.cluster().clusterId(),
                backup.cluster().logId(),
                backup.getVersion(),
                backup.cut() == null
                        ? NO_CUT
                        : ShardPositions.getSum(backup.cut().positions()));
    }

    /** Lists the backups of {@code clusterId}, or of all clusters if it is null. Other keys, such as directory markers, are skipped. */
    static List<BackupName> listNames(ObjectStore store, @Nullable String clusterId) {
        String rootLocation = store.toLocation(ROOT_PREFIX);
        return store.list(rootLocation + Strings.nullToEmpty(clusterId)).stream()
                .map(location -> KEY.matcher(location.substring(rootLocation.length())))
                .filter(Matcher::matches)
                .map(key -> new BackupName(
                        key.group(1),
                        key.group(2),
                        Long.parseLong(key.group(3)),
                        key.group(4) == null ? NO_CUT : Long.parseLong(key.group(4))))
                .filter(name -> clusterId == null || name.clusterId.equals(clusterId))
                .toList();
    }

    /** Returns the key prefix of the backups and markers of one log, with a trailing slash. */
    static String getLogPrefix(String clusterId, String logId) {
        return ROOT_PREFIX + clusterId + "." + logId + "/";
    }

    String getLocation(ObjectStore store) {
        return store.toLocation((logId == null ? ROOT_PREFIX + clusterId + "/" : getLogPrefix(clusterId, logId))
                + version
                + (positionSum == NO_CUT ? "" : "-" + positionSum));
    }

    CatalogBackup readBackup(ObjectStore store) {
        String location = getLocation(store);
        return ChecksummedCodec.decodeObject(location, store.read(location), CatalogBackup.class);
    }
}
