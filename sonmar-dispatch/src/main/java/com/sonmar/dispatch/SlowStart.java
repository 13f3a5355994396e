package com.sonmar.dispatch;

import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Delays the work of a worker that has joined the cluster or inherited shards, while checkpoints make it load its rows. Thread-safe. */
final class SlowStart {
    static final Duration MIN_DELAY = Duration.ofSeconds(40);

    /** Views return evenly over this period, so that the worker compiles its code under a low load. */
    static final Duration RAMP_PERIOD = Duration.ofSeconds(60);

    private final LongSupplier nanoClock;
    private final ConcurrentMap<Member, Long> startNanosByWorker = new ConcurrentHashMap<>();
    private Set<Member> knownWorkers = Set.of();

    SlowStart(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** The workers of the first call count as warm, since they may be older than this node. */
    synchronized void updateWorkers(List<Member> workers, int groupCount) {
        Set<Integer> reducedGroups = knownWorkers.stream()
                .filter(worker -> !workers.contains(worker))
                .map(worker -> WorkerAssignment.getGroupNumber(worker, groupCount))
                .collect(Collectors.toSet());
        if (!knownWorkers.isEmpty()) {
            workers.stream()
                    .filter(worker -> !knownWorkers.contains(worker)
                            || reducedGroups.contains(WorkerAssignment.getGroupNumber(worker, groupCount)))
                    .forEach(this::restartDelay);
        }
        knownWorkers = Set.copyOf(workers);
        startNanosByWorker.keySet().retainAll(knownWorkers);
    }

    /** Returns whether {@code worker} should take the work that has {@code key}. */
    boolean isWarm(Member worker, int key) {
        Long startNanos = startNanosByWorker.get(worker);
        long delayNanos = MIN_DELAY.toNanos() + RendezvousHash.computeWeight(key, worker) % RAMP_PERIOD.toNanos();
        return startNanos == null || nanoClock.getAsLong() - startNanos >= delayNanos;
    }

    private void restartDelay(Member worker) {
        startNanosByWorker.put(worker, nanoClock.getAsLong());
    }
}
