package com.sonmar.keyed;

import com.google.common.collect.ObjectArrays;
import com.sonmar.common.memory.SpillableMemory;
import java.util.Arrays;

/**
 * A hash table from primary key to row number, as small {@link KeyHashTable}s that the low bits of a hash select (extendible hashing).
 * However many keys it has, no insertion waits for a large rehash or needs a large range of free memory. Not thread-safe.
 */
public final class PartitionedKeyIndex {
    /** A full partition with more retained keys is split. */
    private static final int MAX_PARTITION_KEY_COUNT = 8192;

    /** Bounds the directory if many keys have the same low bits. */
    private static final int MAX_DIRECTORY_LENGTH = 1 << 18;

    /** A partition appears at each index that has its low {@link KeyHashTable#getHashBitCount} bits. */
    private KeyHashTable[] directory;

    private long firstRetainedRow;

    /** The entries of all partitions, including those of released rows. */
    private long entryCount;

    private int nextShrunkIndex;

    public PartitionedKeyIndex(SpillableMemory memory) {
        directory = new KeyHashTable[] {new KeyHashTable(memory)};
    }

    /**
     * Maps the keys from {@code start} to {@code end} to consecutive rows from {@code firstRow} on. Returns the previous row of each, or
     * {@link KeyHashTable#ABSENT}.
     */
    public long[] putKeys(KeyDigests keys, int start, int end, long firstRow) {
        // Each retained row has at most one entry, so most entries are then those of released rows.
        if (entryCount > MAX_PARTITION_KEY_COUNT + 2 * (firstRow - firstRetainedRow)) {
            nextShrunkIndex = nextShrunkIndex + 1 & directory.length - 1;
            rebuildPartition(keys, nextShrunkIndex);
        }
        long[] previousRows = new long[end - start];
        ProbeBatch batch = new ProbeBatch(end - start);
        for (int first = 0; first < previousRows.length; first += ProbeBatch.CAPACITY) {
            batch.takeKeys(keys, start + first, end);
            for (int probe = 0; probe < batch.count; probe++) {
                batch.loadedValues[probe] = getPartition(batch.hashes[probe]).prefetchSlot(batch.hashes[probe]);
            }
            for (int index = first; index < first + batch.count; index++) {
                long hash = batch.hashes[index - first];
                if (getPartition(hash).isFull()) {
                    rebuildPartition(keys, hash);
                }
                previousRows[index] = getPartition(hash).put(keys, start + index, firstRow + index);
                entryCount += previousRows[index] == KeyHashTable.ABSENT ? 1 : 0;
            }
        }
        return previousRows;
    }

    /** Lets the index drop the keys of rows before {@code row}. Each later {@link #putKeys} frees a part of their memory. */
    public void releaseRowsBefore(long row) {
        firstRetainedRow = row;
    }

    private KeyHashTable getPartition(long hash) {
        return directory[(int) hash & directory.length - 1];
    }

    /** Replaces the partition of {@code hash} by one or two that have its retained entries, and room for more. */
    private void rebuildPartition(KeyDigests keys, long hash) {
        KeyHashTable replaced = getPartition(hash);
        int stride = 1 << replaced.getHashBitCount();
        KeyHashTable[] replacements = replaced.copyEntries(
                keys, firstRetainedRow, stride < MAX_DIRECTORY_LENGTH ? MAX_PARTITION_KEY_COUNT : Long.MAX_VALUE);
        if (stride * replacements.length > directory.length) {
            directory = ObjectArrays.concat(directory, directory, KeyHashTable.class);
        }
        for (int index = (int) hash & stride - 1; index < directory.length; index += stride) {
            directory[index] = replacements[index / stride % replacements.length];
        }
        entryCount += Arrays.stream(replacements)
                        .mapToLong(KeyHashTable::getEntryCount)
                        .sum()
                - replaced.getEntryCount();
    }
}
