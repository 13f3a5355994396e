package com.sonmar.tiering;

import com.google.common.primitives.Ints;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The threads that sort and encode rows. Their number and their buffers are sized to the heap. */
public final class WriterPool implements AutoCloseable {
    private static final long HEAP_BYTES_PER_THREAD = 512L << 20;
    private static final long MAX_BUFFER_BYTES = 256L << 20;

    /** The total size of the files that are uploaded after their job has left its thread. */
    private static final long MAX_UPLOAD_BYTES = HeapLimit.WRITER_UPLOADS.getBytes();

    private final ExecutorService executor;
    private final Semaphore uploadBytes = new Semaphore(Ints.saturatedCast(MAX_UPLOAD_BYTES));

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

    /** Returns the size of the cells that one table of a summary, or one writer of cells, may buffer. */
    public long getCellBufferBytes() {
        return Math.min(bufferBytes, HeapLimit.SUMMARY_CELLS.getBytes());
    }

    <R> Future<R> submitJob(Callable<R> job) {
        return executor.submit(job);
    }

    /** Ends a job with {@link DataFileWriter#finishFiles}. Its thread waits for the uploads only if they exceed the memory for that. */
    Future<List<WrittenFile>> finishFilesAsync(DataFileWriter writer) {
        int byteCount = Ints.saturatedCast(writer.startUploads());
        if (!uploadBytes.tryAcquire(byteCount)) {
            return CompletableFuture.completedFuture(writer.finishFiles());
        }
        return CompletableFuture.supplyAsync(writer::finishFiles, Thread::startVirtualThread)
                .whenComplete((_, _) -> uploadBytes.release(byteCount));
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
