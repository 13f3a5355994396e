package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableMemory;
import java.util.Arrays;

/** A {@link KeyHashTable} that grows one partition at a time, so that no insertion waits for a large rehash. Not thread-safe. */
public final class PartitionedKeyIndex {
    private static final int PARTITION_COUNT = 64;

    private final KeyHashTable[] partitions = new KeyHashTable[PARTITION_COUNT];

    public PartitionedKeyIndex(SpillableMemory memory) {
        // Unequal initial sizes keep the partitions from growing at the same time.
        Arrays.setAll(partitions, index -> new KeyHashTable(PARTITION_COUNT + index * 3L / 2, memory));
    }

    /** Maps the key at {@code index} to {@code row}. Returns its previous row or {@link KeyHashTable#ABSENT}. */
    public long put(KeyDigests keys, int index, long row) {
        KeyHashTable partition = partitions[(int) keys.computeHash(index) & PARTITION_COUNT - 1];
        partition.reserve(keys, 1);
        return partition.put(keys, index, row);
    }

    public void releaseRowsBefore(long row) {
        for (KeyHashTable partition : partitions) {
            partition.releaseRowsBefore(row);
        }
    }
}
