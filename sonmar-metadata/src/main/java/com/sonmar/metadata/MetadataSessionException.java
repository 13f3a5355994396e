package com.sonmar.metadata;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import org.jspecify.annotations.Nullable;

/** This process has no usable session: the metadata nodes are unavailable, or a restore has replaced their content. */
public final class MetadataSessionException extends SonmarException {
    private static final long serialVersionUID = 1L;

    public MetadataSessionException(String message, @Nullable Throwable cause) {
        super(SqlState.SYSTEM_ERROR, message, cause);
    }
}
