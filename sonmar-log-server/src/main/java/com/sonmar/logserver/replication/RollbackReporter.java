package com.sonmar.logserver.replication;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs once why a {@link ShardService} keeps its shard closed. */
public final class RollbackReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackReporter.class);

    private boolean hasReported;

    public void reportRollback(int shard, Object end, Object minEnd) {
        if (!hasReported) {
            LOGGER.error(
                    "shard {} stays closed: its replicas end at {}, but it has committed up to {}."
                            + " Start the log nodes with their current disks, or run `sonmar restore`",
                    shard,
                    end,
                    minEnd);
        }
        hasReported = true;
    }
}
