package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The threads that sort and encode rows. Their number and their buffers are sized to the heap. */
public final class WriterPool implements AutoCloseable {
    private static final long HEAP_BYTES_PER_THREAD = 512L << 20;
    private static final long MAX_BUFFER_BYTES = 256L << 20;

    private final ExecutorService executor;

    private final int threadCount;
    private final long bufferBytes;

    public WriterPool(int maxThreadCount) {
        threadCount = HeapLimit.scaleCount(
                HEAP_BYTES_PER_THREAD,
                1,
                Math.min(maxThreadCount, Runtime.getRuntime().availableProcessors()));
        bufferBytes = Math.min(MAX_BUFFER_BYTES, HeapLimit.WRITER_BUFFERS.getBytes() / threadCount);
        executor = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().daemon().name("archive-writer-", 0).factory());
    }

    public int getThreadCount() {
        return threadCount;
    }

    /** Returns the size of the rows that one thread may buffer. */
    public long getBufferBytes() {
        return bufferBytes;
    }

    <R> Future<R> submitJob(Callable<R> job) {
        return executor.submit(job);
    }

    public <R> R runJob(Supplier<R> job) {
        return runJobs(List.of(job), Supplier::get).getFirst();
    }

    /** Applies {@code job} to the inputs in parallel, and returns the results in the same order. */
    public <T, R> List<R> runJobs(List<T> inputs, Function<T, R> job) {
        List<R> results = new ArrayList<>();
        runJobs(inputs, job, results::add);
        return results;
    }

    /** Passes each result to {@code consumer}, in order and on the calling thread. A failure cancels the other jobs. */
    public <T, R> void runJobs(List<T> inputs, Function<T, R> job, Consumer<R> consumer) {
        List<Future<R>> futures = inputs.stream()
                .map(input -> executor.submit(() -> job.apply(input)))
                .toList();
        try {
            futures.forEach(future -> consumer.accept(Futures.getResult(future)));
        } finally {
            futures.forEach(future -> future.cancel(true));
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
