package com.sonmar.metadata;

import java.util.Collections;
import java.util.List;

/**
 * The constants that are fixed when a cluster's metadata is created or restored.
 *
 * @param clusterId the prefix of the cluster's objects
 * @param logId ties the log nodes' disks to the metadata; every restore changes it, because it may reuse positions
 * @param startPositions the first position of each shard
 */
public record ClusterInfo(String clusterId, int shardCount, String logId, List<Long> startPositions) {
    /** Describes a new cluster. */
    public ClusterInfo(String clusterId, int shardCount) {
        this(clusterId, shardCount, clusterId, Collections.nCopies(shardCount, 0L));
    }
}
