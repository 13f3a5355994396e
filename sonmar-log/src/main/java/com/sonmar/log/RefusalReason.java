package com.sonmar.log;

import com.sonmar.common.error.SqlState;

/** Why a commit was definitely not written. */
public enum RefusalReason {
    /** The request's catalog version is not the last barrier's. A fresh cut loads the later version, or completes the barrier. */
    STALE_CATALOG(SqlState.SERIALIZATION_FAILURE),
    /** A {@link CommitCondition} does not hold. */
    CONFLICT(SqlState.SERIALIZATION_FAILURE),
    /** A register's stored version is not the one before the request's. */
    STALE_REGISTER(SqlState.SERIALIZATION_FAILURE),
    /** A part is below its shard's floor, and must be staged again. */
    EXPIRED_PARTS(SqlState.SERIALIZATION_FAILURE),
    DISK_FULL(SqlState.DISK_FULL),
    /** The encoded request exceeds {@link LogClient#MAX_PAYLOAD_BYTES}. */
    TOO_LARGE(SqlState.PROGRAM_LIMIT_EXCEEDED),
    /** No leader accepted the request before the timeout. */
    UNAVAILABLE(SqlState.CANNOT_CONNECT_NOW);

    private final SqlState state;

    RefusalReason(SqlState state) {
        this.state = state;
    }

    public SqlState getState() {
        return state;
    }
}
