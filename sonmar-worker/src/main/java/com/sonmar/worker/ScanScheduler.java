package com.sonmar.worker;

import com.sonmar.common.batch.WideValues;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.WideStepPermits;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Shares the cores among scans so that short ones preempt long ones. A scan's first milliseconds run on its own virtual
 * threads. The rest runs on a pool of low-priority threads, which serves the scan that has had the least time so far,
 * and which the operating system preempts for cached queries, appends and the other roles. Overlong steps pause, so that
 * however many there are, they compete with the others as one thread for each core that scans may use. The heap
 * bounds the number of inline steps, and of steps that compute {@link WideValues}.
 */
final class ScanScheduler implements AutoCloseable {
    private static final long INLINE_NANOS = Duration.ofMillis(3).toNanos();
    /** Beyond this, scans take turns, so that a long one is not starved by a stream of medium ones. */
    private static final long MAX_RANKED_NANOS = Duration.ofSeconds(1).toNanos();

    /** A step that runs this long, such as a cross join, stops counting towards the pool's size. */
    private static final Duration OVERLONG_STEP_TIME = Duration.ofMillis(100);

    private static final int MAX_OVERLONG_STEP_COUNT = limitByHeap(1024);
    private static final int MAX_PAUSED_STEP_COUNT = 2048;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A thread's fetched chunks and decoded pages, a few MiB, are outside the query memory budget. */
    private static final long HEAP_BYTES_PER_THREAD = 32 << 20;

    private static final long HIT_PERIOD_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int CORES_PER_THREAD_BESIDE_HITS = 6;
    private static final int MIN_THREAD_COUNT = 3;

