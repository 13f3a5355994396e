package com.sonmar.pgwire;

import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The SQL side of one connection. One thread calls all methods; interrupting that thread cancels the running call.
 *
 * <p>Outside a transaction block, a simple query or a pipeline up to Sync is one implicit transaction. Its writes and DDL are the
 * <em>write group</em>. The connection withholds their completion tags until {@link #commitWriteGroup} returns, and drops the tags
 * if the group is discarded.
 */
public interface Session extends AutoCloseable {
    /** Splits {@code sql} into its statements, of which there may be none. */
    List<SessionStatement> parse(String sql);

    /** Returns the ID that tells the session's user from an earlier or later one of the same name. */
    long getUserId();

    boolean hasWriteGroup();

    /** Sets whether another statement of the message or pipeline may follow the next execution. Initially none does. */
    void setMoreStatements(boolean hasMoreStatements);

    /**
     * Returns whether other sessions may be waiting for this one's commit while they hold memory for their messages. It then must not
     * wait for such memory. That is true of at most one session of a gateway.
     */
    boolean blocksOtherWrites();

    /** Called when the connection must send the group's provisional tags. The commit then fails unless they hold. */
    void reportWriteGroup();

    /** Commits the implicit transaction and returns, once it is acknowledged, the final tag of each change that is not reported yet. */
    List<String> commitWriteGroup();

    /** Marks a Sync message or the end of a simple query. There is no write group at this point. */
    void endImplicitTransaction();

    /** Reacts to an error: discards uncommitted changes and marks a transaction block as failed. */
    void abort(SonmarException error);

    /** Returns the ID of the transaction's innermost savepoint, or 0 if it has none. A later savepoint has a higher ID. */
    long getSavepointId();

    /** Throws SQLSTATE 25P02 if the transaction block has failed. */
    void checkNotFailed();

    /** Called before each socket read: later statements may have been sent after this call. */
    void onInputExhausted();

    /** Called before a write to the socket, which blocks for as long as the client does not read. Returns false if the session keeps memory for which others may wait. */
    boolean onOutputFlush();

    TransactionStatus getTransactionStatus();

    /** Returns the settings that ParameterStatus messages report. The instance changes only if a value may have. */
    Map<String, String> getReportedParameters();

    String getTimeZone();

    /** Returns the limit on each statement's duration; zero means none. */
    Duration getStatementTimeout();

    /** Returns how long the client may leave a transaction block idle; zero means no limit. */
    Duration getIdleInTransactionTimeout();

    /** Returns the columns of a cursor that DECLARE has opened, which a client may describe as a portal. */
    Optional<List<ResultColumn>> findCursorColumns(String name);

    @Override
    void close();
}
