package com.sonmar.common.error;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** An error with a SQLSTATE. The state and the message reach the client unchanged, also from another node. */
public class SonmarException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final SqlState state;

    public SonmarException(SqlState state, String message) {
        this(state, message, null);
    }

    public SonmarException(SqlState state, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.state = state;
    }

    /** Unwraps the failure of a future; an error without a SQLSTATE becomes an internal error. */
    public static SonmarException from(Throwable failure) {
        if (failure instanceof SonmarException exception) {
            return exception;
        }
        Throwable cause = failure.getCause();
        if (cause != null && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
            return from(cause);
        }
        if (failure instanceof RejectedExecutionException) {
            return new SonmarException(SqlState.ADMIN_SHUTDOWN, "the node is shutting down", failure);
        }
        return failure instanceof StackOverflowError
                ? new SonmarException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", failure)
                : new SonmarException(SqlState.INTERNAL_ERROR, failure.toString(), failure);
    }

    public SqlState getState() {
        return state;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
