package com.sonmar.logserver.storage;

import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.logserver.wal.WriteAheadLog;

/** This node's copy of one epoch of one shard: its two logs, each with the state that is derived from it. */
public record StoredEpoch(EpochLog entries, WriteHistory history, EpochLog keyBlocks, KeyRunIndex keyRuns) {
    static StoredEpoch createEmpty(int shard, long epoch, EventLoop loop, WriteAheadLog wal, EntryCache cache) {
        WriteHistory history = new WriteHistory();
        KeyRunIndex keyRuns = new KeyRunIndex();
        EpochLog.Listener historyListener = (position, entry) -> history.addEntry(position, entry, loop.getNanos());
        return new StoredEpoch(
                new EpochLog(LogKind.ENTRIES, shard, epoch, loop, wal, cache, historyListener),
                history,
                new EpochLog(
                        LogKind.KEY_BLOCKS,
                        shard,
                        epoch,
                        loop,
                        wal,
                        cache,
                        (blockIndex, entry) -> keyRuns.addBlock(blockIndex, KeyBlock.decodeEntry(entry))),
                keyRuns);
    }

    public EpochLog getLog(LogKind kind) {
        return kind == LogKind.ENTRIES ? entries : keyBlocks;
    }

    /** Returns the heap that grows with the number of entries and idempotency keys. */
    long getHeapBytes() {
        return entries.getIndexBytes()
                + history.getKeyedRecords().getHeapBytes()
                + keyBlocks.getIndexBytes()
                + keyRuns.getHeapBytes();
    }

    void discardBefore(long position, long blockIndex) {
        entries.discardBefore(position);
        history.discardBarriersBefore(position);
        keyBlocks.discardBefore(blockIndex);
        keyRuns.discardBefore(blockIndex);
    }
}
