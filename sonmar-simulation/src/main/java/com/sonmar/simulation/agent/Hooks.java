package com.sonmar.simulation.agent;

import java.lang.management.RuntimeMXBean;
import java.lang.ref.Cleaner;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What rewritten classes call. {@link ClassRewriter} names each method's call site. */
public final class Hooks {
    private static final int SIMULATED_PROCESSOR_COUNT = 2;
    private static final long POLL_INTERVAL_NANOS = 5_000_000;

    private Hooks() {}

    public static boolean isSimulated() {
        return findProcess() != null;
    }

    public static long getNanos() {
        ProcessEnvironment process = findProcess();
        return process == null ? System.nanoTime() : process.getNanos();
    }

    public static long getMillis() {
        ProcessEnvironment process = findProcess();
        return process == null
                ? System.currentTimeMillis()
                : process.getWallTime().toEpochMilli();
    }

    public static Instant getInstant() {
        return getProcess().getWallTime();
    }

    public static int getProcessorCount(Runtime runtime) {
        return SIMULATED_PROCESSOR_COUNT;
    }

    /** The real uptime would make a seed depend on when its test runs. No simulated process counts as recently started. */
    public static long getUptime(RuntimeMXBean runtime) {
        return findProcess() == null ? runtime.getUptime() : Long.MAX_VALUE;
    }

    public static long drawSeed() {
        return getRandom().nextLong();
    }

    public static void drawBytes(Object generator, byte[] bytes) {
        getRandom().nextBytes(bytes);
    }

    public static Thread createVirtualThread(
            @Nullable Executor scheduler, @Nullable String name, int characteristics, Runnable task) {
        ProcessEnvironment process = getProcess();
        Thread thread = JdkInternals.createThread(
                new CarrierThread.ThreadScheduler(getCarrier(), process), name, characteristics, task);
        process.addThread(thread);
        return thread;
    }

    public static Thread createThread(Object factory, Runnable task) {
        return createVirtualThread(null, null, 0, task);
    }

    public static void runInline(Object executor, Runnable task) {
        task.run();
    }

    public static Future<?> scheduleUnpark(Thread thread, Runnable task, long delay, TimeUnit unit) {
        Runnable cancellation = getProcess().scheduleTimeout(Duration.ofNanos(unit.toNanos(delay)), task);
        return new FutureTask<>(task, true) {
            @Override
            protected void done() {
                cancellation.run();
            }
        };
    }

    public static void scheduleCompletion(CompletableFuture<?> future, long delayNanos, Runnable completion) {
        Runnable cancellation =
                getProcess().scheduleTimeout(Duration.ofNanos(delayNanos), () -> Thread.startVirtualThread(completion));
        future.whenComplete((_, _) -> cancellation.run());
    }

    /** The JVM's cleaner would keep an ended simulation reachable, or shut its executor down from outside. */
    public static Cleaner.Cleanable registerCleanup(Cleaner cleaner, Object owner, Runnable cleanup) {
        return isSimulated() ? cleanup::run : cleaner.register(owner, cleanup);
    }

    /** A virtual thread's hash code is its ID, which depends on the other simulations. */
    public static Set<Thread> createThreadSet() {
        return isSimulated() ? new CopyOnWriteArraySet<>() : ConcurrentHashMap.newKeySet();
    }

    public static Executor createDelayedExecutor(long delay, TimeUnit unit, Executor executor) {
        return task ->
                getProcess().scheduleTimeout(Duration.ofNanos(unit.toNanos(delay)), () -> executor.execute(task));
    }

