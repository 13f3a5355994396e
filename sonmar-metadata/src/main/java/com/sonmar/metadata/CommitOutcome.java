package com.sonmar.metadata;

import com.sonmar.common.error.SonmarException;

/** The result of {@link CatalogStore#commitArchive}. */
public sealed interface CommitOutcome {
    /** The commit created {@code catalog}. */
    record Committed(Catalog catalog) implements CommitOutcome {}

    /** The commit did not take effect and never will, so its files may be deleted. */
    record Refused(Reason reason) implements CommitOutcome {}

    /** The commit may have taken effect, or still may. Nothing may be deleted. */
    record Unknown(SonmarException cause) implements CommitOutcome {}

    enum Reason {
        POINTER_CHANGED,
        TABLE_DROPPED,
        LEASE_LOST,
        METADATA_UNAVAILABLE
    }
}
