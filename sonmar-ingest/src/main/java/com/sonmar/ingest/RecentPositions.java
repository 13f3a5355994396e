package com.sonmar.ingest;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.LogClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lower bounds of the shards' committed ends. An old bound is correct too, but makes leaders search more keys on disk. */
final class RecentPositions {
    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);

    /** Callers wait for a refresh of positions that are older, but for at most the refresh interval. */
    private static final Duration MAX_AGE = Duration.ofSeconds(30);

    private record Observation(List<Long> positions, long nanos) {
        boolean isOlderThan(Duration age) {
            return System.nanoTime() - nanos >= age.toNanos();
        }
    }

    private final LogClient log;
    private volatile Observation latest;
    private CompletableFuture<?> refresh = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> refreshOrTimeout = refresh;

    RecentPositions(LogClient log) {
        this.log = log;
        latest = new Observation(Collections.nCopies(log.getShardCount(), 0L), System.nanoTime() - MAX_AGE.toNanos());
    }

    List<Long> getPositions() {
        if (latest.isOlderThan(REFRESH_INTERVAL)) {
            CompletableFuture<?> pendingRefresh = startRefresh();
            if (latest.isOlderThan(MAX_AGE)) {
                Futures.getResult(pendingRefresh);
            }
        }
        return latest.positions();
    }

    /** Starts a cut round unless one is running. The result does not fail, because a write needs only its own shards. */
    private synchronized CompletableFuture<?> startRefresh() {
        if (refresh.isDone()) {
            refresh = log.runCutRound()
                    .thenAccept(round -> latest = new Observation(round.positions(), System.nanoTime()));
            refreshOrTimeout = refresh.handle((_, _) -> true)
                    .completeOnTimeout(false, REFRESH_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        }
        return refreshOrTimeout;
    }
}
