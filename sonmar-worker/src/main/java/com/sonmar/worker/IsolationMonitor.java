package com.sonmar.worker;

import com.sonmar.common.error.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is isolated: a worker reaches every dependency that this node reaches, and more. So some worker is
 * never isolated, and an outage that all share moves no work. Thread-safe.
 */
final class IsolationMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(IsolationMonitor.class);

    private final Probes probes;
    private volatile Set<String> isolatingDependencies = Set.of();

    /** Each method blocks for a bounded time, and returns the names of unreachable dependencies. */
    interface Probes {
        /** Omits the dependencies that have shown no failure and are costly to probe. */
        Set<String> probeSuspects();

        Set<String> probeAll();

        /** Returns {@link #probeAll} of each other worker that replies. */
        List<Set<String>> probePeers();
    }

    IsolationMonitor(Probes probes) {
        this.probes = probes;
    }

    boolean isIsolated() {
        return !isolatingDependencies.isEmpty();
    }

    /** Runs {@code handler} or, while isolated, fails with SQLSTATE 58000, after which the caller moves the work. */
    <R> CompletableFuture<R> admitCall(Supplier<CompletableFuture<R>> handler) {
        Set<String> unreachable = isolatingDependencies;
        return unreachable.isEmpty()
                ? handler.get()
                : CompletableFuture.failedFuture(
                        SqlState.SYSTEM_ERROR.toException("this worker cannot reach %s", unreachable));
    }

    /** One thread calls it. */
    void updateIsolation() {
        Set<String> unreachable = findIsolatingDependencies();
        if (unreachable.equals(isolatingDependencies)) {
            return;
        }
        isolatingDependencies = unreachable;
        if (unreachable.isEmpty()) {
            LOGGER.info("This node accepts queries again");
        } else {
            LOGGER.warn("This node refuses queries: unlike another worker, it cannot reach {}", unreachable);
        }
    }

    /** A dependency must fail both before and after a peer reaches it, or a shared outage has only begun or ended. */
    private Set<String> findIsolatingDependencies() {
        Set<String> before = probes.probeSuspects();
        if (before.isEmpty()) {
            return before;
        }
        List<Set<String>> peerResults = probes.probePeers();
        Set<String> after = probes.probeAll();
        boolean hasBetterPeer = peerResults.stream()
                .anyMatch(peer -> after.containsAll(peer)
                        && before.stream().anyMatch(name -> after.contains(name) && !peer.contains(name)));
        return hasBetterPeer ? after : Set.of();
    }
}
