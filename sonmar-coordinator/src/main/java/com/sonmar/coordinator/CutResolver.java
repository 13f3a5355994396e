package com.sonmar.coordinator;

import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;

/** Issues and pins cuts. Thread-safe. */
public interface CutResolver {
    /** Returns a cut that includes every write and schema change acknowledged before the call. */
    PinnedCut resolveFreshCut();

    /** Pins an earlier cut. Throws SQLSTATE 72000 if it has expired, and 22023 if this cluster cannot have issued it. */
    PinnedCut resolveCut(Cut cut);

    /** Returns the catalog version that fresh cuts currently use. It may be stale. */
    Catalog getCatalog();

    /** Makes a catalog version's content visible on every gateway, by completing its barrier, and adopts it here. */
    void publish(long catalogVersion);
}
