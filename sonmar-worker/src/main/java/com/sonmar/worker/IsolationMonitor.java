package com.sonmar.worker;

import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is isolated: a worker reaches every dependency that this node reaches, and more. So some worker is
 * never isolated, and an outage that all share moves no work. Thread-safe.
 */
final class IsolationMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(IsolationMonitor.class);

    /** An overloaded dependency fails many workers' probes for seconds. If each group lost one, the others would load its shards from it. */
    static final Duration SUBSTITUTION_DELAY = Duration.ofSeconds(20);

    private final Probes probes;
    private final LongSupplier nanoClock;
    private long lastConnectedNanos;
    private volatile Set<String> isolatingDependencies = Set.of();

    /** Each method blocks for a bounded time, and returns the names of unreachable dependencies. */
    interface Probes {
        /** Omits the dependencies that have shown no failure and are costly to probe. */
        Set<String> probeSuspects();

        Set<String> probeAll();

        PeerResults probePeers();
    }

    /**
     * @param workers {@link Probes#probeAll} of each other worker that has replied
     * @param replacements the union of those results for each set of workers that can take this node's work without loading rows
     */
    record PeerResults(List<Set<String>> workers, List<Set<String>> replacements) {}

    IsolationMonitor(Probes probes, LongSupplier nanoClock) {
        this.probes = probes;
        this.nanoClock = nanoClock;
        lastConnectedNanos = nanoClock.getAsLong();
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
        if (!before.isEmpty()) {
            PeerResults peers = probes.probePeers();
            Set<String> after = probes.probeAll();
            Predicate<Set<String>> isBetter = peer -> after.containsAll(peer)
                    && before.stream().anyMatch(name -> after.contains(name) && !peer.contains(name));
            if (peers.workers.stream().anyMatch(isBetter)) {
                boolean isLasting = nanoClock.getAsLong() - lastConnectedNanos >= SUBSTITUTION_DELAY.toNanos();
                return isLasting || peers.replacements.stream().anyMatch(isBetter) ? after : Set.of();
            }
        }
        lastConnectedNanos = nanoClock.getAsLong();
        return Set.of();
    }
}
