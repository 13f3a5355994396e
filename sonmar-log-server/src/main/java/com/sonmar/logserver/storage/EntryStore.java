package com.sonmar.logserver.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.EntryLocation;
import com.sonmar.logserver.wal.LogId;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.logserver.wal.ReplayTarget;
import com.sonmar.logserver.wal.StateBuilder;
import com.sonmar.logserver.wal.WriteAheadLog;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All entries on one node, by shard and epoch, over one write-ahead log. It is confined to the event loop. */
public final class EntryStore {
    private final EventLoop loop;
    private final WriteAheadLog wal;
    private final EntryCache cache;
    private final List<NavigableMap<Long, StoredEpoch>> epochsByShard;
    private boolean hasDiscardedEntries;

    /** A log whose entries before {@code endPosition} are committed and listed in the shard's record. */
    public record SealedLog(EpochLog log, long endPosition) {}

    /** Replays {@code wal}, blocking. */
    public EntryStore(EventLoop loop, WriteAheadLog wal, int shardCount, long cacheBytes) throws IOException {
        this.loop = loop;
        this.wal = wal;
        cache = new EntryCache(cacheBytes);
        epochsByShard = Stream.<NavigableMap<Long, StoredEpoch>>generate(TreeMap::new)
                .limit(shardCount)
                .toList();
        wal.replay(new Restorer());
        wal.startScrubbing(this::rewriteEntries);
    }

    private void rewriteEntries(LogId log, int segmentId, Iterator<Long> positions, Runnable onCompletion) {
        StoredEpoch epoch = epochsByShard.get(log.shard()).get(log.epoch());
        if (epoch == null) {
            onCompletion.run();
        } else {
            epoch.getLog(log.kind()).rewriteEntries(segmentId, positions, onCompletion);
        }
    }

    public static StateBuilder createStateBuilder(LogKind kind) {
        return kind == LogKind.ENTRIES ? new HistorySummary.Builder() : KeyBlockSummary.createEmpty();
    }

    /** Returns an epoch that the record last given to {@link #applyRecord} lists. */
    public StoredEpoch getEpoch(int shard, long epoch) {
        return epochsByShard
                .get(shard)
                .computeIfAbsent(epoch, _ -> StoredEpoch.createEmpty(shard, epoch, loop, wal, cache));
    }

    public @Nullable EpochLog findLog(EntryKey key) {
        StoredEpoch epoch = epochsByShard.get(key.shard()).get(key.epoch());
        return epoch == null ? null : epoch.getLog(key.kind());
    }

    /** Returns the highest epoch of the shard that this disk or a record has had, or 0. */
    public long getLastEpoch(int shard) {
        return hasEntries(shard) ? epochsByShard.get(shard).lastKey() : 0;
    }

    public boolean hasEntries(int shard) {
        return !epochsByShard.get(shard).isEmpty();
    }

    /** Discards what is trimmed or expired, and all past epochs if {@code record} does not list this node as a holder. */
    public void applyRecord(ShardRecord record, String nodeName) {
        boolean isHolder =
                record.getHolders().stream().anyMatch(holder -> holder.name().equals(nodeName));
        long openEpoch = record.epoch().number();
        Map<Long, Long> startPositions =
                new HashMap<>(Map.of(openEpoch, record.epoch().startPosition()));
        record.sealedEpochs().forEach(past -> startPositions.put(past.number(), past.startPosition()));
        Map<Long, Long> startBlockIndexes = new HashMap<>(Map.of(openEpoch, 0L));
        record.keys().ranges().forEach(range -> startBlockIndexes.put(range.epoch(), range.startIndex()));
        Set<Long> listedEpochs = Sets.union(startPositions.keySet(), startBlockIndexes.keySet());

        NavigableMap<Long, StoredEpoch> epochs = epochsByShard.get(record.shard());
        List<Long> obsoleteEpochs = epochs.headMap(openEpoch).keySet().stream()
                .filter(number -> !isHolder || !listedEpochs.contains(number))
                .toList();
        obsoleteEpochs.forEach(
                number -> requireNonNull(epochs.remove(number)).discardBefore(Long.MAX_VALUE, Long.MAX_VALUE));
        for (long number : listedEpochs) {
            StoredEpoch epoch = getEpoch(record.shard(), number);
            epoch.discardBefore(
                    record.getFirstPosition(startPositions.getOrDefault(number, Long.MAX_VALUE)),
                    startBlockIndexes.getOrDefault(number, Long.MAX_VALUE));
            epoch.history().getKeyedRecords().discardBefore(record.keys().endPosition());
        }
        hasDiscardedEntries = true;
    }

