package com.sonmar.logserver.storage;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What stays in memory of one epoch's key blocks, which may be added in any order: one hash table for all runs. A key's fingerprint
 * selects a bucket, whose slots each hold a tag and a run's number. A search thus has 32 bits of each key, at 4 bytes of heap.
 */
public final class KeyRunIndex {
    private static final int RUN_OVERHEAD_BYTES = 240;

    /** A slot, with the unused capacity of its bucket. */
    private static final int KEY_BYTES = 6;

    private static final int MIN_BUCKET_LENGTH = 4;
    private static final int[][] NO_BUCKETS = {};

    private final NavigableMap<Long, IndexedRun> runsByFirstBlock = new TreeMap<>();

    /** Numbers wrap around. A slot whose number belongs to another run costs at most a block read. */
    private final ListMultimap<Short, IndexedRun> runsByNumber = ArrayListMultimap.create();

    private final BitSet usedNumbers = new BitSet();

    /** A bucket's first element is its slot count. The slots of discarded runs stay until it is full. */
    private int[][] buckets = NO_BUCKETS;

    private short nextNumber;
    private boolean hasUntaggedBlocks;
    private long heapBytes;

    private static final class IndexedRun {
        final KeyRun run;
        final short number;

        /** If not, a key's partition is used as its tag. */
        final boolean hasTags;

        final BitSet addedPartitions = new BitSet();
        long heapBytes;

        IndexedRun(KeyBlock block, short number) {
            run = block.run();
            this.number = number;
            hasTags = block.tags() != null;
        }

        short getTag(WriteId.Keyed id) {
            return hasTags ? KeyBlock.getTag(id) : (short) run.getPartition(id);
        }
    }

    void addBlock(long blockIndex, KeyBlock block) {
        long firstBlockIndex = block.run().firstBlockIndex();
        IndexedRun indexedRun = runsByFirstBlock.computeIfAbsent(firstBlockIndex, _ -> addRun(block));
        int partition = (int) (blockIndex - firstBlockIndex);
        if (indexedRun.addedPartitions.get(partition)) {
            return;
        }
        indexedRun.addedPartitions.set(partition);
        short[] tags = block.tags();
        for (int index = 0; index < block.fingerprints().length; index++) {
            int tag = tags == null ? partition : tags[index];
            addSlot(
                    Short.toUnsignedInt(block.fingerprints()[index]),
                    tag << Short.SIZE | Short.toUnsignedInt(indexedRun.number));
        }
        int byteCount = (partition == 0 ? RUN_OVERHEAD_BYTES : 0) + KEY_BYTES * block.fingerprints().length;
        indexedRun.heapBytes += byteCount;
        heapBytes += byteCount;
    }

    private IndexedRun addRun(KeyBlock block) {
        if (buckets.length == 0) {
            buckets = new int[1 << Short.SIZE][];
        }
        IndexedRun indexedRun = new IndexedRun(block, nextNumber++);
        runsByNumber.put(indexedRun.number, indexedRun);
        usedNumbers.set(Short.toUnsignedInt(indexedRun.number));
        hasUntaggedBlocks |= !indexedRun.hasTags;
        return indexedRun;
    }

    private void addSlot(int bucketIndex, int slot) {
        int[] bucket = buckets[bucketIndex] == null ? new int[MIN_BUCKET_LENGTH] : buckets[bucketIndex];
        if (bucket[0] == bucket.length - 1) {
            int slotCount = 0;
            for (int index = 1; index < bucket.length; index++) {
                if (usedNumbers.get(Short.toUnsignedInt((short) bucket[index]))) {
                    bucket[++slotCount] = bucket[index];
                }
            }
            bucket[0] = slotCount;
            bucket = Arrays.copyOf(bucket, MIN_BUCKET_LENGTH + slotCount + slotCount / 2);
        }
        bucket[++bucket[0]] = slot;
        buckets[bucketIndex] = bucket;
    }

    /** Adds the runs before {@code endBlockIndex} that may have a fingerprint of {@code id}, and perhaps one twice, to {@code runs}. */
    public void collectCandidateRuns(WriteId.Keyed id, long endBlockIndex, List<KeyRun> runs) {
        int[] bucket = buckets.length == 0 ? null : buckets[Short.toUnsignedInt(KeyBlock.getFingerprint(id))];
        if (bucket == null) {
            return;
        }
        short expectedTag = KeyBlock.getTag(id);
        for (int index = 1; index <= bucket[0]; index++) {
            short tag = (short) (bucket[index] >> Short.SIZE);
            if (tag == expectedTag || hasUntaggedBlocks) {
                for (IndexedRun candidate : runsByNumber.get((short) bucket[index])) {
                    if (candidate.getTag(id) == tag && candidate.run.firstBlockIndex() < endBlockIndex) {
                        runs.add(candidate.run);
                    }
                }
            }
        }
    }

    /** Returns the runs before {@code endBlockIndex}, oldest first. */
    public Stream<KeyRun> streamRuns(long endBlockIndex) {
        return runsByFirstBlock.headMap(endBlockIndex).values().stream().map(indexedRun -> indexedRun.run);
    }

    /** Returns the start position of the newest run, or 0. */
    long getLastStartPosition() {
        return runsByFirstBlock.isEmpty()
                ? 0
                : runsByFirstBlock.lastEntry().getValue().run.startPosition();
    }

    void discardBefore(long blockIndex) {
        Collection<IndexedRun> discardedRuns =
                runsByFirstBlock.headMap(blockIndex).values();
        for (IndexedRun discarded : discardedRuns) {
            heapBytes -= discarded.heapBytes;
            runsByNumber.remove(discarded.number, discarded);
            usedNumbers.set(Short.toUnsignedInt(discarded.number), runsByNumber.containsKey(discarded.number));
        }
        discardedRuns.clear();
        if (runsByFirstBlock.isEmpty()) {
            buckets = NO_BUCKETS;
        }
    }

    long getHeapBytes() {
        return heapBytes;
    }
}
