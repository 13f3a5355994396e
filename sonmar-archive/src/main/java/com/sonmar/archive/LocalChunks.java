package com.sonmar.archive;

import org.jspecify.annotations.Nullable;

/** Copies of verified column chunks, which an {@link ArchiveReader} prefers to the object store. Thread-safe. */
public interface LocalChunks {
    LocalChunks NONE = _ -> null;

    /** The chunk at {@code offset} of the data file {@code path}. */
    record Key(String path, long offset) {}

    byte @Nullable [] findChunk(Key key);

    /** Offers a chunk that was downloaded. Nobody changes {@code bytes} afterwards. */
    default void offerChunk(Key key, byte[] bytes) {}
}
