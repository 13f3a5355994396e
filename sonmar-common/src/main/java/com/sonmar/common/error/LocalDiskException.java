package com.sonmar.common.error;

import java.io.IOException;

/** A failure of this node's temporary files, which another node need not have. */
public final class LocalDiskException extends SonmarException {
    private static final long serialVersionUID = 1L;

    public LocalDiskException(SqlState state, String message, IOException cause) {
        super(state, message, cause);
    }
}
