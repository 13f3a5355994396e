package com.sonmar.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;

/** The time for which garbage collection has stopped this process. */
public final class GcPauses implements MeterBinder {
    /** A concurrent collector reports its cycles beside its pauses. */
    public static double readTotalSeconds() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> !collector.getName().endsWith("Cycles"))
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum()
                / 1e3;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        FunctionCounter.builder("sonmar.gc.pause", GcPauses.class, _ -> readTotalSeconds())
                .baseUnit("seconds")
                .register(registry);
    }
}
