package com.sonmar.metadata;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One linearizable register per shard, of at most 512 KiB. No method blocks. Every future completes, without a quorum
 * exceptionally, and callbacks must not block.
 */
public interface EpochStore {
    /** Reads a shard's value, linearizably. */
    CompletableFuture<VersionedBytes> read(int shard);

    /**
     * Writes {@code data} as version {@code expectedVersion + 1}. The result is false if another value has taken
     * that version, and may be false once a later one exists. If the future fails, the outcome is unknown and the write may still happen: reread.
     */
    CompletableFuture<Boolean> compareAndSet(int shard, int expectedVersion, byte[] data);

    /** Calls {@code listener} with the shard's current value and then with newer ones. Versions may be skipped. */
    Subscription watch(int shard, Consumer<VersionedBytes> listener);
}
