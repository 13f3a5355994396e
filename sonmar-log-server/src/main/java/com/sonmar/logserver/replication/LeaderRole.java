package com.sonmar.logserver.replication;

/** What the {@link Leader} of one epoch does with clients' requests. */
public interface LeaderRole {
    void runTick();
}
