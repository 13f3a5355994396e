package com.sonmar.tiering;

import com.google.common.base.Strings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.metadata.CatalogBackup;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The key of a catalog backup, {@code backups/CLUSTER_ID.LOG_ID/VERSION}. It is outside the prefix of the earlier form, which a
 * running cluster of an earlier release lists.
 *
 * @param logId null for a key of the earlier form {@code backups/CLUSTER_ID/VERSION}, whose log only its content names
 */
record BackupName(String clusterId, @Nullable String logId, long version) {
    static final String ROOT_PREFIX = "backups/";

    private static final Pattern KEY = Pattern.compile("([^/.]+)(?:\\.([^/]+))?/(\\d{1,18})");

    /** Lists the backups of {@code clusterId}, or of all clusters if it is null. Other keys, such as directory markers, are skipped. */
    static List<BackupName> listNames(ObjectStore store, @Nullable String clusterId) {
        String rootLocation = store.toLocation(ROOT_PREFIX);
        return store.list(rootLocation + Strings.nullToEmpty(clusterId)).stream()
                .map(location -> KEY.matcher(location.substring(rootLocation.length())))
                .filter(Matcher::matches)
                .map(key -> new BackupName(key.group(1), key.group(2), Long.parseLong(key.group(3))))
                .filter(name -> clusterId == null || name.clusterId.equals(clusterId))
                .toList();
    }

    /** Returns the key prefix of the backups and markers of one log, with a trailing slash. */
    static String getLogPrefix(String clusterId, String logId) {
        return ROOT_PREFIX + clusterId + "." + logId + "/";
    }

    String getLocation(ObjectStore store) {
        return store.toLocation(
                (logId == null ? ROOT_PREFIX + clusterId + "/" : getLogPrefix(clusterId, logId)) + version);
    }

    CatalogBackup readBackup(ObjectStore store) {
        String location = getLocation(store);
        return ChecksummedCodec.decodeObject(location, store.read(location), CatalogBackup.class);
    }
}
