package com.sonmar.gateway.http;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.net.HttpURLConnection;

/** An error whose HTTP status does not follow from its SQLSTATE. */
final class HttpFailure extends SonmarException {
    private static final long serialVersionUID = 1L;

    private final int status;

    HttpFailure(int status, SqlState state, String message) {
        super(state, message);
        this.status = status;
    }

    /** Returns the status of any error. It is 4xx only if nothing was written and the same request would fail again, except 409: that write stays partial. */
    static int getStatus(SonmarException error) {
        if (error instanceof HttpFailure failure) {
            return failure.status;
        }
        if (error.getState() == SqlState.SNAPSHOT_TOO_OLD) {
            return HttpURLConnection.HTTP_GONE;
        }
        if (error.getState() == SqlState.INSUFFICIENT_PRIVILEGE) {
            return HttpURLConnection.HTTP_FORBIDDEN;
        }
        if (error.getState() == SqlState.OBJECT_IN_USE) {
            return HttpURLConnection.HTTP_CONFLICT;
        }
        return switch (error.getState().getCode().substring(0, 2)) {
            case "28" -> HttpURLConnection.HTTP_UNAUTHORIZED;
            case "08", "40", "53", "57", "58" -> HttpURLConnection.HTTP_UNAVAILABLE;
            case "F0", "XX" -> HttpURLConnection.HTTP_INTERNAL_ERROR;
            default -> HttpURLConnection.HTTP_BAD_REQUEST;
        };
    }
}
