package com.sonmar.logserver.simulation;

import com.sonmar.log.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;

/** The event loop of one process start. Its tasks wait while it is paused, and are lost once it has crashed. */
final class SimulatedProcess implements EventLoop {
    final String name;

    private final Scheduler scheduler;
    private final long clockOffsetNanos;
    private final Deque<Runnable> readyTasks = new ArrayDeque<>();
    private long resumeNanos;
    private boolean isCrashed;

    SimulatedProcess(String name, Scheduler scheduler) {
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

    void pause(Duration duration) {
        resumeNanos = scheduler.getNanos() + duration.toNanos();
        scheduler.schedule(duration, this::runReadyTasks);
    }

    void crash() {
        isCrashed = true;
        readyTasks.clear();
    }

    boolean isCrashed() {
        return isCrashed;
    }

    private void runReadyTasks() {
        while (scheduler.getNanos() >= resumeNanos && !readyTasks.isEmpty()) {
            readyTasks.removeFirst().run();
        }
    }
}
