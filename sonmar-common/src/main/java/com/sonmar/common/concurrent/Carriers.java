package com.sonmar.common.concurrent;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/** The platform threads that run this process's virtual threads. */
public final class Carriers {
    private static final VirtualThreadSchedulerMXBean SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private Carriers() {}

    /** Returns whether more virtual threads wait for a carrier than there are carriers. */
    public static boolean hasBacklog() {
        return SCHEDULER.getQueuedVirtualThreadCount() > SCHEDULER.getParallelism();
    }
}
