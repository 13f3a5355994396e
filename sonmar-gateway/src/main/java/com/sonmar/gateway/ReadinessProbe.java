package com.sonmar.gateway;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests whether queries can run: a worker is registered and a fresh cut resolves. Callers share one attempt at a time. */
final class ReadinessProbe {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadinessProbe.class);
    private static final long MAX_WAIT_MILLIS = 1000;

    private final CutResolver cutResolver;
    private final Membership membership;
    private CompletableFuture<Boolean> attempt = CompletableFuture.completedFuture(false);

    ReadinessProbe(CutResolver cutResolver, Membership membership) {
        this.cutResolver = cutResolver;
        this.membership = membership;
    }

    boolean isReady() {
        return Futures.getResult(getAttempt().copy().completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS));
    }

    private synchronized CompletableFuture<Boolean> getAttempt() {
        if (attempt.isDone()) {
            // A virtual thread would wait behind all queries, and a busy gateway would count as not ready.
            attempt = CompletableFuture.supplyAsync(
                    this::probeCluster,
                    Thread.ofPlatform().name("readiness-probe").daemon()::start);
        }
        return attempt;
    }

    private boolean probeCluster() {
        try {
            cutResolver.resolveFreshCut().close();
            return !membership.getMembers(Role.WORKER).isEmpty();
        } catch (SonmarException e) {
            LOGGER.info("The gateway is not ready: {}", e.getMessage());
            return false;
        }
    }
}
