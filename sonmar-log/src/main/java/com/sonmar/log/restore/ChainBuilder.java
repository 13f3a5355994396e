package com.sonmar.log.restore;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one shard's chain of epochs from the disks. The newest stored record gives the epochs up to its open one. A later
 * epoch starts at its lowest stored position. The last epoch ends at its first gap, as it would in a seal.
 */
public final class ChainBuilder {
    private final int shard;
    private final List<Inventory> disks;
    private final @Nullable ShardRecord record;
    private final NavigableMap<Long, RangeSet<Long>> positionsByEpoch = new TreeMap<>();
    private final NavigableMap<Long, Long> startsByEpoch = new TreeMap<>();
    /** The starts of the epochs that {@code record} does not list. */
    private final List<Long> inferredStarts = new ArrayList<>();

    public ChainBuilder(int shard, List<Inventory> disks) {
        this.shard = shard;
        this.disks = disks;
        record = disks.stream()
                .flatMap(disk -> disk.records().stream())
                .filter(stored -> stored.shard() == shard)
                .max(ShardRecord.OLDEST_FIRST)
                .orElse(null);
        disks.stream()
                .flatMap(this::streamRanges)
                .forEach(range -> positionsByEpoch
                        .computeIfAbsent(range.epoch(), _ -> TreeRangeSet.create())
                        .add(Range.closedOpen(range.startPosition(), range.endPosition())));
        if (record != null) {
            record.sealedEpochs().forEach(past -> startsByEpoch.put(past.number(), past.startPosition()));
            startsByEpoch.put(record.epoch().number(), record.epoch().startPosition());
        }
        positionsByEpoch
                .tailMap(record == null ? 0 : record.epoch().number(), false)
                .forEach((epoch, positions) -> {
                    inferredStarts.add(positions.span().lowerEndpoint());
                    startsByEpoch.put(epoch, inferredStarts.getLast());
                });
    }

    /** Returns the first untrimmed position of the last epoch. */
    public long getLastEpochStart() {
        return startsByEpoch.isEmpty()
                ? 0
                : Math.max(getRecordedTrimPosition(), startsByEpoch.lastEntry().getValue());
    }

    /** Returns the longest chain that reaches {@code neededPosition}, from which on the log was never trimmed. */
    public RecoveredShard buildChain(long neededPosition) {
        return buildChain(neededPosition, Long.MAX_VALUE);
    }

    /** Like {@link #buildChain(long)}, without the entries from {@code maxEndPosition} on, unless those precede {@code neededPosition}. */
    public RecoveredShard buildChain(long neededPosition, long maxEndPosition) {
        // An inferred start may be the result of a trim. The preceding epoch's entries before it may then be
        // uncommitted.
        long minPosition = inferredStarts.stream()
                .filter(start -> start <= neededPosition)
                .reduce(getRecordedTrimPosition(), Math::max);
        RangeSet<Long> stored = TreeRangeSet.create();
        listStoredRanges(minPosition, Math.max(neededPosition, maxEndPosition))
                .forEach(range -> stored.add(Range.closedOpen(range.startPosition(), range.endPosition())));
        Range<Long> preceding = stored.rangeContaining(neededPosition - 1);
        Range<Long> following = stored.rangeContaining(neededPosition);
        long start = preceding == null ? neededPosition : preceding.lowerEndpoint();
        long end = following == null ? neededPosition : following.upperEndpoint();
        KeyManifestBuilder keys = new KeyManifestBuilder(shard, disks, record);
        long nextEpoch = Math.max(keys.getLastEpoch(), startsByEpoch.isEmpty() ? 0 : startsByEpoch.lastKey()) + 1;
        KeyManifest manifest = keys.buildManifest(end);
        return new RecoveredShard(
                shard,
                start,
                end,
                listEpochs(start, end),
                manifest,
                nextEpoch,
                keys.hasLostKeys(manifest),
                findLossReason(start, end));
    }

