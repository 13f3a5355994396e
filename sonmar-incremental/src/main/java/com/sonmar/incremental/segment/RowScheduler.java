package com.sonmar.incremental.segment;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the cache's work on rows, shortest job first. Long jobs have threads of low priority, so that the operating system
 * preempts them for refreshes. Neither shares a thread with scans. See journal/backlog.md for saturated cores. Thread-safe.
 */
public final class RowScheduler implements AutoCloseable {
    /** Writing a row to a segment costs about as much as scanning this many. */
    static final int WRITE_COST = 32;

    /** Handing a job to other threads costs about as much as scanning a tenth of this many rows. */
    private static final long MAX_INLINE_COST = 500_000;

    /** A larger job runs inline only while cores are idle, since nothing preempts it for the cheaper ones behind it. */
    private static final long MAX_UNQUEUED_COST = 40_000;

    /** Work that every refresh waits for must not queue behind their scans, unless other threads can share it. */
    private static final long MAX_INLINE_SHARED_COST = (long) WRITE_COST * SegmentWriter.MAX_ROW_COUNT / 2;

    private static final long MAX_FOREGROUND_COST = 32_000_000;

    /** A thread's vectors and states take up to about this much heap. */
    private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

    /** So many long jobs wait only while many views start, and then no refresh needs the cores that they usually leave free. */
    private static final int MIN_BACKLOG_JOB_COUNT = 24;

    private final int maxThreadCount =
            HeapLimit.scaleCount(HEAP_BYTES_PER_THREAD, 1, Runtime.getRuntime().availableProcessors());
    private final int usualThreadCount = Math.min(maxThreadCount, 8 + maxThreadCount / 8);
    private final Semaphore inlinePermits = new Semaphore(Math.ceilDiv(maxThreadCount, 2));
    private final AtomicInteger shortJobCount = new AtomicInteger();
    private int backgroundJobCount;
    private final ThreadPoolExecutor foreground;
    private final ThreadPoolExecutor background;
    private final AtomicLong nextSequence = new AtomicLong();
    private final Deque<SegmentScanner.Buffers> idleBuffers = new ConcurrentLinkedDeque<>();
    private final ColumnIndexes indexes = new ColumnIndexes(HeapLimit.SEGMENT_INDEXES.getBytes());

    public RowScheduler() {
        foreground = createPool("view-", Thread.NORM_PRIORITY);
        background = createPool("view-start-", Thread.MIN_PRIORITY + 1);
    }

    /**
     * Runs tasks that do not block, and returns their results in order.
     *
     * @param cost of all tasks together, in scanned rows
     */
    <T> List<T> runTasks(long cost, List<Supplier<T>> tasks) {
        if (cost <= MAX_UNQUEUED_COST) {
            return runInline(tasks);
        }
        if (cost <= MAX_INLINE_COST && foreground.getQueue().isEmpty() && inlinePermits.tryAcquire()) {
            try {
                return runInline(tasks);
            } finally {
                inlinePermits.release();
            }
        }
        if (cost > MAX_FOREGROUND_COST) {
            // Threads of low priority still get a third of saturated cores, which would answer many refreshes.
            return runInPool(shortJobCount.get() > 2 * usualThreadCount ? foreground : background, cost, tasks);
        }
        shortJobCount.incrementAndGet();
        try {
            return runInPool(foreground, cost, tasks);
        } finally {
            shortJobCount.decrementAndGet();
        }
    }

    /** Like {@link #runTasks}, for work that every refresh of a table waits for. */
    <T> List<T> runFirst(long cost, List<Supplier<T>> tasks) {
        return cost <= MAX_INLINE_SHARED_COST ? runInline(tasks) : runInPool(foreground, 0, tasks);
    }

    /** Runs {@code scan}, which does not block, with the arrays of an earlier one. */
    void borrowBuffers(Consumer<SegmentScanner.Buffers> scan) {
        SegmentScanner.Buffers buffers =
                Objects.requireNonNullElseGet(idleBuffers.pollFirst(), SegmentScanner.Buffers::create);
        scan.accept(buffers);
        idleBuffers.addFirst(buffers);
    }

    ColumnIndexes getIndexes() {
        return indexes;
    }

    private static <T> List<T> runInline(List<Supplier<T>> tasks) {
        return tasks.stream().map(Supplier::get).toList();
    }

    /** Like {@link #runTasks}, for loads and upkeep, which come before the long jobs of single views. */
    public <T> List<T> runInBackground(List<Supplier<T>> tasks) {
        return runInPool(background, 0, tasks);
    }

    public <T> T runInBackground(Supplier<T> task) {
        return runInBackground(List.of(task)).getFirst();
    }

    @Override
    public void close() {
        for (ThreadPoolExecutor pool : List.of(foreground, background)) {
            pool.shutdownNow().forEach(task -> ((Future<?>) task).cancel(false));
        }
    }

    private <T> List<T> runInPool(ThreadPoolExecutor pool, long rank, List<Supplier<T>> tasks) {
        List<RankedTask<T>> futures = tasks.stream()
                .map(task -> new RankedTask<>(task, rank, nextSequence.getAndIncrement()))
                .toList();
        countJob(pool, 1);
        try {
            futures.forEach(pool::execute);
            return futures.stream().map(Futures::getResult).toList();
        } catch (CancellationException | RejectedExecutionException e) {
            throw new SonmarException(SqlState.ADMIN_SHUTDOWN, "the worker is shutting down", e);
        } finally {
            futures.forEach(future -> future.cancel(true));
            countJob(pool, -1);
        }
    }

    private void countJob(ThreadPoolExecutor pool, int difference) {
        if (pool == background) {
            synchronized (background) {
                backgroundJobCount += difference;
                if (backgroundJobCount == MIN_BACKLOG_JOB_COUNT && pool.getCorePoolSize() < maxThreadCount) {
                    pool.setMaximumPoolSize(maxThreadCount);
                    pool.setCorePoolSize(maxThreadCount);
                } else if (backgroundJobCount == 0 && pool.getCorePoolSize() > usualThreadCount) {
                    pool.setCorePoolSize(usualThreadCount);
                    pool.setMaximumPoolSize(usualThreadCount);
                }
            }
        }
    }

    private ThreadPoolExecutor createPool(String name, int priority) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                usualThreadCount,
                usualThreadCount,
                1,
                TimeUnit.MINUTES,
                new PriorityBlockingQueue<>(),
                Thread.ofPlatform().name(name, 0).daemon().priority(priority).factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static final class RankedTask<T> extends FutureTask<T> implements Comparable<RankedTask<?>> {
        private final long rank;
        private final long sequence;

        RankedTask(Supplier<T> task, long rank, long sequence) {
            super(task::get);
            this.rank = rank;
            this.sequence = sequence;
        }

        @Override
        public int compareTo(RankedTask<?> other) {
            return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(sequence, other.sequence);
        }
    }
}
