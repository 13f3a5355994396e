package com.sonmar.dispatch;

import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Tells a paused worker from one that is busy with a late call: that one still answers on its I/O thread. Thread-safe. */
final class WorkerPings {
    static final Duration TIMEOUT = Duration.ofMillis(100);

    private final Function<Member, CompletableFuture<?>> sender;
    private final LongSupplier nanoClock;
    private final ConcurrentMap<Member, Long> sendNanosByWorker = new ConcurrentHashMap<>();

    WorkerPings(Function<Member, CompletableFuture<?>> sender, LongSupplier nanoClock) {
        this.sender = sender;
        this.nanoClock = nanoClock;
    }

    /** Returns whether a ping has been pending for {@link #TIMEOUT}. Sends one if none is pending. */
    boolean isOverdue(Member worker) {
        long nowNanos = nanoClock.getAsLong();
        if (sendNanosByWorker.putIfAbsent(worker, nowNanos) instanceof Long sendNanos) {
            return nowNanos - sendNanos >= TIMEOUT.toNanos();
        }
        var _ = sender.apply(worker).whenComplete((_, _) -> sendNanosByWorker.remove(worker));
        return false;
    }
}
