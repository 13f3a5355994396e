package com.sonmar.logserver.wal;

/** Names one entry. An epoch has one leader, so all copies under one key are identical. */
public record EntryKey(LogKind kind, int shard, long epoch, long position) {
    public LogId getLogId() {
        return new LogId(kind, shard, epoch);
    }
}
