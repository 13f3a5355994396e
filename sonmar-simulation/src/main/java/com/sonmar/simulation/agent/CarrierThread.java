package com.sonmar.simulation.agent;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only platform thread of one simulation. Each thread that simulated code creates is a virtual thread on this
 * carrier, so one runs at a time, until it blocks.
 */
public final class CarrierThread extends Thread {
    private static final int MONITOR_TIMEOUT_SECONDS = 60;

    private final MonitorTable monitors = new MonitorTable();
    private final BlockingQueue<Runnable> unblockedContinuations = new LinkedBlockingQueue<>();
    private @Nullable ProcessEnvironment process;
    private volatile boolean isBlockedOnMonitor;
    private volatile @Nullable IllegalStateException externalWakeUp;

    /** The scheduler of one process's virtual threads. */
    record ThreadScheduler(CarrierThread carrier, ProcessEnvironment process) implements Executor {
        @Override
        public void execute(Runnable continuation) {
            carrier.submitContinuation(process, continuation);
        }
    }

    private CarrierThread(Runnable task) {
        super(task, "simulation");
    }

    /** Runs {@code simulation} on a new carrier and waits for it. */
    public static <T> T runSimulation(Supplier<T> simulation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        CarrierThread carrier = new CarrierThread(() -> result.completeAsync(simulation, Runnable::run));
        carrier.start();
        return result.handle((value, failure) -> {
                    Throwable cause = carrier.externalWakeUp != null ? carrier.externalWakeUp : failure;
                    return cause == null
                            ? CompletableFuture.completedFuture(value)
                            : CompletableFuture.<T>failedFuture(cause);
                })
                .thenCompose(outcome -> outcome)
                .join();
    }

    /** Ends a thread without running any more of its code, as a crash does. */
    public static void discardThread(Thread thread) {
        JdkInternals.terminateThread(thread);
    }

    /** Runs a task or a continuation of {@code newProcess}. */
    public void runAs(ProcessEnvironment newProcess, Runnable task) {
        ProcessEnvironment previous = process;
        process = newProcess;
        try {
            task.run();
            while (isBlockedOnMonitor) {
                waitForMonitor().run();
            }
        } finally {
            process = previous;
        }
    }

    @Nullable
    ProcessEnvironment getProcess() {
        return process;
    }

    MonitorTable getMonitors() {
        return monitors;
    }

    /** Records that the running thread needs a library's monitor, which another simulation holds. */
    void markBlockedOnMonitor() {
        isBlockedOnMonitor = true;
    }

    /** Nothing else runs meanwhile, so the contention does not affect the schedule. */
    private Runnable waitForMonitor() {
        try {
            Runnable continuation = unblockedContinuations.poll(MONITOR_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (continuation == null) {
                throw new IllegalStateException(
                        "a simulated thread blocked inside a monitor of a class that MonitorRewriter does not cover");
            }
            isBlockedOnMonitor = false;
            return continuation;
        } catch (InterruptedException e) {
            throw new IllegalStateException("the simulation was interrupted", e);
        }
    }

    private void submitContinuation(ProcessEnvironment owner, Runnable continuation) {
        if (isBlockedOnMonitor) {
            unblockedContinuations.add(continuation);
        } else if (JdkInternals.getCarrierThread() == this) {
            owner.scheduleContinuation(continuation);
        } else {
            externalWakeUp = new IllegalStateException(
                    "a thread outside the simulation woke a simulated one; a static thread pool or queue is shared");
        }
    }
}
