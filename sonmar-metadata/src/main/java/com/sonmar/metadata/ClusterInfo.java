package com.sonmar.metadata;

import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * The constants that are fixed when a cluster's metadata is created or restored.
 *
 * @param clusterId stays the same across restores
 * @param logId ties the log nodes' disks to the metadata; every restore changes it, because it may reuse positions
 * @param startPositions the first position of each shard
 * @param ancestors the logs that this one was restored from, oldest first; a stored value may lack the field
 */
public record ClusterInfo(
        String clusterId, int shardCount, String logId, List<Long> startPositions, List<Ancestor> ancestors) {
    /**
     * A log whose archive files the catalog may refer to.
     *
     * @param activityToken its value at the restore; another value shows that the log has run since
     * @param isSuperseded whether the restore took over enough of its disks that it cannot run again
     */
    public record Ancestor(String logId, String objectPrefix, String activityToken, boolean isSuperseded) {
        public Ancestor markSuperseded() {
            return new Ancestor(logId, objectPrefix, activityToken, true);
        }
    }

    public ClusterInfo {
        ancestors = Objects.requireNonNullElse(ancestors, List.of());
    }

    /** Describes a log without ancestors. */
    public ClusterInfo(String clusterId, int shardCount, String logId, List<Long> startPositions) {
        this(clusterId, shardCount, logId, startPositions, List.of());
    }

    /** Describes a new cluster. */
    public ClusterInfo(String clusterId, int shardCount) {
        this(clusterId, shardCount, clusterId, Collections.nCopies(shardCount, 0L));
    }

    /** Returns the key prefix under which only this log writes, with no trailing slash. */
    public String getObjectPrefix() {
        return ancestors.isEmpty() ? clusterId : getRestoresPrefix() + logId;
    }

    /** Returns what precedes the log ID in the key prefix of each restored log of this cluster. */
    public String getRestoresPrefix() {
        return clusterId + "/restores/";
    }
}
