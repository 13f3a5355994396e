package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** Tracks whether a transaction may have written anything, which decides the SQLSTATE of its errors. */
final class WriteOutcome {
    private boolean possiblyWritten;

    void markPossiblyWritten() {
        possiblyWritten = true;
    }

    boolean isPossiblyWritten() {
        return possiblyWritten;
    }

    /** Returns the error for the client. */
    SonmarException translateFailure(Throwable failure) {
        SonmarException error = SonmarException.from(failure);
        if (!possiblyWritten || error.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            return error;
        }
        return new SonmarException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the write may be applied in whole or in part: " + error.getMessage() + " (SQLSTATE "
                        + error.getState().getCode() + ")",
                error);
    }
}