    /** Replaces a timer with a real thread by the JDK's, which is simulated. */
    public static <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, Duration timeout) {
        return future.completeOnTimeout(value, timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** A weak value disappears when the garbage collector runs, which no seed determines. */
    public static Object keepStrongValues(Object cacheBuilder) {
        return cacheBuilder;
    }

    public static void rejectPinnedPark() {
        throw new IllegalStateException("a simulated thread parked while pinned, as in a static initializer");
    }

    public static Object createZooKeeperClient(
            Object factory, String connectString, int sessionTimeoutMillis, Object watcher) {
        return getProcess().createZooKeeperClient(sessionTimeoutMillis, watcher);
    }

    public static void rejectRealConnection() {
        throw new IllegalStateException("a simulated process created a real ZooKeeper client");
    }

    public static @Nullable Object callReplacement(Object[] arguments) {
        return MethodReplacement.callBody(arguments);
    }

    public static Object createS3Client() {
        return getProcess().createS3Client();
    }

    public static Object createHttpClient() {
        return getProcess().createHttpClient();
    }

    /** Disables a static cache whose read-write lock would park a thread until another simulation releases it. */
    public static @Nullable Object bypassCache() {
        return null;
    }

    /** Omits a reservation so large that the simulations, which share one heap, would wait for each other. */
    public static Object runUnreserved(Object receiver, Supplier<?> work) {
        return work.get();
    }

    public static Object rejectHostLookup(String host) {
        throw new IllegalStateException("a simulated process resolved host " + host + " with a real network client");
    }

    /** Never replaces the method; it runs before it. */
    public static boolean observeYield(Thread thread) {
        if (isSimulated() && JdkInternals.isBlockingOnMonitor(thread)) {
            getCarrier().markBlockedOnMonitor();
        }
        return false;
    }

    /** Spins while another simulation holds a library's static lock, and returns whether it has acquired the lock. */
    public static boolean acquireSharedLock(ReentrantLock lock) {
        if (lock.isFair() || !isSimulated()) {
            return false;
        }
        while (!lock.tryLock()) {
            Thread owner = JdkInternals.getLockOwner(lock);
            if (owner != null
                    && owner.isVirtual()
                    && JdkInternals.getScheduler(owner) instanceof CarrierThread.ThreadScheduler scheduler
                    && scheduler.carrier() == getCarrier()) {
                return false;
            }
            Thread.onSpinWait();
        }
        return true;
    }

    /**
     * Replaces park where the waking thread may belong to another simulation. A wait in a library's static cache takes no
     * simulated time, so that it does not affect the schedule; one in the product's own cache lets other threads run.
     */
    public static void pollOnce(Object blocker) {
        boolean isProductCache = StackWalker.getInstance()
                .walk(frames -> frames.skip(1)
                        .map(StackWalker.StackFrame::getClassName)
                        .filter(name -> !name.startsWith("com.google.common."))
                        .limit(1)
                        .anyMatch(name -> name.startsWith("com.sonmar.")));
        if (isProductCache) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    /** Must link no lambda, because the caller may be in the middle of a change to the JDK's table of method types. */
    public static void spinOnce(Object blocker) {
        Thread.onSpinWait();
    }

    /** A static map yields while another simulation creates its table, which would change this one's schedule. */
    public static void spinInsteadOfYield() {
        Thread.onSpinWait();
    }

    public static void skipUnpark(Thread thread) {}

    public static void lock(ReentrantLock lock) {
        preemptThread();
        lock.lock();
    }

    public static void lockInterruptibly(ReentrantLock lock) throws InterruptedException {
        preemptThread();
        lock.lockInterruptibly();
    }

    public static void preemptAndEnterMonitor(Object object) {
        preemptThread();
        enterMonitor(object);
    }

    public static void enterMonitor(Object object) {
        if (isSimulated()) {
            getCarrier().getMonitors().enterMonitor(object);
        }
    }

    public static void exitMonitor(Object object) {
        if (isSimulated()) {
            getCarrier().getMonitors().exitMonitor(object);
        }
    }

    public static void waitForSignal(Object object) throws InterruptedException {
        waitForTimedSignal(object, 0);
    }

    public static void waitForTimedSignal(Object object, long timeoutMillis) throws InterruptedException {
        if (timeoutMillis == 0) {
            getCarrier().getMonitors().getCondition(object).await();
        } else {
            getCarrier().getMonitors().getCondition(object).await(timeoutMillis, TimeUnit.MILLISECONDS);
        }
    }

    public static void signalAll(Object object) {
        getCarrier().getMonitors().getCondition(object).signalAll();
    }

    private static void preemptThread() {
        ProcessEnvironment process = findProcess();
        if (process != null
                && Thread.currentThread().isVirtual()
                && !isInitializingClass()
                && process.drawPreemption()) {
            Thread.yield();
        }
    }

    private static @Nullable ProcessEnvironment findProcess() {
        return JdkInternals.getCarrierThread() instanceof CarrierThread carrier ? carrier.getProcess() : null;
    }

    private static ProcessEnvironment getProcess() {
        return Objects.requireNonNull(findProcess(), "the current thread is not in a simulated process");
    }

    private static CarrierThread getCarrier() {
        return (CarrierThread) JdkInternals.getCarrierThread();
    }

    /** A static initializer runs in only one simulation of a JVM, so it must not use that one's random numbers. */
    private static RandomGenerator getRandom() {
        return isInitializingClass()
                ? new SplittableRandom(System.nanoTime())
                : getProcess().getRandom();
    }

    private static boolean isInitializingClass() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
    }
}
