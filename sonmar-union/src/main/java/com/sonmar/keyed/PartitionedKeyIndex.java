package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableMemory;
import java.util.Arrays;

/** A {@link KeyHashTable} that grows one partition at a time, so that no insertion waits for a large rehash. Not thread-safe. */
public final class PartitionedKeyIndex {
    private static final int PARTITION_COUNT = 64;

    /** Up to this many keys share one partition, because a worker may have thousands of small tails. */
    private static final int MAX_UNPARTITIONED_KEY_COUNT = 4096;

    private static final int MIN_CAPACITY = 64;

    private final SpillableMemory memory;
    private KeyHashTable[] partitions;

    /** The index does not grow until it has about {@code expectedKeyCount} keys. */
    public PartitionedKeyIndex(long expectedKeyCount, SpillableMemory memory) {
        this.memory = memory;
        partitions = createPartitions(
                expectedKeyCount <= MAX_UNPARTITIONED_KEY_COUNT ? 1 : PARTITION_COUNT, expectedKeyCount);
    }

    /**
     * Maps the keys from {@code start} to {@code end} to consecutive rows from {@code firstRow} on. Returns the previous row of each, or
     * {@link KeyHashTable#ABSENT}.
     */
    public long[] putKeys(KeyDigests keys, int start, int end, long firstRow) {
        if (partitions.length == 1 && partitions[0].getEntryCount() + end - start > MAX_UNPARTITIONED_KEY_COUNT) {
            KeyHashTable unpartitioned = partitions[0];
            partitions = createPartitions(PARTITION_COUNT, MAX_UNPARTITIONED_KEY_COUNT);
            unpartitioned.copyEntries(keys, this::getPartition);
        }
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

    private KeyHashTable[] createPartitions(int partitionCount, long expectedKeyCount) {
        long minCapacity = MIN_CAPACITY + expectedKeyCount * 3 / 2 / partitionCount;
        KeyHashTable[] created = new KeyHashTable[partitionCount];
        // Unequal initial sizes keep the partitions from growing at the same time.
        Arrays.setAll(created, index -> new KeyHashTable(minCapacity + index * 3L / 2, memory));
        return created;
    }

    private KeyHashTable getPartition(long hash) {
        return partitions[(int) hash & partitions.length - 1];
    }

    public void releaseRowsBefore(long row) {
        for (KeyHashTable partition : partitions) {
            partition.releaseRowsBefore(row);
        }
    }
}
