package com.sonmar.log.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What the log knows about an entry.
 *
 * @param catalogVersion the writer's version for data; the barrier version for a barrier or a checkpoint
 */
public record EntryHeader(
        Kind kind,
        long tableId,
        long catalogVersion,
        long rowCount,
        @Nullable WriteId writeId) {
    private static final long LOOKUP_ROW_COUNT = -1;

    /** Returns the header of a request that only searches for an entry with {@code writeId}, and is never stored. */
    public static EntryHeader createLookup(Kind kind, WriteId writeId) {
        return new EntryHeader(kind, 0, 0, LOOKUP_ROW_COUNT, writeId);
    }

    public boolean isLookup() {
        return rowCount == LOOKUP_ROW_COUNT;
    }

    /** The ordinals are stored. */
    public enum Kind {
        DATA,
        BARRIER,
        /** The first registration of an idempotency key. */
        REGISTRATION,
        /** Repeats the sequence numbers and the barrier version of entries that are about to be trimmed. */
        CHECKPOINT,
        /** The idempotency keys of earlier entries. It has no position in the shard. */
        KEY_BLOCK,
        /** One table's changes, which are invisible until a commit record lists them. */
        PART,
        /** A {@link CommitRecord}. */
        COMMIT
    }
}
