package com.sonmar.simulation.environment;

import com.sonmar.log.runtime.EventLoop;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;

/** The event loop of one process start. Its tasks wait while it is paused, and are lost once it has crashed. */
public class SimulatedProcess implements EventLoop {
    public final String name;

    final Scheduler scheduler;
    private final long clockOffsetNanos;
    private final Deque<Runnable> readyTasks = new ArrayDeque<>();
    private long resumeNanos;
    private boolean isCrashed;

    public SimulatedProcess(String name, Scheduler scheduler) {
        this.name = name;
        this.scheduler = scheduler;
        clockOffsetNanos = scheduler.random.nextLong();
    }

    @Override
    public long getNanos() {
        return scheduler.getNanos() + clockOffsetNanos;
    }

    @Override
    public void execute(Runnable task) {
        if (!isCrashed) {
            readyTasks.add(task);
            scheduler.schedule(Duration.ZERO, this::runReadyTasks);
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        AtomicBoolean isCanceled = new AtomicBoolean();
        scheduler.schedule(
                delay,
                () -> execute(() -> {
                    if (!isCanceled.get()) {
                        task.run();
                    }
                }));
        return () -> isCanceled.set(true);
    }

    public void pause(Duration duration) {
        resumeNanos = scheduler.getNanos() + duration.toNanos();
        scheduler.schedule(duration, this::runReadyTasks);
    }

    public void crash() {
        isCrashed = true;
        readyTasks.clear();
    }

    public boolean isCrashed() {
        return isCrashed;
    }

    /** Passes on what the network has delivered. The log's handlers and callbacks only submit a task. */
    public void deliver(Runnable callback) {
        callback.run();
    }

    /** Runs {@code task} now, unless the process is paused or has crashed. */
    void runWhenResumed(Runnable task) {
        if (!isCrashed) {
            readyTasks.add(task);
            runReadyTasks();
        }
    }

    void runTask(Runnable task) {
        task.run();
    }

    private void runReadyTasks() {
        while (scheduler.getNanos() >= resumeNanos && !readyTasks.isEmpty()) {
            runTask(readyTasks.removeFirst());
        }
    }
}
