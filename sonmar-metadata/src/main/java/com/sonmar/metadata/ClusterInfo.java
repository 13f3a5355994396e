package com.sonmar.metadata;

/** The constants that are chosen when a cluster is first formed. */
public record ClusterInfo(String clusterId, int shardCount) {}
