package com.sonmar.pgwire;

import org.jspecify.annotations.Nullable;

/**
 * What one session is doing, as a row of {@code pg_stat_activity}. Times are milliseconds since 1970.
 *
 * @param query the running statement or, in an idle session, the last one
 */
public record SessionActivity(
        int processId,
        long userId,
        String userName,
        String applicationName,
        String clientHost,
        int clientPort,
        long sessionStartMillis,
        @Nullable Long transactionStartMillis,
        @Nullable Long queryStartMillis,
        long stateChangeMillis,
        String state,
        String query) {
    /** PostgreSQL's default of {@code track_activity_query_size}. */
    public static final int MAX_QUERY_LENGTH = 1024;

    /** The {@code userId} of a session that is still opening. */
    static final long NO_USER_ID = -1;

    public SessionActivity withQuery(String text) {
        return new SessionActivity(
                processId,
                userId,
                userName,
                applicationName,
                clientHost,
                clientPort,
                sessionStartMillis,
                transactionStartMillis,
                queryStartMillis,
                stateChangeMillis,
                state,
                text);
    }
}
