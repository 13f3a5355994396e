package com.sonmar.incremental.request;

import com.sonmar.metadata.Member;
import java.util.List;

/** The caches of the serving workers, this one included. */
public interface CachePeers {
    /** Divides {@code request} among the shard owners of this worker's serving group, and adds their results. */
    CacheResult computeDelta(CacheRequest.Delta request);

    CacheResult readCube(CacheRequest.CubeRead request);

    /** Returns a view's owners in the other serving groups. */
    List<Member> listStandbys(int placementKey);

    void sendCheckpoint(Member standby, CacheRequest.Checkpoint checkpoint);
}
