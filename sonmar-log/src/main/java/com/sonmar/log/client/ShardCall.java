package com.sonmar.log.client;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.rpc.RpcException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A request to one shard, retried with backoff until a timeout. One attempt is current at a time; a new epoch abandons
 * it at once, so that a paused leader costs only the time to replace it.
 *
 * @param <R> the reply of an attempt
 * @param <T> the result of the call
 */
abstract class ShardCall<R, T> {
    static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

    /** A call that is this late rereads its shard's record, because the watch may be on a silent metadata server. */
    private static final Duration FIRST_REFRESH_DELAY = Duration.ofMillis(500);

    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);
    private static final long MIN_BACKOFF_MILLIS = 2;
    private static final long MAX_BACKOFF_MILLIS = 100;

    /** An unreachable leader is replaced by a new epoch, which ends the backoff. */
    private static final long MAX_UNREACHABLE_BACKOFF_MILLIS = 500;

    final ClientContext context;
    final int shard;
    final CompletableFuture<T> result = new CompletableFuture<>();

    private int attemptCount;
    private long attemptEpoch;
    private boolean isInFlight;
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private EventLoop.Timer timer = () -> {};
    private String lastFailure = "no leader has replied";

    ShardCall(ClientContext context, int shard) {
        this.context = context;
        this.shard = Objects.checkIndex(shard, context.callsByShard().size());
    }

    abstract CompletableFuture<R> sendAttempt(ShardRecord record);

    /** Completes {@link #result}, or calls {@link #startAttempt} or {@link #onFailure}. */
    abstract void onReply(R reply);

    /** Called when the attempt to {@link #getAttemptEpoch} may have taken effect without a reply. */
    void onUnknownOutcome() {}

    /** Called on the loop after {@link #result} has completed. */
    void onCompletion() {}

    /** Completes {@link #result}. */
    void onAbort(String message) {
        result.completeExceptionally(new SonmarException(SqlState.CANNOT_CONNECT_NOW, message));
    }

    /** Returns how long a healthy leader may hold the request. */
    Duration getExpectedWait() {
        return Duration.ZERO;
    }

    long getAttemptEpoch() {
        return attemptEpoch;
    }

    /** Starts the call, from any thread. */
    CompletableFuture<T> start(Duration timeout) {
        context.loop().execute(() -> startOnLoop(timeout));
        return result;
    }

    void startOnLoop(Duration timeout) {
        EventLoop loop = context.loop();
        Set<ShardCall<?, ?>> calls = context.callsByShard().get(shard);
        calls.add(this);
        scheduleCheck(FIRST_REFRESH_DELAY.plus(getExpectedWait()), loop.getNanos(), timeout);
        result.whenComplete((_, _) -> loop.execute(() -> {
            calls.remove(this);
            timer.cancel();
            onCompletion();
        }));
        startAttempt();
    }

    void onRecord(ShardRecord record) {
        if (record.epoch().number() > attemptEpoch) {
            backoffMillis = MIN_BACKOFF_MILLIS;
            startAttempt();
        }
    }

    void abortCall(String reason) {
        abandonAttempt();
        onAbort("log shard " + shard + " is unavailable: the request " + reason + "; " + lastFailure);
    }

    private void scheduleCheck(Duration delay, long startNanos, Duration timeout) {
        EventLoop loop = context.loop();
        Duration remainingTime = timeout.minusNanos(loop.getNanos() - startNanos);
        timer = loop.schedule(Comparators.min(delay, remainingTime), () -> {
            if (loop.hasElapsed(startNanos, timeout)) {
                abortCall("timed out after " + timeout.toMillis() + " ms");
            } else {
                context.directory().refresh(shard);
                boolean isOldestCall =
                        equals(Iterables.getFirst(context.callsByShard().get(shard), null));
                scheduleCheck(isOldestCall ? REFRESH_INTERVAL : ATTEMPT_TIMEOUT, startNanos, timeout);
            }
        });
    }

    private void abandonAttempt() {
        attemptCount++;
        if (isInFlight) {
            isInFlight = false;
            onUnknownOutcome();
        }
    }

    final void startAttempt() {
        ShardRecord record = context.directory().findRecord(shard);
        if (result.isDone() || record == null) {
            return;
        }
        abandonAttempt();
        int attempt = attemptCount;
        attemptEpoch = record.epoch().number();
        isInFlight = true;
        context.loop()
                .handleResult(
                        sendAttempt(record),
                        reply -> {
                            if (attempt == attemptCount) {
                                isInFlight = false;
                                onReply(reply);
                            }
                        },
                        failure -> {
                            if (attempt == attemptCount) {
                                onFailure(failure);
                            }
                        });
    }

    void onFailure(SonmarException failure) {
        if (failure.getState() == SqlState.SNAPSHOT_TOO_OLD || failure.getState() == SqlState.DISK_FULL) {
            result.completeExceptionally(failure);
            return;
        }
        boolean hadNoEffect = failure instanceof RpcException rpcFailure
                ? rpcFailure.getDelivery() == RpcException.Delivery.NOT_DELIVERED
                : failure.getState() == SqlState.CANNOT_CONNECT_NOW;
        isInFlight = !hadNoEffect;
        abandonAttempt();
        lastFailure = failure.getMessage();
        context.directory().refresh(shard);
        int attempt = attemptCount;
        context.loop().schedule(Duration.ofMillis(backoffMillis), () -> {
            if (attempt == attemptCount) {
                startAttempt();
            }
        });
        backoffMillis = Math.min(
                2 * backoffMillis,
                failure instanceof RpcException ? MAX_UNREACHABLE_BACKOFF_MILLIS : MAX_BACKOFF_MILLIS);
    }
}
