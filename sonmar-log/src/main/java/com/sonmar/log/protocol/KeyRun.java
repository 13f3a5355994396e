package com.sonmar.log.protocol;

/**
 * The idempotency keys of a range of positions, partitioned by hash into consecutive key blocks of {@code epoch}.
 *
 * @param startPosition the manifest's end position when the run was written
 * @param clockNanos when its newest key was stored, on the manifest's clock
 */
public record KeyRun(
        long startPosition, long endPosition, long epoch, long firstBlockIndex, int blockCount, long clockNanos) {
    public long getEndBlockIndex() {
        return firstBlockIndex + blockCount;
    }

    /** Returns the index of the only block that can hold {@code id}. */
    public long getBlockIndex(WriteId.Keyed id) {
        return firstBlockIndex + getPartition(id);
    }

    public int getPartition(WriteId.Keyed id) {
        return Math.floorMod(id.lowBits(), blockCount);
    }
}
