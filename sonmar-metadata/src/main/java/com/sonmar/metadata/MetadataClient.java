package com.sonmar.metadata;

import java.time.InstantSource;
import java.util.List;

/** A process's access to the cluster's metadata. */
public interface MetadataClient {
    ClusterInfo getClusterInfo();

    /**
     * Waits for a running restore, updates {@link #getClusterInfo}, and keeps any later restore from changing it unnoticed.
     * A node calls it once, before it builds state on those constants.
     */
    void joinCluster();

    /** Returns an end that each shard has committed, and that no snapshot's coverage exceeds. It blocks. */
    List<Long> readMinPositions();

    /** Records that each shard has committed up to {@code committedEnds}, before the archive covers that. It blocks. */
    void raiseMinPositions(List<Long> committedEnds);

    CatalogStore getCatalogStore();

    Membership getMembership();

    PinRegistry getPinRegistry();

    TaskLeases getTaskLeases();

    EpochStore getEpochStore();

    RegisterStore getRegisterStore();

    /** Returns the time on which the metadata servers agree. Only the first call blocks. */
    InstantSource getClock();
}
