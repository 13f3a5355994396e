package com.sonmar.metadata;

import java.util.List;

/**
 * Pins and the horizon, which is the oldest readable catalog version. A process stores one leased pin, at the oldest
 * version that it has an open {@link Pin} on. A version stays until {@code cut.retention} after the last pin on it ended.
 */
public interface PinRegistry {
    /**
     * Pins a version, or throws SQLSTATE 72000 if it is behind the horizon. It makes no remote call while this process
     * has an open pin at or below {@code version}, unless it has learned of {@code version} after losing its lease.
     */
    Pin acquire(long version);

    /** Returns a pin that is stored in the background. If {@code version} expires before that, reading it fails. */
    Pin acquireUnconfirmed(long version);

    /** Returns false while this process has no connection to a metadata quorum, so that a remote call would wait. */
    boolean isConnected();

    /** Advances the horizon as far as pins and retention allow, and returns it. Any node may call it at any time. */
    long advanceHorizon();

    /**
     * Ends the pins whose lease is gone. Their gateways may be alive and still issue cuts, so it first runs {@code
     * writeBarrier}, which must complete the barrier of a new content version: no older version gets a cut after that.
     */
    void endAbandonedPins(Runnable writeBarrier);

    /** Returns the stored pin of each process. */
    List<Holder> readHolders();

    record Holder(String nodeName, long catalogVersion) {}
}
