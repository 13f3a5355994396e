package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;

/**
 * The groups of a {@link RetractableTable} that have changed since its last read, which ended at {@code cursor}.
 *
 * @param changedKeys the keys of those that have rows
 * @param removedStates the states of those that have none, or had none at some time
 */
public record UnreadChanges(ChangeCursor cursor, Batch changedKeys, Batch removedStates) {
    public long getSizeInBytes() {
        return changedKeys.getSizeInBytes() + removedStates.getSizeInBytes();
    }
}
