package com.sonmar.metadata.zookeeper;

import com.sonmar.metadata.Subscription;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an action on a virtual thread after each signal, and again after a failure. Signals that arrive during a run
 * cause one more run. As a ZooKeeper watcher, it takes each event as a signal.
 */
final class BackgroundTask implements Watcher, Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTask.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Semaphore signals = new Semaphore(0);
    private final Thread thread;
    private volatile boolean closed;

    /** The action receives this task, to set it as a watcher. */
    BackgroundTask(String name, Consumer<BackgroundTask> action) {
        thread = Thread.ofVirtual().name(name).start(() -> runLoop(name, action));
    }

    void signal() {
        signals.release();
    }

    @Override
    public void process(WatchedEvent event) {
        if (event.getType() != Event.EventType.None) {
            signal();
        }
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void runLoop(String name, Consumer<BackgroundTask> action) {
        try {
            while (!closed) {
                signals.acquire();
                signals.drainPermits();
                try {
                    action.accept(this);
                } catch (RuntimeException | Error e) {
                    if (closed) {
                        return;
                    }
                    LOG.warn("Task {} failed and will run again: {}", name, e.toString());
                    Thread.sleep(RETRY_DELAY);
                    signal();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
