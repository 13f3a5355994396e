package com.sonmar.metadata;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** The result of {@link CatalogStore#commitArchive}. */
public sealed interface CommitOutcome {
    /** The commit created {@code catalog}. */
    record Committed(Catalog catalog) implements CommitOutcome {}

    /** The commit did not take effect and never will, so its files may be deleted. */
    record Refused(Reason reason) implements CommitOutcome {}

    /** The commit may have taken effect, or still may. Nothing may be deleted. */
    record Unknown(SonmarException cause) implements CommitOutcome {}

    /** Thrown for a change that has not taken effect and never will. */
    final class RefusedException extends SonmarException {
        private static final long serialVersionUID = 1L;

        private final Reason reason;

        public RefusedException(Reason reason) {
            super(SqlState.SERIALIZATION_FAILURE, "the catalog change was refused: " + reason);
            this.reason = reason;
        }
    }

    /** Returns the outcome of a catalog change that has thrown {@code failure}, or throws that again if it is no outcome. */
    static CommitOutcome fromFailure(SonmarException failure) {
        if (failure instanceof RefusedException refusal) {
            return new Refused(refusal.reason);
        }
        return switch (failure.getState()) {
            case STATEMENT_COMPLETION_UNKNOWN -> new Unknown(failure);
            case SYSTEM_ERROR -> new Refused(Reason.METADATA_UNAVAILABLE);
            default -> throw failure;
        };
    }

    enum Reason {
        POINTER_CHANGED,
        TABLE_DROPPED,
        LEASE_LOST,
        METADATA_UNAVAILABLE
    }
}
