package com.sonmar.log.restore;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.collect.Transforms;
import com.sonmar.log.Barrier;
import com.sonmar.log.ShardPositions;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CommitCopy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Continues a backup with the commit records on the log nodes' disks. It stops before the first record of which no disk has a part or
 * the catalog version, so the result is a cut. Methods block.
 */
public final class CommitReplay {
    private final CatalogBackup backup;
    private final List<Inventory> disks;
    private final RecordReader reader;
    private final int shardCount;
    private final ChainBuilder commitChains;

    /** Calls {@link RestoreProtocol#READ_RECORDS} on the node of {@code disk}. */
    @FunctionalInterface
    public interface RecordReader {
        List<byte[]> readEntries(Inventory disk, EntryRange range);
    }

    public CommitReplay(CatalogBackup backup, List<Inventory> disks, RecordReader reader) {
        this.backup = backup;
        this.disks = disks;
        this.reader = reader;
        shardCount = backup.cluster().shardCount();
        commitChains = new ChainBuilder(CommitRecord.getCommitShard(shardCount), disks);
    }

    /** Returns nothing unless the disks have the records from the backup's cut on. */
    public Optional<RecoveredLog> replayRecords() {
        // The log is never trimmed past the backup, and after the last such start no epoch has a trimmed, uncommitted
        // tail.
        return commitChains.listStoredRanges().reversed().stream()
                .filter(range -> isInBackup(readRecords(new EntryRange(
                                range.shard(), range.epoch(), range.startPosition(), range.startPosition() + 1))
                        .getFirst()))
                .findFirst()
                .flatMap(range -> replayChain(range.startPosition()));
    }

    private Optional<RecoveredLog> replayChain(long neededIndex) {
        RecoveredShard chain = commitChains.buildChain(neededIndex);
        List<RecoveredShard> dataChains = buildDataChains(chain);
        Replay replay;
        long maxCatalogVersion = Long.MAX_VALUE;
        // Release 0.4.0 accepted a part ahead of its catalog version's barrier, which the replay may not reach.
        do {
            replay = new Replay(dataChains, chain.trimPosition(), maxCatalogVersion);
            visitRecords(chain, replay::applyRecord);
            maxCatalogVersion = replay.catalogVersion;
        } while (replay.maxPartVersion > maxCatalogVersion);
        if (backup.cut() != null
                && !ShardPositions.isAtLeast(replay.endPositions, backup.cut().positions())) {
            return Optional.empty();
        }
        List<RecoveredShard> shards = new ArrayList<>(replay.dataChains);
        shards.add(commitChains.buildChain(neededIndex, replay.endIndex));
        String lossReason = replay.stopReason != null ? replay.stopReason : chain.lossReason();
        return Optional.of(new RecoveredLog(
                shards,
                replay.startPositions,
                replay.endPositions,
                replay.commits,
                replay.registerNames,
                lossReason == null ? null : "the commit shard: " + lossReason));
    }

    /** A first record adds nothing to the log that it follows. */
    private boolean isInBackup(CommitRecord record) {
        return record.retention().isFirst()
                || (backup.cut() != null
                        && ShardPositions.isAtLeast(backup.cut().positions(), record.positions())
                        && record.lastBarrier().version() <= backup.getVersion());
    }

    /** Each chain reaches past every index that the backup's records use, since a new part must not reuse one of them. */
    private List<RecoveredShard> buildDataChains(RecoveredShard commitChain) {
        long[] usedEnds = new long[shardCount];
        long[] laterFloors = new long[shardCount];
        Map<Integer, Long> laterStartsByShard = new HashMap<>();
        visitRecords(commitChain, record -> {
            boolean isInBackup = isInBackup(record);
            if (isInBackup) {
                // Each position has used an index. A shard without parts since a restore has no floor that says so.
                Arrays.setAll(
                        usedEnds,
                        shard -> Math.max(usedEnds[shard], record.positions().get(shard)));
            }
            long[] floors = isInBackup ? usedEnds : laterFloors;
            record.retention()
                    .floorsByShard()
                    .forEach((shard, floor) -> floors[shard] = Math.max(floors[shard], floor));
            for (CommitRecord.Part part : record.parts()) {
                StagedPart staged = part.staged();
                if (isInBackup) {
                    usedEnds[staged.shard()] = Math.max(usedEnds[staged.shard()], staged.index() + 1);
                } else {
                    laterStartsByShard.merge(staged.shard(), staged.index(), Math::min);
                }
            }
            return true;
        });
        return IntStream.range(0, shardCount)
                .mapToObj(shard -> new ChainBuilder(shard, disks)
                        .buildChain(
                                Math.max(usedEnds[shard], laterStartsByShard.getOrDefault(shard, laterFloors[shard]))))
                .toList();
    }

