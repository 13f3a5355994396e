package com.sonmar.archive.erasure;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** A concurrent commit has changed rows that a transaction deletes. Its statements can succeed at a later cut. */
public final class ErasureConflictException extends SonmarException {
    private static final long serialVersionUID = 1L;

    ErasureConflictException(String tableName, String conflict) {
        super(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access to table \"%s\": %s".formatted(tableName, conflict));
    }
}
