package com.sonmar.logserver.wal;

/** Names one of the two logs of an epoch. */
public record LogId(LogKind kind, int shard, long epoch) {
    EntryKey toKey(long position) {
        return new EntryKey(kind, shard, epoch, position);
    }
}
