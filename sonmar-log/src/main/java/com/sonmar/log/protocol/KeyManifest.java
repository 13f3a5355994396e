package com.sonmar.log.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The key blocks that hold a shard's idempotency keys. Two replicas have fsynced a block before it is listed. The size
 * follows the number of epochs, not that of keys.
 *
 * @param endPosition the blocks hold every unexpired key of the entries before this position
 * @param clockNanos the shard's clock, which each leader continues from when its node first saw this value, so it never runs fast
 * @param ranges the blocks, oldest first
 */
public record KeyManifest(long endPosition, long clockNanos, List<BlockRange> ranges) {
    public static final KeyManifest EMPTY = new KeyManifest(0, 0, List.of());

    /** The unexpired blocks of one leader, which numbers its blocks from 0. */
    public record BlockRange(long epoch, long startIndex, long endIndex) {}

    /** Adds the next blocks of the newest epoch, which hold the keys up to {@code newEndPosition}. */
    public KeyManifest withBlocks(BlockRange added, long newEndPosition) {
        List<BlockRange> newRanges = new ArrayList<>(ranges);
        boolean extendsLastRange = !ranges.isEmpty() && ranges.getLast().epoch() == added.epoch();
        long startIndex = (extendsLastRange ? newRanges.removeLast() : added).startIndex();
        newRanges.add(new BlockRange(added.epoch(), startIndex, added.endIndex()));
        return new KeyManifest(newEndPosition, clockNanos, newRanges);
    }

    /** Removes the blocks of epochs before {@code epoch}, and its own before {@code index}. */
    public KeyManifest withoutBlocksBefore(long epoch, long index) {
        return new KeyManifest(
                endPosition,
                clockNanos,
                ranges.stream()
                        .filter(range -> range.epoch() >= epoch)
                        .map(range -> range.epoch() == epoch ? new BlockRange(epoch, index, range.endIndex()) : range)
                        .toList());
    }

    public KeyManifest withClock(long newClockNanos) {
        return new KeyManifest(endPosition, newClockNanos, ranges);
    }

    public boolean hasBlocks() {
        return ranges.stream().anyMatch(range -> range.startIndex() < range.endIndex());
    }
}
