package com.sonmar.simulation.agent;

import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** One simulation's monitors, as locks: the JVM would hand a real monitor over on a thread outside the simulation. */
final class MonitorTable {
    private final Map<Object, Monitor> monitors = new IdentityHashMap<>();

    private static final class Monitor {
        private final ReentrantLock lock = new ReentrantLock();
        private final Condition condition = lock.newCondition();
        private int entryCount;
    }

    void enterMonitor(Object object) {
        // Linking a lambda here would enter the monitor of a ConcurrentHashMap, and so recurse.
        Monitor monitor = monitors.get(object);
        if (monitor == null) {
            monitor = new Monitor();
            monitors.put(object, monitor);
        }
        monitor.entryCount++;
        if (!Thread.currentThread().isVirtual() && !monitor.lock.isHeldByCurrentThread() && monitor.lock.isLocked()) {
            throw new IllegalStateException("an event loop would block on the monitor of " + object.getClass());
        }
        monitor.lock.lock();
    }

    void exitMonitor(Object object) {
        Monitor monitor = getMonitor(object);
        monitor.lock.unlock();
        if (--monitor.entryCount == 0) {
            monitors.remove(object);
        }
    }

    Condition getCondition(Object object) {
        return getMonitor(object).condition;
    }

    private Monitor getMonitor(Object object) {
        return Objects.requireNonNull(monitors.get(object), "the current thread does not hold the monitor");
    }
}
