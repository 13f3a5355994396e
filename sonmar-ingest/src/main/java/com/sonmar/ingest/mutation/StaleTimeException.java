package com.sonmar.ingest.mutation;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** A concurrent write has raised a key's version above one that may be the time of the statement's cut. A later cut has a later time. */
public final class StaleTimeException extends SonmarException {
    private static final long serialVersionUID = 1L;

    StaleTimeException(String tableName) {
        super(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access to table \"%s\": a concurrent write has a later version than this statement, which reads the current time"
                        .formatted(tableName));
    }
}