    /** Returns the sealed entries and the key blocks that every replica must copy, in that order and newest first. */
    public List<SealedLog> listSealedLogs(ShardRecord record) {
        return Stream.concat(
                        record.sealedEpochs().reversed().stream()
                                .map(past -> new SealedLog(
                                        getEpoch(record.shard(), past.number()).entries(), past.endPosition())),
                        record.keys().ranges().reversed().stream()
                                .map(range -> new SealedLog(
                                        getEpoch(record.shard(), range.epoch()).keyBlocks(), range.endIndex())))
                .toList();
    }

    /** Returns an upper bound of the number of sealed entries and key blocks that are not durable here. */
    public long countMissingEntries(ShardRecord record) {
        return listSealedLogs(record).stream()
                .mapToLong(sealedLog ->
                        Math.max(0, sealedLog.endPosition() - sealedLog.log().getDurableEnd()))
                .sum();
    }

    /** Returns the heap of the idempotency keys and of the indexes of the entries. */
    public long getHeapBytes() {
        return streamEpochs().mapToLong(StoredEpoch::getHeapBytes).sum();
    }

    /** Frees the segments that hold nothing retained, and reserves space for the keys that are only in entries. */
    public void updateDiskSpace() {
        // A disk that was full writes entries that are trimmed already.
        if (hasDiscardedEntries || !wal.isWritable()) {
            hasDiscardedEntries = !wal.reclaimSegments(this::isRetained);
        }
        wal.setReservedBytes(streamHistories()
                .mapToLong(history -> history.getKeyedRecords().estimateStoredBytes())
                .sum());
    }

    /** See {@link WriteAheadLog#computeKeyUsage}. */
    public double computeKeyDiskUsage() {
        return wal.computeKeyUsage(this::isRetained);
    }

    private boolean isRetained(EntryKey key) {
        EpochLog log = findLog(key);
        return log != null && key.position() >= log.getFirstPosition();
    }

    public void expireWriteRecords(Duration retention) {
        long cutoffNanos = loop.getNanos() - retention.toNanos();
        streamHistories().forEach(history -> history.getKeyedRecords().expireRecords(cutoffNanos));
    }

    private Stream<WriteHistory> streamHistories() {
        return streamEpochs().map(StoredEpoch::history);
    }

    private Stream<StoredEpoch> streamEpochs() {
        return epochsByShard.stream().flatMap(epochs -> epochs.values().stream());
    }

    private final class Restorer implements ReplayTarget {
        @Override
        public void visitEntry(EntryKey key, byte[] entry, EntryLocation location) {
            prepareEpoch(key.getLogId()).getLog(key.kind()).restoreEntry(key.position(), entry, location);
        }

        @Override
        public void restoreState(LogId log, byte[] state, KeyReader keyReader) throws IOException {
            StoredEpoch epoch = prepareEpoch(log);
            if (log.kind() == LogKind.ENTRIES) {
                HistorySummary.restoreState(epoch.history(), state, keyReader, loop.getNanos());
            } else {
                KeyBlockSummary.restoreState(epoch.keyRuns(), state);
            }
        }

        @Override
        public void addUnverifiedEntries(LogId log, int segmentId, RangeSet<Long> positions) {
            prepareEpoch(log).getLog(log.kind()).addUnverifiedEntries(segmentId, positions);
        }

        @Override
        public void finishVerification(
                LogId log, int segmentId, RangeSet<Long> positions, List<VerifiedEntry> intactEntries) {
            StoredEpoch epoch = epochsByShard.get(log.shard()).get(log.epoch());
            if (epoch != null) {
                epoch.getLog(log.kind()).finishVerification(segmentId, positions, intactEntries);
            }
        }

        private StoredEpoch prepareEpoch(LogId log) {
            StoredEpoch epoch = getEpoch(log.shard(), log.epoch());
            if (log.kind() == LogKind.ENTRIES && epoch.entries().getHighestEnd() == 0) {
                // The shard's record is not known yet, but a run starts where its manifest once ended.
                epochsByShard
                        .get(log.shard())
                        .tailMap(log.epoch())
                        .values()
                        .forEach(later -> epoch.history()
                                .getKeyedRecords()
                                .discardBefore(later.keyRuns().getLastStartPosition()));
            }
            return epoch;
        }
    }
}