    /** Passes on the records of {@code chain} in order, until {@code visitor} returns false. */
    private void visitRecords(RecoveredShard chain, Predicate<CommitRecord> visitor) {
        for (SealedEpoch epoch : chain.epochs()) {
            for (long index = epoch.startPosition(); index < epoch.endPosition(); ) {
                List<CommitRecord> records =
                        readRecords(new EntryRange(chain.shard(), epoch.number(), index, epoch.endPosition()));
                if (!records.stream().allMatch(visitor)) {
                    return;
                }
                index += records.size();
            }
        }
    }

    /** Returns the first records of {@code range}, at least one. */
    private List<CommitRecord> readRecords(EntryRange range) {
        for (Inventory disk : disks) {
            for (EntryRange stored : disk.ranges()) {
                if (stored.shard() == range.shard()
                        && stored.epoch() == range.epoch()
                        && stored.startPosition() <= range.startPosition()
                        && range.startPosition() < stored.endPosition()) {
                    long end = Math.min(range.endPosition(), stored.endPosition());
                    List<byte[]> entries = reader.readEntries(
                            disk, new EntryRange(range.shard(), range.epoch(), range.startPosition(), end));
                    entries.forEach(EntryCodec::verifyChecksum);
                    return Transforms.mapList(entries, CommitRecordCodec::decodeEntry);
                }
            }
        }
        throw new IllegalArgumentException("no disk has the start of " + range);
    }

    /** The log after the records so far. */
    private final class Replay {
        final List<RecoveredShard> dataChains;
        final long maxCatalogVersion;
        final List<CommitCopy> commits = new ArrayList<>();
        final Set<String> registerNames = new HashSet<>();
        List<Long> startPositions = List.of();
        List<Long> endPositions = List.of();
        long endIndex;

        /** The latest version that the backup and the barriers provide. */
        long catalogVersion = backup.getVersion();

        /** The latest catalog version of a part that follows the backup. */
        long maxPartVersion;

        @Nullable
        String stopReason;

        Replay(List<RecoveredShard> dataChains, long startIndex, long maxCatalogVersion) {
            this.dataChains = dataChains;
            this.maxCatalogVersion = maxCatalogVersion;
            endIndex = startIndex;
        }

        /** Returns false, and leaves the record out, if it follows the backup and is incomplete. */
        boolean applyRecord(CommitRecord record) {
            String gap = findGap(record);
            if (!isInBackup(record)) {
                long partVersion = record.parts().stream()
                        .mapToLong(CommitRecord.Part::catalogVersion)
                        .max()
                        .orElse(0);
                stopReason = partVersion > maxCatalogVersion
                        ? "no restored barrier has catalog version %d, under which record %d was written"
                                .formatted(partVersion, endIndex)
                        : gap;
                if (stopReason != null) {
                    return false;
                }
                maxPartVersion = Math.max(maxPartVersion, partVersion);
            }
            catalogVersion = Math.max(catalogVersion, record.lastBarrier().version());
            if (record.retention().isFirst()) {
                startPositions = ShardPositions.getMin(
                        record.positions(), Transforms.mapList(dataChains, RecoveredShard::trimPosition));
            } else if (startPositions.isEmpty() || gap != null) {
                startPositions = record.positions();
            }
            if (!record.retention().trimPositions().isEmpty()) {
                startPositions =
                        ShardPositions.getMax(startPositions, record.retention().trimPositions());
            }
            for (Barrier barrier : record.barriers()) {
                if (barrier.version() > backup.getVersion() && barrier.payload().length > 0) {
                    commits.add(ChecksummedCodec.decodeObject(
                            "barrier " + barrier.version(), barrier.payload(), CommitCopy.class));
                }
            }
            record.registers().forEach(register -> registerNames.add(register.name()));
            endPositions = record.positions();
            endIndex++;
            return true;
        }

        /** The log would refuse every new part below a floor, so a data chain must reach its floors. */
        private @Nullable String findGap(CommitRecord record) {
            for (CommitRecord.Part part : record.parts()) {
                if (!dataChains.get(part.staged().shard()).hasPart(part.staged())) {
                    return "no disk has the part at index %d of shard %d, which record %d lists"
                            .formatted(part.staged().index(), part.staged().shard(), endIndex);
                }
            }
            for (Map.Entry<Integer, Long> floor :
                    record.retention().floorsByShard().entrySet()) {
                if (floor.getValue() > dataChains.get(floor.getKey()).endPosition()) {
                    return "shard %d ends before index %d, its floor in record %d"
                            .formatted(floor.getKey(), floor.getValue(), endIndex);
                }
            }
            return null;
        }
    }
}
