package com.sonmar.simulation.environment;

import com.sonmar.common.error.SqlState;
import com.sonmar.simulation.agent.CarrierThread;
import com.sonmar.simulation.agent.ProcessEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A process that runs blocking production code. Its threads run one at a time, in an order that the seed determines. */
public final class ThreadedProcess extends SimulatedProcess implements ProcessEnvironment {
    public static final Instant START_TIME = Instant.parse("2026-01-03T00:00:00Z");
    private static final Duration MAX_DISPATCH_DELAY = Duration.ofNanos(50_000);
    private static final Duration MAX_STALL = Duration.ofMillis(500);
    private static final double PREEMPTION_RATE = 0.1;
    private static final int MIN_PRUNING_COUNT = 256;

    private final Datacenter datacenter;

    private final List<Thread> threads = new ArrayList<>();
    private final List<CompletableFuture<?>> pendingCalls = new ArrayList<>();
    private int pruningCount = MIN_PRUNING_COUNT;
    private Duration clockSkew = Duration.ZERO;
    private double stallRate;

    ThreadedProcess(String name, Datacenter datacenter) {
        super(name, datacenter.scheduler);
        this.datacenter = datacenter;
    }

    /** Runs {@code action} on a new thread of this process. A crash fails the result with SQLSTATE 08006. */
    public <T> CompletableFuture<T> submit(Supplier<T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        pendingCalls.removeIf(CompletableFuture::isDone);
        pendingCalls.add(result);
        if (isCrashed()) {
            failPendingCalls();
        }
        deliver(() -> result.completeAsync(action, Runnable::run));
        return result;
    }

    /** Returns the product's frames of each blocked thread. */
    public Stream<String> describeThreads() {
        return threads.stream()
                .map(thread -> Arrays.stream(thread.getStackTrace())
                        .filter(frame -> frame.getClassName().startsWith("com.sonmar"))
                        .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                        .collect(Collectors.joining(" ")))
                .filter(frames -> !frames.isEmpty())
                .distinct()
                .map(frames -> name + ": " + frames);
    }

    public void setClockSkew(Duration skew) {
        clockSkew = skew;
    }

    /** Sets the probability that a runnable thread waits for up to half a second while the others go on. */
    public void setStallRate(double rate) {
        stallRate = rate;
    }

    @Override
    public void deliver(Runnable callback) {
        if (!isCrashed()) {
            runTask(() -> Thread.startVirtualThread(callback));
        }
    }

    /** Must not be called on a thread of this process. */
    @Override
    public void crash() {
        super.crash();
        threads.stream().filter(Thread::isAlive).forEach(CarrierThread::discardThread);
        threads.clear();
        failPendingCalls();
    }

    @Override
    public Instant getWallTime() {
        return START_TIME.plusNanos(scheduler.getNanos()).plus(clockSkew);
    }

    @Override
    public RandomGenerator getRandom() {
        return scheduler.random;
    }

    @Override
    public void addThread(Thread thread) {
        thread.setUncaughtExceptionHandler((_, failure) -> datacenter.reportFailure(name, failure));
        if (threads.size() >= pruningCount) {
            threads.removeIf(other -> other.getState() == Thread.State.TERMINATED);
            pruningCount = MIN_PRUNING_COUNT + 2 * threads.size();
        }
        threads.add(thread);
    }

    @Override
    public void scheduleContinuation(Runnable continuation) {
        boolean isStalled = stallRate > 0 && scheduler.drawChance(stallRate);
        scheduler.schedule(
                scheduler.drawDelay(isStalled ? MAX_STALL : MAX_DISPATCH_DELAY), () -> runWhenResumed(continuation));
    }

    @Override
    public Runnable scheduleTimeout(Duration delay, Runnable task) {
        AtomicReference<Runnable> pendingTask = new AtomicReference<>(task);
        scheduler.schedule(delay, () -> {
            if (pendingTask.get() != null) {
                runWhenResumed(pendingTask.get());
            }
        });
        return () -> pendingTask.set(null);
    }

    @Override
    public boolean drawPreemption() {
        return scheduler.drawChance(PREEMPTION_RATE);
    }

    @Override
    public Object createZooKeeperClient(int sessionTimeoutMillis, Object watcher) {
        return SimulatedZooKeeperClient.create(new ZooKeeperSession(
                datacenter, this, Duration.ofMillis(sessionTimeoutMillis), (org.apache.zookeeper.Watcher) watcher));
    }

    @Override
    public Object createS3Client() {
        return datacenter.objectStore.createS3Client(this);
    }

    @Override
    public Object createHttpClient() {
        return datacenter.objectStore.createHttpClient(this);
    }

    @Override
    void runTask(Runnable task) {
        datacenter.carrier.runAs(this, task);
    }

    private void failPendingCalls() {
        List.copyOf(pendingCalls)
                .forEach(call -> call.completeExceptionally(
                        SqlState.CONNECTION_FAILURE.toException("process %s has crashed", name)));
    }
}
