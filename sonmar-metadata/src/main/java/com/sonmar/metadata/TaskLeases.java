package com.sonmar.metadata;

import java.util.Optional;
import java.util.Set;

/** Leases on named tasks. A name has only letters, digits and hyphens. Methods block. */
public interface TaskLeases {
    /** Returns a new lease, or nothing if the task has a holder, which may be this process. */
    Optional<TaskLease> tryAcquire(String taskName);

    /** Returns the node that holds the task's lease. */
    Optional<Member> findHolder(String taskName);

    /**
     * Returns the IDs of all held leases, with a linearizable read. A lease that was acquired before the call and is
     * not listed can commit nothing any more.
     */
    Set<String> readLeaseIds();
}
