package com.sonmar.node;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Runs each task on a virtual thread or, while those queue for their carriers, on a platform thread if one is free. A gateway's health
 * checks and writes would otherwise wait for seconds behind its queries, which a load balancer takes for a failure.
 */
final class BacklogBypassExecutor implements Executor {
    private static final int MAX_PLATFORM_THREAD_COUNT = 128;
    private static final long IDLE_SECONDS = 10;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    /** The threads end when they are idle, so they need no shutdown. */
    private final Executor platformThreads = new ThreadPoolExecutor(
            0,
            MAX_PLATFORM_THREAD_COUNT,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("http-", 0).daemon().factory(),
            (task, _) -> Thread.startVirtualThread(task));

    @Override
    public void execute(Runnable task) {
        if (scheduler.getQueuedVirtualThreadCount() > scheduler.getParallelism()) {
            platformThreads.execute(task);
        } else {
            Thread.startVirtualThread(task);
        }
    }
}
