package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.BitSet;

/** A write has partial updates that can neither be applied to their keys' rows nor skipped without a loss. It has written nothing. */
public final class RefusedUpdateException extends SonmarException {
    private static final long serialVersionUID = 1L;

    private final String reason;
    private final BitSet rowIndexes;

    public RefusedUpdateException(SqlState state, String message, String reason, BitSet rowIndexes) {
        super(state, message);
        this.reason = reason;
        this.rowIndexes = rowIndexes;
    }

    /** Returns a message that applies to each of those updates. */
    public String getReason() {
        return reason;
    }

    /** Returns the indexes of those updates among all rows of the write. */
    public BitSet getRowIndexes() {
        return rowIndexes;
    }
}
