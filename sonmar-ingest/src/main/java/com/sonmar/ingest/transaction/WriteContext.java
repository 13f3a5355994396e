package com.sonmar.ingest.transaction;

import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.ingest.append.GroupCommitter;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.mutation.EvaluationServices;
import com.sonmar.log.LogClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the transactions of one gateway share.
 *
 * @param replayMemory is apart from the memory of the buffered writes, whose holders may be waiting for {@code keyLocks}
 * @param slowReplayLocks orders only the commits whose replays outlast a lock of {@code keyLocks}
 */
record WriteContext(
        EvaluationServices services,
        GroupCommitter groupCommitter,
        KeyLocks keyLocks,
        KeyLocks slowReplayLocks,
        WriteMemoryPool replayMemory,
        Duration conflictTimeout,
        @Nullable ArchiveEraser eraser) {
    /** Throws SQLSTATE 0A000 if the write service has no access to the archive. */
    ArchiveEraser getEraser() {
        if (eraser == null) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "UPDATE and DELETE of an append-only table need access to its archive");
        }
        return eraser;
    }

    LogClient getLog() {
        return services.log();
    }

    CutResolver getCuts() {
        return services.cuts();
    }
}
