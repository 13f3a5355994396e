package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.BitSet;

/** A write to a table with a version column has partial updates that can neither be applied nor skipped without a loss. It has written nothing. */
public final class UnorderedUpdateException extends SonmarException {
    private static final long serialVersionUID = 1L;

    private final BitSet rowIndexes;

    public UnorderedUpdateException(String message, BitSet rowIndexes) {
        super(SqlState.INTEGRITY_CONSTRAINT_VIOLATION, message);
        this.rowIndexes = rowIndexes;
    }

    /** Returns the indexes of those updates among all rows of the write. */
    public BitSet getRowIndexes() {
        return rowIndexes;
    }
}
