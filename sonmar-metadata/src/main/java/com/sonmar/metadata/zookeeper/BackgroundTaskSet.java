package com.sonmar.metadata.zookeeper;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Background tasks that are signaled together. */
final class BackgroundTaskSet implements AutoCloseable {
    private final List<BackgroundTask> tasks = new CopyOnWriteArrayList<>();

    /** Starts a task and runs it once. */
    BackgroundTask startTask(String name, Consumer<BackgroundTask> action) {
        BackgroundTask task = new BackgroundTask(name, action);
        tasks.removeIf(BackgroundTask::isClosed);
        tasks.add(task);
        task.signal();
        return task;
    }

    void signalAll() {
        tasks.forEach(BackgroundTask::signal);
    }

    @Override
    public void close() {
        tasks.forEach(BackgroundTask::close);
    }
}
