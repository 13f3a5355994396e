package com.sonmar.execution.memory;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** A reservation is within its own budget's limit, but other budgets hold the pool's memory. A later attempt may succeed. */
public final class PoolExhaustedException extends SonmarException {
    private static final long serialVersionUID = 1L;

    PoolExhaustedException(String message) {
        super(SqlState.OUT_OF_MEMORY, message);
    }
}
