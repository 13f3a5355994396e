package com.sonmar.log;

import org.jspecify.annotations.Nullable;

/**
 * One data entry to append. Nobody changes the arrays after the call.
 *
 * @param catalogVersion the catalog version that the writer used; refused if below the shard's barrier version
 * @param rowCount stored with the entry, and returned again to a duplicate
 * @param keyHashes the hashes of the primary keys that the entry changes; empty for an append-only table
 * @param idempotentPart the identity that deduplicates the entry across clients; if null, the client deduplicates its
 *     own retries by producer and sequence
 * @param unchangedSincePosition if not null, the entry is refused with a conflict if an entry of this table at or
 *     after this position changed one of {@code keyHashes}, or if the leader no longer remembers that far back
 * @param reservation if not null, a conflict reserves {@code keyHashes} for the retry
 */
public record AppendRequest(
        int shard,
        long tableId,
        long catalogVersion,
        byte[] payload,
        long rowCount,
        long[] keyHashes,
        @Nullable IdempotentPart idempotentPart,
        @Nullable Long unchangedSincePosition,
        @Nullable KeyReservation reservation) {

    /** Returns an unconditional request with no key hashes and no idempotency key. */
    public static AppendRequest of(int shard, long tableId, long catalogVersion, byte[] payload, long rowCount) {
        return new AppendRequest(shard, tableId, catalogVersion, payload, rowCount, new long[0], null, null, null);
    }

    public AppendRequest withKeyHashes(long[] hashes) {
        return new AppendRequest(
                shard,
                tableId,
                catalogVersion,
                payload,
                rowCount,
                hashes,
                idempotentPart,
                unchangedSincePosition,
                reservation);
    }

    public AppendRequest withIdempotentPart(IdempotentPart part) {
        return new AppendRequest(
                shard,
                tableId,
                catalogVersion,
                payload,
                rowCount,
                keyHashes,
                part,
                unchangedSincePosition,
                reservation);
    }

    public AppendRequest withUnchangedSincePosition(long position) {
        return new AppendRequest(
                shard, tableId, catalogVersion, payload, rowCount, keyHashes, idempotentPart, position, reservation);
    }

    public AppendRequest withReservation(KeyReservation newReservation) {
        return new AppendRequest(
                shard,
                tableId,
                catalogVersion,
                payload,
                rowCount,
                keyHashes,
                idempotentPart,
                unchangedSincePosition,
                newReservation);
    }
}
