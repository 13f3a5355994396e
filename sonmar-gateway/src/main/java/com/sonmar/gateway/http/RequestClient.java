package com.sonmar.gateway.http;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.pgwire.Client;
import com.sonmar.pgwire.PreparedStatements;
import java.io.InputStream;

/** The client of an HTTP query, which has no connection state and no channel for notices or COPY. */
public final class RequestClient implements Client {
    @Override
    public int getLoggedProcessId() {
        return 0;
    }

    @Override
    public int getProcessId() {
        throw toUnsupported("pg_backend_pid()");
    }

    @Override
    public void sendNotice(Severity severity, SqlState state, String message) {}

    @Override
    public InputStream startCopyIn(CopyOptions.Format format, int columnCount) {
        throw toUnsupported("COPY");
    }

    @Override
    public CopyOutput startCopyOut(CopyOptions.Format format, int columnCount) {
        throw toUnsupported("COPY");
    }

    @Override
    public PreparedStatements getPreparedStatements() {
        throw toSessionError("a prepared statement");
    }

    @Override
    public void checkKeepsSession(String feature) {
        throw toSessionError(feature);
    }

    static SonmarException toSessionError(String feature) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "%s needs the PostgreSQL protocol: each HTTP request has its own session and commits at once", feature);
    }

    private static SonmarException toUnsupported(String feature) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException("%s needs the PostgreSQL protocol", feature);
    }
}
