package com.sonmar.ingest.transaction;

import com.sonmar.coordinator.CutResolver;
import com.sonmar.ingest.append.GroupCommitter;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.mutation.EvaluationServices;
import com.sonmar.log.LogClient;
import java.time.Duration;

/**
 * What the transactions of one gateway share.
 *
 * @param replayMemory is apart from the memory of the buffered writes, whose holders may be waiting for {@code keyLocks}
 */
record WriteContext(
        EvaluationServices services,
        GroupCommitter groupCommitter,
        KeyLocks keyLocks,
        WriteMemoryPool replayMemory,
        Duration conflictTimeout) {
    LogClient getLog() {
        return services.log();
    }

    CutResolver getCuts() {
        return services.cuts();
    }
}
