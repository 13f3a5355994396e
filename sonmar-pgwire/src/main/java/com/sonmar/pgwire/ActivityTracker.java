package com.sonmar.pgwire;

import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records one session's activity. The session's thread writes it, and any thread reads it. */
final class ActivityTracker {
    private final long sessionStartMillis = System.currentTimeMillis();
    private long userId = SessionActivity.NO_USER_ID;
    private String userName = "";
    private String applicationName = "";
    private String query = "";
    private @Nullable Long transactionStartMillis;
    private @Nullable Long queryStartMillis;
    private long stateChangeMillis = sessionStartMillis;
    private Duration idleTimeout = Duration.ZERO;

    /** Null while a statement runs. */
    private @Nullable TransactionStatus idleStatus = TransactionStatus.IDLE;

    synchronized void setUser(long id, String name) {
        userId = id;
        userName = name;
    }

    synchronized void startQuery(String sql) {
        query = sql.substring(0, Math.min(sql.length(), SessionActivity.MAX_QUERY_LENGTH));
        stateChangeMillis = System.currentTimeMillis();
        queryStartMillis = stateChangeMillis;
        transactionStartMillis = Objects.requireNonNullElse(transactionStartMillis, queryStartMillis);
        idleStatus = null;
    }

    synchronized void setIdle(Session session) {
        stateChangeMillis = System.currentTimeMillis();
        applicationName = session.getReportedParameters().getOrDefault("application_name", "");
        idleStatus = session.getTransactionStatus();
        if (idleStatus == TransactionStatus.IDLE) {
            transactionStartMillis = null;
            idleTimeout = Duration.ZERO;
        } else {
            idleTimeout = session.getIdleInTransactionTimeout();
        }
    }

    synchronized boolean hasExceededIdleTimeout() {
        return idleStatus != null
                && idleTimeout.isPositive()
                && System.currentTimeMillis() - stateChangeMillis > idleTimeout.toMillis();
    }

    synchronized SessionActivity getActivity(int processId, Socket socket) {
        String state = switch (idleStatus) {
            case null -> "active";
            case IDLE -> "idle";
            case IN_TRANSACTION -> "idle in transaction";
            case FAILED -> "idle in transaction (aborted)";
        };
        return new SessionActivity(
                processId,
                userId,
                userName,
                applicationName,
                socket.getInetAddress().getHostAddress(),
                socket.getPort(),
                sessionStartMillis,
                transactionStartMillis,
                queryStartMillis,
                stateChangeMillis,
                state,
                query);
    }
}
