package com.sonmar.log.client;

import com.sonmar.log.protocol.ClientProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Starts the calls of overlapping writes together, once per interval. Most of a small append's CPU time is wakeups,
 * socket writes and fsyncs, which the calls of one burst share. A write that overlaps no other is not delayed.
 */
final class AppendPacer {
    private final ClientContext context;
    private final long intervalNanos;
    private final List<AppendCall> waitingCalls = new ArrayList<>();
    private int inFlightCount;
    private long lastBurstNanos;

    AppendPacer(ClientContext context, Duration interval) {
        this.context = context;
        intervalNanos = interval.toNanos();
    }

    /** Starts {@code call} with the next burst, from any thread. */
    CompletableFuture<ClientProtocol.AppendReply> startCall(AppendCall call) {
        context.loop().execute(() -> addCall(call));
        // The count falls before the caller can send its next call.
        return call.result.whenComplete((_, _) -> context.loop().execute(() -> inFlightCount--));
    }

    /** Ends the calls that have not started. It must be called on the loop. */
    void giveUpCalls(String reason) {
        waitingCalls.forEach(call -> call.giveUp(reason));
    }

    private void addCall(AppendCall call) {
        waitingCalls.add(call);
        if (waitingCalls.size() == 1) {
            long delayNanos = lastBurstNanos + intervalNanos - context.loop().getNanos();
            if (inFlightCount > 0 && delayNanos > 0) {
                context.loop().schedule(Duration.ofNanos(delayNanos), this::startWaitingCalls);
            } else {
                context.loop().execute(this::startWaitingCalls);
            }
        }
    }

    private void startWaitingCalls() {
        lastBurstNanos = context.loop().getNanos();
        inFlightCount += waitingCalls.size();
        waitingCalls.forEach(call -> call.start(context.requestTimeout()));
        waitingCalls.clear();
    }
}
