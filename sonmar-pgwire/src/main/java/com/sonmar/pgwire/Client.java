package com.sonmar.pgwire;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.CopyOptions;
import java.io.InputStream;

/** What a running statement can do with its connection. */
public interface Client {
    /** Returns the ID in the connection's cancel key, which is random, so that it also tells the sessions of several servers apart. */
    int getProcessId();

    /** Like {@link #getProcessId}, but returns 0 for a client without a connection. */
    default int getLoggedProcessId() {
        return getProcessId();
    }

    void sendNotice(Severity severity, SqlState state, String message);

    /** Asks the client for the data of COPY FROM STDIN. The stream ends at CopyDone and throws at CopyFail. */
    InputStream startCopyIn(CopyOptions.Format format, int columnCount);

    /** Starts the output of COPY TO STDOUT. */
    CopyOutput startCopyOut(CopyOptions.Format format, int columnCount);

    PreparedStatements getPreparedStatements();

    /** Returns whether {@code sql} may use the memory that is reserved for reads; see {@link ReadDetector}. */
    default boolean isRead(String sql) {
        return ReadDetector.isRead(sql);
    }

    /** Refuses {@code feature}, which changes the session, if the session ends with the current statement. */
    default void checkKeepsSession(String feature) {}

    /** Ends the session with {@code error} once the current statement has failed. */
    default void endSession(SonmarException error) {}

    enum Severity {
        NOTICE,
        WARNING
    }

    /** The rows of one COPY TO STDOUT. */
    interface CopyOutput {
        /** Sends the first {@code length} bytes of {@code line}, which include the line terminator. */
        void writeLine(byte[] line, int length);

        /** Tells the client that no row is missing. */
        void finish();
    }
}
