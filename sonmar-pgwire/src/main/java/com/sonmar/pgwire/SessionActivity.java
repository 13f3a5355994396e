package com.sonmar.pgwire;

import org.jspecify.annotations.Nullable;

/**
 * What one session is doing, as a row of {@code pg_stat_activity}. Times are milliseconds since 1970.
 *
 * @param query the running statement or, in an idle session, the last one
 */
public record SessionActivity(
        int processId,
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

    public SessionActivity withQuery(String text) {
        return new SessionActivity(
                processId,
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
