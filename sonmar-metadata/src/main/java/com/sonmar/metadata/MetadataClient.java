package com.sonmar.metadata;

import java.time.InstantSource;

/** A process's access to the cluster's metadata. */
public interface MetadataClient {
    ClusterInfo getClusterInfo();

    /**
     * Waits for a running restore, updates {@link #getClusterInfo}, and keeps any later restore from changing it unnoticed.
     * A node calls it once, before it builds state on those constants.
     */
    void joinCluster();

    CatalogStore getCatalogStore();

    Membership getMembership();

    PinRegistry getPinRegistry();

    TaskLeases getTaskLeases();

    EpochStore getEpochStore();

    RegisterStore getRegisterStore();

    /** Returns the time on which the metadata servers agree. Only the first call blocks. */
    InstantSource getClock();
}
