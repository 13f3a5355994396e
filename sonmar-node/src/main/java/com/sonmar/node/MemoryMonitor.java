package com.sonmar.node;

import com.sonmar.common.concurrent.Loops;
import com.sonmar.common.memory.CacheShares;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/** Publishes the metrics of a node's {@link MemoryTree}, keeps the limits of its caches current, and runs the {@link CollectionTrigger}. */
final class MemoryMonitor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private final Thread thread;

    MemoryMonitor(MemoryTree tree, MeterRegistry meters) {
        for (MemoryUse use : MemoryUse.values()) {
            Gauge.builder("sonmar.memory.bytes", tree.getAccount(use), MemoryAccount::getUsedBytes)
                    .tag("use", use.name().toLowerCase(Locale.ROOT))
                    .register(meters);
        }
        Gauge.builder("sonmar.memory.bytes", tree.getCaches(), CacheShares::getSizeInBytes)
                .tag("use", "caches")
                .register(meters);
        meters.gauge("sonmar.memory.queued", tree, MemoryTree::getWaiterCount);
        Optional<CollectionTrigger> trigger = CollectionTrigger.create();
        thread = Thread.ofVirtual()
                .name("memory-monitor")
                .start(() -> Loops.repeatUntilInterrupted("The memory monitor", INTERVAL, () -> {
                    tree.getCaches().resizeCaches();
                    trigger.ifPresent(CollectionTrigger::collectIfGrown);
                }));
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
