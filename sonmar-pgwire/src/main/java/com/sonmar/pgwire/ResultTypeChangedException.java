package com.sonmar.pgwire;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** A schema change has altered a prepared statement's result columns. */
final class ResultTypeChangedException extends SonmarException {
    /** The routine field by which pgjdbc recognizes this error and prepares the statement again. */
    static final String ROUTINE = "RevalidateCachedQuery";

    private static final long serialVersionUID = 1L;

    ResultTypeChangedException() {
        super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
}
