package com.sonmar.pgwire;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cancels one connection's running message by interrupting its thread.
 *
 * <p>Interrupting a virtual thread that is blocked on a socket closes the socket, so the interrupt is deferred while
 * the thread is between {@link #enterSocketCall} and {@link #exitSocketCall}.
 */
public final class ConnectionCanceler {
    private final Thread thread = Thread.currentThread();
    private final ScheduledExecutorService timer;
    private long operationId;
    private long lastCheckedOperationId;
    private boolean running;
    private boolean inSocketCall;
    private @Nullable String reason;
    private @Nullable Future<?> timeoutTask;

    public ConnectionCanceler(ScheduledExecutorService timer) {
        this.timer = timer;
    }

    /** Starts a cancelable operation and ends the previous one. A zero {@code timeout} means none. */
    public synchronized void startOperation(Duration timeout) {
        endOperation();
        running = true;
        if (timeout.isPositive()) {
            long id = operationId;
            timeoutTask = timer.schedule(() -> expireOperation(id), timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    public synchronized void endOperation() {
        operationId++;
        running = false;
        reason = null;
        if (timeoutTask != null) {
            timeoutTask.cancel(false);
            timeoutTask = null;
        }
        Thread.interrupted();
    }

    /** Cancels the running operation, if any. Any thread may call this. */
    synchronized void cancelOperation(String cancelReason) {
        if (running && reason == null) {
            reason = cancelReason;
            if (!inSocketCall) {
                thread.interrupt();
            }
        }
    }

    /** Returns whether the operation that was running at the previous call still is. */
    synchronized boolean isRunningSinceLastCheck() {
        boolean isSameOperation = lastCheckedOperationId == operationId;
        lastCheckedOperationId = operationId;
        return running && isSameOperation;
    }

    public synchronized void throwIfCanceled() {
        if (reason != null) {
            throw SqlState.QUERY_CANCELED.toException("canceling statement due to %s", reason);
        }
    }

    /** Returns {@code error}, with the reason as its message if this cancellation caused it. */
    public synchronized SonmarException explainError(SonmarException error) {
        return reason != null && error.getState() == SqlState.QUERY_CANCELED
                ? SqlState.QUERY_CANCELED.toException("canceling statement due to %s", reason)
                : error;
    }

    public synchronized void enterSocketCall() {
        inSocketCall = true;
        Thread.interrupted();
    }

    public synchronized void exitSocketCall() {
        inSocketCall = false;
        if (reason != null) {
            thread.interrupt();
        }
    }

    private synchronized void expireOperation(long id) {
        if (id == operationId) {
            cancelOperation("statement timeout");
        }
    }
}
