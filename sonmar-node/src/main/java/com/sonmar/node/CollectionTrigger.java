package com.sonmar.node;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Starts a concurrent collection when the old generation has grown by half. G1 alone waits until the heap is nearly full, so a node
 * would keep its maximum heap resident however little of it is live. See journal/resident-memory.md. Not thread-safe.
 */
final class CollectionTrigger {
    static final long MIN_GROWTH_BYTES = 256 << 20;

    private final LongSupplier oldGenerationBytes;
    private final Runnable collector;

    /** The smallest size since the last request. Mixed collections lower it to about the live size. */
    private long baselineBytes;

    CollectionTrigger(LongSupplier oldGenerationBytes, Runnable collector) {
        this.oldGenerationBytes = oldGenerationBytes;
        this.collector = collector;
    }

    /** Returns empty if the JVM has another collector, or if a request would stop it for a full collection. */
    static Optional<CollectionTrigger> create() {
        String isConcurrent = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("ExplicitGCInvokesConcurrent")
                .getValue();
        return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                .filter(bean ->
                        Boolean.parseBoolean(isConcurrent) && bean.getName().equals("G1 Young Generation"))
                .findFirst()
                .map(bean -> new CollectionTrigger(
                        () -> readOldGenerationBytes(bean),
                        // The call returns only after the marking, and would block a carrier.
                        () -> Thread.ofPlatform()
                                .daemon()
                                .name("heap-collection")
                                .start(System::gc)));
    }

    void collectIfGrown() {
        long sizeInBytes = oldGenerationBytes.getAsLong();
        baselineBytes = Math.min(baselineBytes, sizeInBytes);
        if (sizeInBytes - baselineBytes > Math.max(MIN_GROWTH_BYTES, baselineBytes / 2)) {
            baselineBytes = sizeInBytes;
            collector.run();
        }
    }

    /** The current size would include short-lived large arrays, which every young collection frees. */
    private static long readOldGenerationBytes(GarbageCollectorMXBean youngCollector) {
        return youngCollector.getLastGcInfo() instanceof GcInfo info
                        && info.getMemoryUsageAfterGc().get("G1 Old Gen") instanceof MemoryUsage usage
                ? usage.getUsed()
                : 0;
    }
}
