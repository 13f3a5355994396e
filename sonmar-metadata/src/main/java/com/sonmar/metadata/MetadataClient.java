package com.sonmar.metadata;

import java.time.InstantSource;

/** A process's access to the cluster's metadata. */
public interface MetadataClient {
    ClusterInfo getClusterInfo();

    /** Updates and returns {@link #getClusterInfo}, for a process that runs during a restore. It blocks. */
    ClusterInfo reloadClusterInfo();

    CatalogStore getCatalogStore();

    Membership getMembership();

    PinRegistry getPinRegistry();

    TaskLeases getTaskLeases();

    EpochStore getEpochStore();

    RegisterStore getRegisterStore();

    /** Returns the time on which the metadata servers agree. Only the first call blocks. */
    InstantSource getClock();
}
