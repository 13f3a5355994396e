package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableMemory;
import java.util.Arrays;

/** A {@link KeyHashTable} that grows one partition at a time, so that no insertion waits for a large rehash. Not thread-safe. */
public final class PartitionedKeyIndex {
    private static final int PARTITION_COUNT = 64;

    private final KeyHashTable[] partitions = new KeyHashTable[PARTITION_COUNT];

    /** The index does not grow until it has about {@code expectedKeyCount} keys. */
    public PartitionedKeyIndex(long expectedKeyCount, SpillableMemory memory) {
        long minCapacity = PARTITION_COUNT + expectedKeyCount * 3 / 2 / PARTITION_COUNT;
        // Unequal initial sizes keep the partitions from growing at the same time.
        Arrays.setAll(partitions, index -> new KeyHashTable(minCapacity + index * 3L / 2, memory));
    }

    /**
     * Maps the keys from {@code start} to {@code end} to consecutive rows from {@code firstRow} on. Returns the previous row of each, or
     * {@link KeyHashTable#ABSENT}.
     */
    public long[] putKeys(KeyDigests keys, int start, int end, long firstRow) {
        long[] previousRows = new long[end - start];
        ProbeBatch batch = new ProbeBatch(end - start);
        for (int first = 0; first < previousRows.length; first += ProbeBatch.CAPACITY) {
            batch.takeKeys(keys, start + first, end);
            for (int probe = 0; probe < batch.count; probe++) {
                batch.loadedValues[probe] = getPartition(batch.hashes[probe]).prefetchSlot(batch.hashes[probe]);
            }
            for (int index = first; index < first + batch.count; index++) {
                KeyHashTable partition = getPartition(batch.hashes[index - first]);
                partition.reserve(keys, 1);
                previousRows[index] = partition.put(keys, start + index, firstRow + index);
            }
        }
        return previousRows;
    }

    private KeyHashTable getPartition(long hash) {
        return partitions[(int) hash & PARTITION_COUNT - 1];
    }

    public void releaseRowsBefore(long row) {
        for (KeyHashTable partition : partitions) {
            partition.releaseRowsBefore(row);
        }
    }
}
