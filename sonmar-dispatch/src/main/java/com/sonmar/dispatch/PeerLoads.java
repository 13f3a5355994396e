package com.sonmar.dispatch;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Estimates from this worker's own calls which of several equivalent workers would answer the next one first. Thread-safe. */
final class PeerLoads {
    /** The preferred worker is replaced only by one that is expected to be this many times faster. */
    private static final double MIN_SPEEDUP = 1.5;

    private static final double SAMPLE_WEIGHT = 0.1;

    /** The estimate of a worker without calls halves in this time, so that it is tried again. */
    private static final Duration IDLE_HALF_LIFE = Duration.ofMillis(500);

    private final LongSupplier nanoClock;
    private final LoadingCache<Member, Load> loads = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(_ -> new Load());

    PeerLoads(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    Member chooseWorker(Member preferred, List<Member> alternatives) {
        long nowNanos = nanoClock.getAsLong();
        Member best = preferred;
        double bestNanos = loads.get(preferred).estimateNanos(nowNanos) / MIN_SPEEDUP;
        for (Member alternative : alternatives) {
            double nanos = loads.get(alternative).estimateNanos(nowNanos);
            if (nanos < bestNanos) {
                best = alternative;
                bestNanos = nanos;
            }
        }
        return best;
    }

    <R> R recordCall(Member worker, Supplier<R> call) {
        Runnable endListener = startCall(worker);
        try {
            return call.get();
        } finally {
            endListener.run();
        }
    }

    /** The result is run once, at the end of the call. */
    Runnable startCall(Member worker) {
        Load load = loads.get(worker);
        long startNanos = nanoClock.getAsLong();
        load.startCall(startNanos);
        return () -> load.finishCall(startNanos, nanoClock.getAsLong());
    }

    private static final class Load {
        /** The mean is geometric, because calls differ a thousandfold in their rows. */
        private double meanLogNanos;

        private int pendingCount;

        /** When a call last ended, or started without another pending. */
        private long progressNanos;

        synchronized void startCall(long nowNanos) {
            if (pendingCount++ == 0) {
                progressNanos = nowNanos;
            }
        }

        synchronized void finishCall(long startNanos, long nowNanos) {
            double logNanos = Math.log(Math.max(1, nowNanos - startNanos));
            meanLogNanos = meanLogNanos == 0 ? logNanos : meanLogNanos + SAMPLE_WEIGHT * (logNanos - meanLogNanos);
            pendingCount--;
            progressNanos = nowNanos;
        }

        /** The silence of a worker with pending calls shows a pause before any of them ends. */
        synchronized double estimateNanos(long nowNanos) {
            double meanNanos = Math.expm1(meanLogNanos);
            double silenceNanos = Math.max(0, nowNanos - progressNanos);
            return pendingCount == 0
                    ? meanNanos * Math.pow(0.5, silenceNanos / IDLE_HALF_LIFE.toNanos())
                    : Math.max(meanNanos, silenceNanos) * (pendingCount + 1);
        }
    }
}
