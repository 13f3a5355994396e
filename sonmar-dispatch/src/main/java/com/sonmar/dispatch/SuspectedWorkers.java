package com.sonmar.dispatch;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The workers that failed a call. Probes find out when one is back, so that no query waits for it again. Thread-safe. */
final class SuspectedWorkers {
    /** The probes outlast the metadata session of a lost worker. */
    private static final int MAX_PROBE_COUNT = 20;

    private final Set<Member> workers = ConcurrentHashMap.newKeySet();
    private final Duration probeInterval;
    private final Predicate<Member> probe;

    /** {@code probe} blocks, and returns whether the worker has replied. */
    SuspectedWorkers(Duration probeInterval, Predicate<Member> probe) {
        this.probeInterval = probeInterval;
        this.probe = probe;
    }

    boolean containsWorker(Member worker) {
        return workers.contains(worker);
    }

    void addWorker(Member worker) {
        if (workers.add(worker)) {
            Thread.startVirtualThread(() -> probeUntilReply(worker));
        }
    }

    private void probeUntilReply(Member worker) {
        try {
            int probeCount = 0;
            do {
                Futures.sleep(probeInterval);
            } while (!probe.test(worker) && ++probeCount < MAX_PROBE_COUNT);
        } finally {
            workers.remove(worker);
        }
    }
}
