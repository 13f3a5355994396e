package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs failed and slow statements, one line each. Each kind has a rate limit, so that a frequent error cannot hide the others. Thread-safe. */
public final class QueryLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryLog.class);
    private static final double MAX_LINES_PER_SECOND = 10;
    private static final int MAX_TEXT_LENGTH = 2000;

    private final long slowNanos;
    private final LineLimit slowLimit = new LineLimit();
    private final Map<SqlState, LineLimit> failureLimits =
            Maps.toMap(EnumSet.allOf(SqlState.class), _ -> new LineLimit());

    private static final class LineLimit {
        private final RateLimiter rate = RateLimiter.create(MAX_LINES_PER_SECOND);
        private final AtomicLong omittedCount = new AtomicLong();

        void writeLine(String userName, String outcome, String sql) {
            if (rate.tryAcquire()) {
                long count = omittedCount.getAndSet(0);
                LOGGER.warn(
                        "A statement of user {} {}{}; SQL: {}",
                        toLine(userName),
                        toLine(outcome),
                        count == 0 ? "" : " (" + count + " similar lines omitted)",
                        toLine(StatementRedactor.redactSecrets(sql)));
            } else {
                omittedCount.incrementAndGet();
            }
        }
    }

    public QueryLog(Duration slowTime) {
        slowNanos = slowTime.toNanos();
    }

    /** One execution of a statement. */
    final class Entry {
        private final String userName;
        private final String sql;
        private long startNanos = System.nanoTime();
        private long executionNanos;

        Entry(String userName, String sql) {
            this.userName = userName;
            this.sql = Ascii.truncate(sql, MAX_TEXT_LENGTH, "...");
        }

        String getSql() {
            return sql;
        }

        /** Continues a buffered write at its commit. The wait for the client in between does not count. */
        void resumeTiming() {
            startNanos = System.nanoTime() - executionNanos;
        }

        /** Call it when the result is ready, since a slow client does not make a query slow. */
        void recordSuccess() {
            boolean isLogged = executionNanos >= slowNanos;
            executionNanos = System.nanoTime() - startNanos;
            if (executionNanos >= slowNanos && !isLogged) {
                slowLimit.writeLine(userName, "took " + TimeUnit.NANOSECONDS.toMillis(executionNanos) + " ms", sql);
            }
        }

        void recordFailure(SonmarException error) {
            // A syntax error may quote a password.
            boolean hidesMessage = !StatementRedactor.redactSecrets(sql).equals(sql)
                    || (error.getState() == SqlState.SYNTAX_ERROR && sql.length() == MAX_TEXT_LENGTH);
            String message = hidesMessage ? "" : ": " + error.getMessage();
            long elapsedNanos = System.nanoTime() - startNanos;
            requireNonNull(failureLimits.get(error.getState()))
                    .writeLine(
                            userName,
                            "failed after " + TimeUnit.NANOSECONDS.toMillis(elapsedNanos) + " ms with SQLSTATE "
                                    + error.getState().getCode() + message,
                            sql);
        }
    }

    private static String toLine(String text) {
        return CharMatcher.javaIsoControl()
                .or(CharMatcher.whitespace())
                .collapseFrom(Ascii.truncate(text, MAX_TEXT_LENGTH, "..."), ' ');
    }
}
