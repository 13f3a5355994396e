package com.sonmar.logserver.storage;

import com.google.common.primitives.Shorts;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What stays in memory of one epoch's key blocks, which may be added in any order. */
public final class KeyRunIndex {
    private static final int RUN_OVERHEAD_BYTES = 160;
    private static final int BLOCK_OVERHEAD_BYTES = 24;

    private final NavigableMap<Long, IndexedRun> runsByFirstBlock = new TreeMap<>();
    private long heapBytes;

    /** A run, and the fingerprints of the registrations in each of its blocks. */
    public static final class IndexedRun {
        private final KeyRun run;
        private final short[][] fingerprints;
        private long heapBytes;

        private IndexedRun(KeyRun run) {
            this.run = run;
            fingerprints = new short[run.blockCount()][];
        }

        public KeyRun getRun() {
            return run;
        }

        /** It needs all blocks of the run to have been added. */
        public boolean mayHaveRegistration(WriteId.Keyed id) {
            return Shorts.contains(fingerprints[run.getPartition(id)], KeyBlock.getFingerprint(id));
        }
    }

    void addBlock(long blockIndex, KeyBlock block) {
        long firstBlockIndex = block.run().firstBlockIndex();
        IndexedRun indexedRun = runsByFirstBlock.computeIfAbsent(firstBlockIndex, _ -> new IndexedRun(block.run()));
        int partition = (int) (blockIndex - firstBlockIndex);
        if (indexedRun.fingerprints[partition] == null) {
            indexedRun.fingerprints[partition] = block.fingerprints();
            int byteCount = (partition == 0 ? RUN_OVERHEAD_BYTES : 0)
                    + BLOCK_OVERHEAD_BYTES
                    + Short.BYTES * block.fingerprints().length;
            indexedRun.heapBytes += byteCount;
            heapBytes += byteCount;
        }
    }

    /** Returns the runs before {@code endBlockIndex}, oldest first. */
    public Collection<IndexedRun> getRuns(long endBlockIndex) {
        return runsByFirstBlock.headMap(endBlockIndex).values();
    }

    /** Returns the start position of the newest run, or 0. */
    long getLastStartPosition() {
        return runsByFirstBlock.isEmpty()
                ? 0
                : runsByFirstBlock.lastEntry().getValue().run.startPosition();
    }

    void discardBefore(long blockIndex) {
        Collection<IndexedRun> discardedRuns = getRuns(blockIndex);
        discardedRuns.forEach(run -> heapBytes -= run.heapBytes);
        discardedRuns.clear();
    }

    long getHeapBytes() {
        return heapBytes;
    }
}
