package com.sonmar.simulation.environment;

import com.sonmar.simulation.agent.CarrierThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The services that the threaded processes of one simulation share. It is created on a {@link CarrierThread}. */
public final class Datacenter implements AutoCloseable {
    public final Scheduler scheduler;
    public final SimulatedNetwork network;
    public final SimulatedZooKeeper zooKeeper;
    public final SimulatedObjectStore objectStore;
    final CarrierThread carrier = (CarrierThread) Thread.currentThread();

    private final List<ThreadedProcess> processes = new ArrayList<>();

    static {
        // Its initializer creates the thread of a shutdown hook, which must not belong to a simulated process.
        org.apache.iceberg.util.ThreadPools.getWorkerPool();
        // Their initializers call InetAddress.getLocalHost, and a simulated process must not resolve host names.
        com.google.common.reflect.Reflection.initialize(
                org.apache.curator.framework.CuratorFrameworkFactory.class, org.apache.zookeeper.ZooKeeper.class);
    }

    public Datacenter(Scheduler scheduler, SimulatedNetwork network) {
        this.scheduler = scheduler;
        this.network = network;
        zooKeeper = new SimulatedZooKeeper(scheduler);
        objectStore = new SimulatedObjectStore(scheduler, network);
    }

    public ThreadedProcess startProcess(String name) {
        processes.add(new ThreadedProcess(name, this));
        return processes.getLast();
    }

    /** Ends the simulation with an exception that a thread did not catch. */
    void reportFailure(String processName, Throwable failure) {
        scheduler.schedule(Duration.ZERO, () -> {
            throw new AssertionError("a thread of " + processName + " ended with " + failure, failure);
        });
    }

    @Override
    public void close() {
        processes.forEach(ThreadedProcess::crash);
    }
}
