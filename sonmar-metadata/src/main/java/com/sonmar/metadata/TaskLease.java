package com.sonmar.metadata;

/** The exclusive right to run a task. It ends on {@link #close} or with the holder's session, and never comes back. */
public interface TaskLease extends AutoCloseable {
    /** Returns an ID that is never reused and is safe in an object key. */
    String getId();

    /** Returns false once the lease is known to have ended. Only a commit's own check is authoritative. */
    boolean isHeld();

    @Override
    void close();
}
