package com.sonmar.common.concurrent;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/** The carrier threads of this process's virtual threads. */
public final class Carriers {
    private static final VirtualThreadSchedulerMXBean SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private Carriers() {}

    /** Returns whether more than {@code threadsPerCarrier} virtual threads wait for each carrier. */
    public static boolean hasBacklog(int threadsPerCarrier) {
        return SCHEDULER.getQueuedVirtualThreadCount() > (long) threadsPerCarrier * SCHEDULER.getParallelism();
    }
}
