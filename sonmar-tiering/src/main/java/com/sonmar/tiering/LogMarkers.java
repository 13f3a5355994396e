package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.metadata.CatalogBackup;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The objects beside each log's backup that tell whether the log runs, and which log has taken over its objects. Methods block. */
record LogMarkers(ObjectStore store, String clusterId) {
    private static final String HEARTBEAT = "heartbeat";
    private static final String SUCCESSOR = "successor";
    private static final Pattern FIRST_LOG_HEARTBEAT = Pattern.compile("/([^/.]+)\\.\\1/" + HEARTBEAT + "$");

    /** Returns the IDs of the clusters whose first log has a heartbeat. */
    static List<String> listStartedClusterIds(ObjectStore store) {
        return store.list(store.toLocation(BackupName.ROOT_PREFIX)).stream()
                .map(FIRST_LOG_HEARTBEAT::matcher)
                .filter(Matcher::find)
                .map(key -> key.group(1))
                .toList();
    }

    void writeHeartbeat(String logId) {
        writeMarker(logId, HEARTBEAT, UUID.randomUUID().toString());
    }

    boolean hasHeartbeat(String logId) {
        return readMarker(logId, HEARTBEAT).isPresent();
    }

    /** Returns a value that changes while a tiering node runs for the log of {@code newestBackup}. */
    String readActivityToken(CatalogBackup newestBackup) {
        return newestBackup.getVersion() + "/"
                + readMarker(newestBackup.cluster().logId(), HEARTBEAT).orElse("");
    }

    void writeSuccessor(String logId, String successorLogId) {
        writeMarker(logId, SUCCESSOR, successorLogId);
    }

    Optional<String> readSuccessor(String logId) {
        return readMarker(logId, SUCCESSOR);
    }

    private void writeMarker(String logId, String name, String value) {
        store.write(getLocation(logId, name), value.getBytes(StandardCharsets.UTF_8));
    }

    private Optional<String> readMarker(String logId, String name) {
        return store.readIfExists(getLocation(logId, name)).map(bytes -> new String(bytes, StandardCharsets.UTF_8));
    }

    private String getLocation(String logId, String name) {
        return store.toLocation(BackupName.getLogPrefix(clusterId, logId) + name);
    }
}
