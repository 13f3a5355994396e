package com.sonmar.coordinator;

import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;

/** A cut whose files and log stay readable until it is closed. */
public interface PinnedCut extends AutoCloseable {
    Cut getCut();

    /** Returns the catalog version that the cut names. */
    Catalog getCatalog();

    /** Releases the pin. It is idempotent. */
    @Override
    void close();
}
