package com.sonmar.simulation.system;

import com.google.common.reflect.Reflection;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.node.NodeContext;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.simulation.environment.SimulatedNetwork;
import com.sonmar.simulation.environment.ThreadedProcess;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** A machine that runs one production role other than the log, as {@code Node} would but without sockets. */
final class RoleHost {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    final String name;
    private final Role role;
    private final SystemCluster cluster;
    private final Function<NodeContext, AutoCloseable> startRole;
    private ThreadedProcess process;
    private Duration clockSkew = Duration.ZERO;
    private CompletableFuture<Instance> instance;

    record Instance(ZooKeeperMetadataClient metadata, AutoCloseable service) {}

    RoleHost(String name, Role role, SystemCluster cluster, Function<NodeContext, AutoCloseable> startRole) {
        this.name = name;
        this.role = role;
        this.cluster = cluster;
        this.startRole = startRole;
        start();
    }

    ThreadedProcess getProcess() {
        return process;
    }

    boolean isStarted() {
        return !process.isCrashed() && instance.state() == Future.State.SUCCESS;
    }

    void setClockSkew(Duration skew) {
        clockSkew = skew;
        process.setClockSkew(skew);
    }

    /** Applies {@code action} to the role's service on a thread of its process, or fails with SQLSTATE 08006. */
    <S, T> CompletableFuture<T> submit(Class<S> serviceType, Function<S, T> action) {
        if (!isStarted()) {
            return CompletableFuture.failedFuture(SqlState.CONNECTION_FAILURE.toException("%s is not running", name));
        }
        S service = serviceType.cast(instance.resultNow().service());
        return process.submit(() -> action.apply(service));
    }

    /** Kills the process as soon as the current thread blocks, and starts another after {@code downtime}. */
    void crash(Duration downtime) {
        crashProcess(process, downtime);
    }

    /** Closes the role and its metadata session, which interrupts its threads, and then restarts it. */
    void shutDown(Duration downtime) {
        if (isStarted()) {
            ThreadedProcess stoppedProcess = process;
            Instance stopped = instance.resultNow();
            instance = new CompletableFuture<>();
            stoppedProcess
                    .submit(() -> {
                        try (ZooKeeperMetadataClient _ = stopped.metadata()) {
                            stopped.service().close();
                            return true;
                        } catch (Exception e) {
                            throw new IllegalStateException(e);
                        }
                    })
                    .whenComplete((_, _) -> crashProcess(stoppedProcess, downtime));
        }
    }

    private void crashProcess(ThreadedProcess target, Duration downtime) {
        cluster.scheduler.schedule(Duration.ZERO, () -> {
            if (!target.isCrashed()) {
                target.crash();
                cluster.scheduler.schedule(downtime, this::start);
            }
        });
    }

    private void start() {
        ThreadedProcess newProcess = cluster.datacenter.startProcess(name);
        process = newProcess;
        process.setClockSkew(clockSkew);
        SimulatedNetwork.Endpoint endpoint = cluster.network.connect(process);
        NodeAddress address = new NodeAddress(name, 1);
        Member self =
                new Member(name, role, cluster.scheduler.random.nextLong(1, Long.MAX_VALUE), name, address, address);
        instance = process.submit(() -> {
            ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connect(self, cluster.settings, endpoint);
            AutoCloseable service = startRole.apply(new NodeContext(
                    self,
                    cluster.getDataDirectory(name),
                    cluster.settings,
                    endpoint,
                    endpoint,
                    replaceEpochStore(metadata, cluster.log.epochStore.connect(newProcess)),
                    new SimpleMeterRegistry(),
                    null));
            metadata.registerMember();
            return new Instance(metadata, service);
        });
        instance.whenComplete((_, failure) -> {
            if (failure != null) {
                cluster.rejectInternalError(failure);
                crashProcess(newProcess, RESTART_DELAY);
            }
        });
    }

    /** The log nodes keep their epochs in the simulated register of the log's own simulation. */
    private static MetadataClient replaceEpochStore(MetadataClient metadata, EpochStore epochStore) {
        return Reflection.newProxy(MetadataClient.class, (_, method, arguments) -> {
            try {
                return method.getReturnType() == EpochStore.class ? epochStore : method.invoke(metadata, arguments);
            } catch (java.lang.reflect.InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
