package com.sonmar.logserver.storage;

import static java.util.Objects.requireNonNull;

import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.wal.WriteAheadLog;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All entries on one node, by shard and epoch, over one write-ahead log. It is confined to the event loop. */
public final class EntryStore {
    private final EventLoop loop;
    private final WriteAheadLog wal;
    private final EntryCache cache;
    private final List<NavigableMap<Long, EpochLog>> logsByShard;
    private boolean hasDiscardedEntries;

    /** Replays {@code wal}, blocking. */
    public EntryStore(EventLoop loop, WriteAheadLog wal, int shardCount, long cacheBytes) throws IOException {
        this.loop = loop;
        this.wal = wal;
        cache = new EntryCache(cacheBytes);
        logsByShard = Stream.<NavigableMap<Long, EpochLog>>generate(TreeMap::new)
                .limit(shardCount)
                .toList();
        wal.replay((key, entry, location) ->
                getLog(key.shard(), key.epoch()).restoreEntry(key.position(), entry, location));
    }

    /** Returns the log of an epoch that the record last given to {@link #applyRecord} lists. */
    public EpochLog getLog(int shard, long epoch) {
        return logsByShard.get(shard).computeIfAbsent(epoch, _ -> new EpochLog(shard, epoch, loop, wal, cache));
    }

    public @Nullable EpochLog findLog(int shard, long epoch) {
        return logsByShard.get(shard).get(epoch);
    }

    public boolean hasEntries(int shard) {
        return !logsByShard.get(shard).isEmpty();
    }

    /** Discards what is trimmed, and all sealed entries if {@code record} does not list this node as a holder. */
    public void applyRecord(ShardRecord record, String nodeName) {
        boolean isHolder =
                record.getHolders().stream().anyMatch(holder -> holder.name().equals(nodeName));
        Map<Long, Long> startPositions = new HashMap<>();
        record.sealedEpochs().forEach(past -> startPositions.put(past.number(), past.startPosition()));
        NavigableMap<Long, EpochLog> logs = logsByShard.get(record.shard());
        List<Long> obsoleteEpochs = logs.headMap(record.epoch().number()).keySet().stream()
                .filter(epoch -> !isHolder || !startPositions.containsKey(epoch))
                .toList();
        obsoleteEpochs.forEach(epoch -> requireNonNull(logs.remove(epoch)).discardBefore(Long.MAX_VALUE));
        startPositions.put(record.epoch().number(), record.epoch().startPosition());
        startPositions.forEach(
                (epoch, start) -> getLog(record.shard(), epoch).discardBefore(record.getFirstPosition(start)));
        hasDiscardedEntries = true;
    }

    /** Returns an upper bound of the number of sealed entries that are not durable here. */
    public long countMissingEntries(ShardRecord record) {
        long missingCount = 0;
        for (SealedEpoch past : record.sealedEpochs()) {
            missingCount += Math.max(
                    0,
                    past.endPosition() - getLog(record.shard(), past.number()).getDurableEnd());
        }
        return missingCount;
    }

    public void reclaimSegments() {
        if (hasDiscardedEntries) {
            hasDiscardedEntries = false;
            wal.reclaimSegments(key -> {
                EpochLog log = findLog(key.shard(), key.epoch());
                return log != null && key.position() >= log.getFirstPosition();
            });
        }
    }

    public void expireWriteRecords(Duration retention) {
        long cutoffNanos = loop.getNanos() - retention.toNanos();
        logsByShard.forEach(
                logs -> logs.values().forEach(log -> log.getHistory().expireRecords(cutoffNanos)));
    }
}
