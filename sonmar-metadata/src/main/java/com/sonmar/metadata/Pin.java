package com.sonmar.metadata;

/** A reference that keeps a catalog version and all later ones readable: their schemas, files and log. */
public interface Pin extends AutoCloseable {
    long getVersion();

    /** Releases the reference. It does not block and is idempotent. */
    @Override
    void close();
}
