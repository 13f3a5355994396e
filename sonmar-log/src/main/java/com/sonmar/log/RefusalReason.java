package com.sonmar.log;

import com.sonmar.common.error.SqlState;

/** Why an append was definitely not written. */
public enum RefusalReason {
    /** The request's catalog version is below the shard's barrier version. */
    STALE_CATALOG(SqlState.SERIALIZATION_FAILURE),
    /** The condition of a conditional append does not hold. */
    CONFLICT(SqlState.SERIALIZATION_FAILURE),
    DISK_FULL(SqlState.DISK_FULL),
    /** The payload exceeds {@link LogClient#MAX_PAYLOAD_BYTES}. */
    TOO_LARGE(SqlState.PROGRAM_LIMIT_EXCEEDED),
    /** No leader accepted the entry before the timeout. */
    UNAVAILABLE(SqlState.CANNOT_CONNECT_NOW);

    private final SqlState state;

    RefusalReason(SqlState state) {
        this.state = state;
    }

    public SqlState getState() {
        return state;
    }
}
