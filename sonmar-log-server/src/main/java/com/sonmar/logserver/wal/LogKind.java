package com.sonmar.logserver.wal;

/** The two logs that each epoch has. They are retained for different times, so no segment holds both. The ordinals are stored. */
public enum LogKind {
    /** The shard's entries, until they are trimmed. */
    ENTRIES,
    /** The idempotency keys of committed entries, until they expire. A position is a block's index in its epoch. */
    KEY_BLOCKS
}
