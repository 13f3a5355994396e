package com.sonmar.log.restore;

import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.KeyManifest.BlockRange;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one shard's key manifest from the disks, whose copy of the shard's record may be old. A run holds only the keys of
 * committed entries, so it is valid whether or not a manifest ever listed it.
 */
final class KeyManifestBuilder {
    private final @Nullable ShardRecord record;
    private final NavigableMap<KeyRun, Set<Long>> missingBlocksByRun =
            new TreeMap<>(Comparator.comparingLong(KeyRun::epoch).thenComparingLong(KeyRun::firstBlockIndex));

    KeyManifestBuilder(int shard, Iterable<Inventory> disks, @Nullable ShardRecord record) {
        this.record = record;
        for (Inventory disk : disks) {
            disk.keyRuns().stream()
                    .filter(stored -> stored.shard() == shard)
                    .forEach(stored -> missingBlocksByRun
                            .computeIfAbsent(stored.run(), _ -> new HashSet<>(stored.missingBlockIndexes()))
                            .retainAll(stored.missingBlockIndexes()));
        }
    }

    /** Returns the highest epoch that has a key block, or 0. */
    long getLastEpoch() {
        return missingBlocksByRun.isEmpty() ? 0 : missingBlocksByRun.lastKey().epoch();
    }

    /** Omits the runs that reach beyond {@code endPosition}, whose keys would suppress the retries of lost writes. */
    KeyManifest buildManifest(long endPosition) {
        KeyManifest manifest =
                KeyManifest.EMPTY.withClock(record == null ? 0 : record.keys().clockNanos());
        KeyRun previous = null;
        for (Map.Entry<KeyRun, Set<Long>> entry : missingBlocksByRun.entrySet()) {
            KeyRun run = entry.getKey();
            if (entry.getValue().isEmpty() && run.endPosition() <= endPosition && !isDiscarded(run)) {
                manifest = manifest.withBlocks(
                                new BlockRange(run.epoch(), run.firstBlockIndex(), run.getEndBlockIndex()),
                                Math.max(manifest.endPosition(), run.endPosition()))
                        .withClock(Math.max(manifest.clockNanos(), run.clockNanos()));
                // Expired blocks are reclaimed in any order, and a range can have no gap.
                if (previous != null
                        && previous.epoch() == run.epoch()
                        && previous.getEndBlockIndex() != run.firstBlockIndex()) {
                    manifest = manifest.withoutBlocksBefore(run.epoch(), run.firstBlockIndex());
                }
                previous = run;
            }
        }
        return manifest;
    }

    /** Returns whether {@code manifest} lacks a block that the record lists, or one that precedes a block after the record's. */
    boolean hasLostKeys(KeyManifest manifest) {
        if (record == null) {
            return false;
        }
        List<BlockRange> recorded = record.keys().ranges();
        long openEpoch = record.epoch().number();
        return recorded.stream()
                        .filter(range -> range.startIndex() < range.endIndex())
                        .anyMatch(range -> manifest.ranges().stream()
                                .noneMatch(kept -> kept.epoch() == range.epoch()
                                        && kept.startIndex() <= range.startIndex()
                                        && kept.endIndex() >= range.endIndex()))
                || manifest.ranges().stream()
                        .filter(kept -> kept.epoch() >= openEpoch)
                        .anyMatch(kept -> kept.startIndex()
                                > recorded.stream()
                                        .filter(range -> range.epoch() == kept.epoch())
                                        .mapToLong(BlockRange::startIndex)
                                        .findAny()
                                        .orElse(0));
    }

    /** Returns whether the record shows that the run has expired, or that a seal or an earlier restore omitted it. */
    private boolean isDiscarded(KeyRun run) {
        return record != null
                && run.epoch() < record.epoch().number()
                && record.keys().ranges().stream()
                        .noneMatch(range -> range.epoch() == run.epoch()
                                && range.startIndex() <= run.firstBlockIndex()
                                && run.firstBlockIndex() < range.endIndex());
    }
}
