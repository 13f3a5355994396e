package com.sonmar.simulation.agent;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The private members of JDK 25 that the agent uses. */
final class JdkInternals {
    private static final MethodHandle GET_CARRIER_THREAD;
    private static final MethodHandle CREATE_THREAD;
    private static final MethodHandle GET_SCHEDULER;
    private static final MethodHandle GET_STATE;
    private static final MethodHandle TERMINATE_THREAD;
    private static final MethodHandle GET_LOCK_OWNER;

    private static final MethodHandle GET_CONTAINER;
    private static final MethodHandle GET_EXECUTOR_THREADS;
    private static final int BLOCKING_STATE;

    static {
        try {
            Class<?> type = Class.forName("java.lang.VirtualThread");
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            GET_CARRIER_THREAD =
                    lookup.findStatic(Thread.class, "currentCarrierThread", MethodType.methodType(Thread.class));
            CREATE_THREAD = lookup.findConstructor(
                    type, MethodType.methodType(void.class, Executor.class, String.class, int.class, Runnable.class));
            GET_SCHEDULER = lookup.findGetter(type, "scheduler", Executor.class);
            GET_STATE = lookup.findGetter(type, "state", int.class);
            TERMINATE_THREAD = lookup.findVirtual(type, "afterDone", MethodType.methodType(void.class));
            BLOCKING_STATE = (int)
                    lookup.findStaticVarHandle(type, "BLOCKING", int.class).get();
            GET_CONTAINER = lookup.unreflect(Thread.class.getDeclaredMethod("threadContainer"));
            Class<?> executorType = Class.forName("java.util.concurrent.ThreadPerTaskExecutor");
            GET_EXECUTOR_THREADS = MethodHandles.privateLookupIn(executorType, MethodHandles.lookup())
                    .findGetter(executorType, "threads", Set.class);
            GET_LOCK_OWNER = MethodHandles.privateLookupIn(ReentrantLock.class, MethodHandles.lookup())
                    .findVirtual(ReentrantLock.class, "getOwner", MethodType.methodType(Thread.class));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the simulation agent does not support JDK " + Runtime.version(), e);
        }
    }

    private JdkInternals() {}

    static Thread getCarrierThread() {
        try {
            return (Thread) GET_CARRIER_THREAD.invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static Thread createThread(Executor scheduler, @Nullable String name, int characteristics, Runnable task) {
        try {
            return (Thread) CREATE_THREAD.invoke(scheduler, name, characteristics, task);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static Executor getScheduler(Thread virtualThread) {
        try {
            return (Executor) GET_SCHEDULER.invoke(virtualThread);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean isBlockingOnMonitor(Thread virtualThread) {
        try {
            return (int) GET_STATE.invoke(virtualThread) == BLOCKING_STATE;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** Also removes the thread from its executor, which may be static and would keep the simulation reachable. */
    static void terminateThread(Thread virtualThread) {
        try {
            TERMINATE_THREAD.invoke(virtualThread);
            Object container = GET_CONTAINER.invoke(virtualThread);
            if (GET_EXECUTOR_THREADS.type().parameterType(0).isInstance(container)) {
                ((Set<?>) GET_EXECUTOR_THREADS.invoke(container)).remove(virtualThread);
            }
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static @Nullable Thread getLockOwner(ReentrantLock lock) {
        try {
            return (Thread) GET_LOCK_OWNER.invokeExact(lock);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