    /** Returns the untrimmed entries that some disk has in the epoch of their position, in ascending order. */
    List<EntryRange> listStoredRanges() {
        return listStoredRanges(getRecordedTrimPosition(), Long.MAX_VALUE);
    }

    private List<EntryRange> listStoredRanges(long start, long end) {
        return listEpochs(start, end).stream()
                .flatMap(epoch -> positionsByEpoch
                        .getOrDefault(epoch.number(), ImmutableRangeSet.of())
                        .subRangeSet(Range.closedOpen(epoch.startPosition(), epoch.endPosition()))
                        .asRanges()
                        .stream()
                        .map(range ->
                                new EntryRange(shard, epoch.number(), range.lowerEndpoint(), range.upperEndpoint())))
                .toList();
    }

    /** Divides the positions from {@code start} to {@code end} among the epochs. A later epoch takes precedence. */
    private List<SealedEpoch> listEpochs(long start, long end) {
        List<SealedEpoch> epochs = new ArrayList<>();
        startsByEpoch.descendingMap().forEach((number, epochStart) -> {
            long epochEnd = epochs.isEmpty() ? end : epochs.getFirst().startPosition();
            if (Math.max(start, epochStart) < epochEnd) {
                epochs.addFirst(new SealedEpoch(number, Math.max(start, epochStart), epochEnd));
            }
        });
        return epochs;
    }

    private @Nullable String findLossReason(long start, long end) {
        if (record == null) {
            return "no disk records which nodes were its replicas";
        }
        List<String> absentNames = listAbsentNames(record.epoch().replicas().stream());
        // Any two replicas may have acknowledged an entry, and those of an inferred epoch are unknown.
        if (absentNames.size() > (inferredStarts.isEmpty() ? 1 : 0)) {
            return "the disks of " + absentNames + " are absent";
        }
        // Any two holders may have continued the shard, or have added other nodes to it, without a trace on the rest.
        List<String> absentHolderNames = listAbsentNames(record.getHolders().stream());
        if (absentHolderNames.size() >= Math.min(2, record.getHolders().size())) {
            return "the disks of " + absentHolderNames + " are absent";
        }
        // Any nodes may be the replicas of a later epoch. One replica of a smaller epoch can open that without a trace.
        if (record.claimant() != null
                || !inferredStarts.isEmpty()
                || record.epoch().replicas().size() - absentNames.size() < 2) {
            List<String> otherNames = listAbsentNames(disks.stream()
                    .flatMap(disk -> disk.records().stream())
                    .flatMap(stored -> stored.getHolders().stream()));
            if (otherNames.size() > 1) {
                return "the disks of " + otherNames + " are absent";
            }
            if (!otherNames.isEmpty() && disks.size() < 2) {
                return "the disks of " + otherNames + " and of every node that joined it later are absent";
            }
        }
        if (start > record.trimPosition()) {
            return "no disk has the committed entry at position " + (start - 1);
        }
        // On a single disk, entries after a gap are a torn write.
        long laterCopyCount = disks.stream()
                .filter(disk -> streamRanges(disk)
                        .anyMatch(range -> range.epoch() == startsByEpoch.lastKey() && range.endPosition() > end))
                .count();
        return end < getLastEpochStart() || laterCopyCount + absentNames.size() >= 2
                ? "no disk has the entry at position " + end
                : null;
    }

    private List<String> listAbsentNames(Stream<Replica> replicas) {
        return replicas.filter(
                        replica -> disks.stream().noneMatch(disk -> disk.node().diskId() == replica.diskId()))
                .map(Replica::name)
                .distinct()
                .sorted()
                .toList();
    }

    private long getRecordedTrimPosition() {
        return record == null ? 0 : record.trimPosition();
    }

    private Stream<EntryRange> streamRanges(Inventory disk) {
        return disk.ranges().stream().filter(range -> range.shard() == shard);
    }
}
