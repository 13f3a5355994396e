package com.sonmar.log.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What the log knows about an entry.
 *
 * @param catalogVersion only before release 0.4.0: the writer's version for data, and the barrier version for a barrier or a checkpoint
 * @param writeId only before release 0.4.0
 */
public record EntryHeader(
        Kind kind,
        long tableId,
        long catalogVersion,
        long rowCount,
        @Nullable WriteId writeId) {
    /** The ordinals are stored. Only releases before 0.4.0 wrote the first three. */
    public enum Kind {
        DATA,
        BARRIER,
        /** The first registration of an idempotency key. */
        REGISTRATION,
        /** Repeats the stream sequences of {@link #DATA} entries that are about to be trimmed. */
        CHECKPOINT,
        /** The idempotency keys of earlier entries. It has no position in the shard. */
        KEY_BLOCK,
        /** One table's changes, which are invisible until a commit record lists them. */
        PART,
        /** A {@link CommitRecord}. */
        COMMIT
    }
}
