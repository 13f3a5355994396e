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

/** Publishes the metrics of a node's {@link MemoryTree}, and keeps the limits of its caches current. */
final class MemoryMonitor implements AutoCloseable {
    private static final Duration RESIZE_INTERVAL = Duration.ofMillis(250);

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
        thread = Thread.ofVirtual()
                .name("cache-resizing")
                .start(() -> Loops.repeatUntilInterrupted(
                        "The resizing of the caches", RESIZE_INTERVAL, tree.getCaches()::resizeCaches));
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
