package com.sonmar.metadata;

/** A process's access to the cluster's metadata. */
public interface MetadataClient {
    ClusterInfo getClusterInfo();

    CatalogStore getCatalogStore();

    Membership getMembership();

    PinRegistry getPinRegistry();

    TaskLeases getTaskLeases();

    EpochStore getEpochStore();
}
