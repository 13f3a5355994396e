package com.sonmar.pgwire;

import com.sonmar.common.error.SonmarException;

/** An error that the client can show at a position in its SQL text. */
public final class PositionedException extends SonmarException {
    private static final long serialVersionUID = 1L;

    private final int position;

    /** {@code position} counts code points, from 1. */
    public PositionedException(SonmarException cause, int position) {
        super(cause.getState(), cause.getMessage(), cause);
        this.position = position;
    }

    int getPosition() {
        return position;
    }
}