    private final Set<RunningStep> runningSteps = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("scan-timer").daemon().factory());
    private final AtomicLong nextSequence = new AtomicLong();
    private final ThreadPoolExecutor pool;

    /**
     * Dashboards wait for the scans of the cache, so their threads have the priority of loads and first executions, which would
     * otherwise starve them in a cold start. They take the place of as many threads of {@link #pool}.
     */
    private final ThreadPoolExecutor cachePool;

    private final int threadCount;
    private final AtomicInteger pausedCount = new AtomicInteger();
    private final Semaphore inlinePermits = new Semaphore(limitByHeap(1024));

    /** The overlong steps that compete for the cores. */
    private volatile long overlongCount;

    private volatile int usableCoreCount;
    private volatile long lastHitNanos = System.nanoTime() - HIT_PERIOD_NANOS;
    private long lastCatchUpNanos = System.nanoTime();

    ScanScheduler(int threadCount) {
        this.threadCount = threadCount;
        usableCoreCount = threadCount;
        pool = createPool("scan-", Thread.MIN_PRIORITY);
        cachePool = createPool("cache-scan-", Thread.MIN_PRIORITY + 1);
        long periodMillis = OVERLONG_STEP_TIME.toMillis() / 2;
        timer.scheduleWithFixedDelay(this::resizePool, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns {@code threadCount}, or fewer if the heap is too small for that many threads' buffers. */
    static int limitByHeap(int threadCount) {
        return HeapLimit.scaleCount(HEAP_BYTES_PER_THREAD, 1, threadCount);
    }

    private void resizePool() {
        long now = System.nanoTime();
        List<RunningStep> overlongSteps = runningSteps.stream()
                .filter(step -> !step.isForCache && now - step.startNanos > OVERLONG_STEP_TIME.toNanos())
                .toList();
        overlongCount = overlongSteps.stream().filter(step -> !step.isWaiting).count();
        usableCoreCount = chooseThreadCount(now);
        if (cachePool.getQueue().isEmpty()) {
            lastCatchUpNanos = now;
        }
        setPoolSize(cachePool, now - lastCatchUpNanos < MAX_BACKLOG_NANOS ? usableCoreCount : threadCount);
        setPoolSize(
                pool,
                Math.max(1, usableCoreCount - cachePool.getActiveCount())
                        + (int) Math.min(
                                overlongSteps.size(),
                                MAX_OVERLONG_STEP_COUNT + Math.min(pausedCount.get(), MAX_PAUSED_STEP_COUNT)));
    }

    private static void setPoolSize(ThreadPoolExecutor resized, int size) {
        if (size > resized.getCorePoolSize()) {
            resized.setMaximumPoolSize(size);
            resized.setCorePoolSize(size);
        } else if (size < resized.getCorePoolSize()) {
            resized.setCorePoolSize(size);
            resized.setMaximumPoolSize(size);
        }
    }

    private ThreadPoolExecutor createPool(String name, int priority) {
        ThreadPoolExecutor created = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new PriorityBlockingQueue<>(),
                Thread.ofPlatform().name(name, 0).daemon().priority(priority).factory());
        created.allowCoreThreadTimeOut(true);
        return created;
    }

    int getUsableCoreCount() {
        return usableCoreCount;
    }

    /** Records that the worker has answered a query from its cache. */
    void recordCacheHit() {
        lastHitNanos = System.nanoTime();
    }

    /**
     * A thread that wakes on a busy core waits for up to a scheduler tick, whatever its priority, and a cached query passes through
     * many threads. Scans therefore leave most cores idle while such queries arrive, unless the cache itself is behind.
     */
    private int chooseThreadCount(long now) {
        return now - lastHitNanos < HIT_PERIOD_NANOS
                ? Math.max(Math.min(MIN_THREAD_COUNT, threadCount), threadCount / CORES_PER_THREAD_BESIDE_HITS)
                : threadCount;
    }

    /** The processor time of one scan. */
    final class Account {
        private final AtomicLong usedNanos = new AtomicLong();
        private final AtomicBoolean isInlineRunning = new AtomicBoolean();

        private final boolean isForCache;

        /** A few more steps than threads keep those busy, and one scan's overlong steps cannot fill the pool. */
        private final Semaphore stepPermits = new Semaphore(threadCount + threadCount / 4 + 1);

        Account(boolean isForCache) {
            this.isForCache = isForCache;
        }

        long getUsedNanos() {
            return usedNanos.get();
        }

        /** Runs a step of a few milliseconds that does not block, and waits for it. */
        void runStep(Runnable step) {
            runStep(step, true);
        }

        /** Runs a step of any length, which never occupies a carrier of virtual threads. */
        void runLongStep(Runnable step) {
            runStep(step, false);
        }

        private void runStep(Runnable step, boolean mayRunInline) {
            if (mayRunInline && usedNanos.get() < INLINE_NANOS && isInlineRunning.compareAndSet(false, true)) {
                try {
                    if (inlinePermits.tryAcquire()) {
                        new RunningStep(isForCache, true).run(step, usedNanos::addAndGet);
                        return;
                    }
                } finally {
                    isInlineRunning.set(false);
                }
            }
            try {
                stepPermits.acquire();
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
            try {
                runInPool(
                        isForCache ? cachePool : pool,
                        new RankedStep(
                                () -> new RunningStep(isForCache, false).run(step, usedNanos::addAndGet),
                                Math.min(usedNanos.get(), MAX_RANKED_NANOS)));
            } finally {
                stepPermits.release();
            }
        }
    }

    private static void runInPool(ThreadPoolExecutor executor, RankedStep task) {
        executor.execute(task);
        try {
            Futures.getResult(task);
        } finally {
            task.cancel(true);
        }
    }

    private final class RunningStep {
        private final boolean isForCache;
        private final WideStepPermits.Ticket wideTicket = WideStepPermits.PROCESS.new Ticket();
        private final long startNanos = System.nanoTime();
        private long sliceStartNanos = startNanos;
        private long sliceStartCpuNanos = readCpuNanos();
        private long waitedNanos;
        private boolean hasInlinePermit;
        private volatile boolean isWaiting;

        /** An inline step takes over one of the {@link #inlinePermits}. */
        RunningStep(boolean isForCache, boolean isInline) {
            this.isForCache = isForCache;
            hasInlinePermit = isInline;
        }

        /** {@code timeListener} receives the step's duration in nanoseconds, without its waits for a permit. */
        void run(Runnable step, LongConsumer timeListener) {
            runningSteps.add(this);
            try {
                WideValues.runWithListener(
                        () -> Cancellation.runWithListener(step, this::pauseAfterSlice), this::admitWideValues);
                timeListener.accept(getActiveNanos());
            } finally {
                runningSteps.remove(this);
                wideTicket.close();
                releaseInlinePermit();
            }
        }

        private long getActiveNanos() {
            return System.nanoTime() - startNanos - waitedNanos;
        }

        private void admitWideValues(boolean hasLargeInputs) {
            if (wideTicket.isAdmitted()) {
                wideTicket.awaitAdmission();
                return;
            }
            if (!hasLargeInputs) {
                releaseInlinePermit();
            }
            // Only an overlong step is replaced in the pool, since each further thread holds an input.
            int pausedStepCount = getActiveNanos() > OVERLONG_STEP_TIME.toNanos() ? 1 : 0;
            long waitStartNanos = System.nanoTime();
            long waitStartCpuNanos = readCpuNanos();
            pausedCount.addAndGet(pausedStepCount);
            isWaiting = true;
            try {
                wideTicket.awaitAdmission();
            } finally {
                isWaiting = false;
                pausedCount.addAndGet(-pausedStepCount);
            }
            long waitNanos = System.nanoTime() - waitStartNanos;
            waitedNanos += waitNanos;
            sliceStartNanos += waitNanos;
            sliceStartCpuNanos += readCpuNanos() - waitStartCpuNanos;
        }

        private void releaseInlinePermit() {
            if (hasInlinePermit) {
                inlinePermits.release();
            }
            hasInlinePermit = false;
        }

        /** It sleeps rather than waits for a permit, because the step may hold a lock that other steps need. */
        private void pauseAfterSlice() {
            long sliceNanos = System.nanoTime() - sliceStartNanos;
            if (sliceNanos <= OVERLONG_STEP_TIME.toNanos()) {
                return;
            }
            // Checks are between batches, where a step holds no computed values.
            wideTicket.close();
            if (isForCache) {
                return;
            }
            long pauseNanos = (readCpuNanos() - sliceStartCpuNanos) * overlongCount / usableCoreCount - sliceNanos;
            if (pauseNanos > 0) {
                pausedCount.incrementAndGet();
                LockSupport.parkNanos(pauseNanos);
                pausedCount.decrementAndGet();
            } else {
                // On a virtual thread, the step would otherwise delay the replies that show the worker to be alive.
                Thread.yield();
            }
            sliceStartNanos = System.nanoTime();
            sliceStartCpuNanos = readCpuNanos();
        }

        /** A virtual thread has no CPU clock. */
        private static long readCpuNanos() {
            return Thread.currentThread().isVirtual() ? System.nanoTime() : THREADS.getCurrentThreadCpuTime();
        }
    }

    private final class RankedStep extends FutureTask<Boolean> implements Comparable<RankedStep> {
        private final long rank;
        private final long sequence = nextSequence.getAndIncrement();

        RankedStep(Runnable step, long rank) {
            super(step, true);
            this.rank = rank;
        }

        @Override
        public int compareTo(RankedStep other) {
            return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(sequence, other.sequence);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        pool.shutdownNow();
        cachePool.shutdownNow();
    }
}
