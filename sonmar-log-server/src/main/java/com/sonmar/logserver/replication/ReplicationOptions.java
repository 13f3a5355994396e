package com.sonmar.logserver.replication;

import java.time.Duration;

/**
 * The timeouts and limits of replication.
 *
 * @param failureTimeout a node that answers no heartbeat for this long is considered down
 * @param rebalanceDelay how long the set of live nodes must be unchanged before shards move for balance
 * @param stagingTimeout how long a part that no record lists is kept from being trimmed
 * @param maxConflictHashCount the key hashes that the commit shard's leader remembers for conditions
 */
public record ReplicationOptions(
        Duration failureTimeout,
        Duration rebalanceDelay,
        Duration stagingTimeout,
        KeyOptions keys,
        long maxConflictHashCount) {
    /** The interval of heartbeats and of every periodic check. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** Timeouts count ticks, not time, so that a node's own pause does not make it suspect the others. */
    public long getFailureTicks() {
        return failureTimeout.toMillis() / TICK_INTERVAL.toMillis();
    }

    long getRebalanceTicks() {
        return rebalanceDelay.toMillis() / TICK_INTERVAL.toMillis();
    }
}
