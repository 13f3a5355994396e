package com.sonmar.worker;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.dispatch.WorkerProtocol.BlockPage;
import com.sonmar.dispatch.WorkerProtocol.BlockRequest;
import com.sonmar.dispatch.WorkerProtocol.ScanPage;
import com.sonmar.execution.exchange.ShuffleBuffer;
import com.sonmar.rpc.CoarseTimeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The scans of a worker from START to their last page or, if they hold partitions, until they are canceled. */
final class ScanRegistry implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ScanRegistry.class);

    private static final long MAX_PAGE_BYTES = Math.min(8 << 20, HeapLimit.RESULT_PAGE.getBytes());
    private static final int MAX_SPILLED_TRANSFER_COUNT = HeapLimit.scaleCount(128 << 20, 2, 1024);
    private static final Duration ABANDONMENT_TIMEOUT = Duration.ofSeconds(20);

    /** A gateway polls a running scan without a break, so this ends the work for the clients of one that is lost. */
    private static final Duration RUNNING_ABANDONMENT_TIMEOUT = Duration.ofSeconds(5);

    private final ConcurrentMap<Long, Scan> scans = new ConcurrentHashMap<>();

    /**
     * No budget counts the pages that are read from a spill file, so such results are sent a few at a time. A gateway reads all
     * pages without waiting for its client or for another scan, so this cannot deadlock.
     */
    private final Semaphore transferPermits = new Semaphore(MAX_SPILLED_TRANSFER_COUNT, true);

    /** Computes a scan's result. */
    @FunctionalInterface
    interface Work {
        /** {@code spillListener} receives the size of the scan's spill file as it grows. */
        ScanResult runScan(LongConsumer spillListener);
    }

    private final class Scan {
        private final long id;
        private final CompletableFuture<ScanResult> result = new CompletableFuture<>();
        private final Thread thread;
        private volatile long lastPollNanos = System.nanoTime();
        private volatile long spilledBytes;
        private boolean isReleased;
        private boolean isDrained;
        private volatile boolean hasTransferPermit;

        Scan(long id, Work work) {
            this.id = id;
            thread = Thread.ofVirtual().unstarted(() -> run(work));
        }

        private void run(Work work) {
            try {
                ScanResult finished =
                        WorkerFailures.runMovableWork(() -> work.runScan(sizeInBytes -> spilledBytes = sizeInBytes));
                if (spilledBytes > 0 && finished.partitions() == null) {
                    acquireTransferPermit(finished);
                }
                result.complete(finished);
            } catch (RuntimeException | Error e) {
                SonmarException failure = SonmarException.from(e);
                if (failure.getState() == SqlState.INTERNAL_ERROR) {
                    LOGGER.error("A scan failed", e);
                }
                result.completeExceptionally(failure);
            }
        }

        private void acquireTransferPermit(ScanResult finished) {
            try {
                transferPermits.acquire();
                hasTransferPermit = true;
            } catch (InterruptedException e) {
                finished.batches().close();
                throw Futures.toCancellation(e);
            }
        }

        CompletableFuture<ScanPage> poll() {
            lastPollNanos = System.nanoTime();
            return CoarseTimeouts.completeOnTimeout(
                            result.thenApply(Optional::of), Optional.<ScanResult>empty(), WorkerProtocol.POLL_WAIT)
                    .thenApply(finished ->
                            finished.map(this::takePage).orElseGet(() -> new ScanPage(List.of(), spilledBytes)))
                    .whenComplete((page, failure) -> {
                        if (failure != null || (page.receipts() != null && page.retained() == null)) {
                            scans.remove(id, this);
                            releaseResult();
                        }
                    });
        }

        /** Closes the result, now or when the scan ends. */
        void releaseResult() {
            result.thenAccept(finished -> {
                synchronized (this) {
                    isReleased = true;
                    if (hasTransferPermit) {
                        hasTransferPermit = false;
                        transferPermits.release();
                    }
                    finished.batches().close();
                }
            });
        }

        private synchronized ScanPage takePage(ScanResult finished) {
            if (isReleased) {
                throw toMissingScan(id);
            }
            List<Batch> batches = new ArrayList<>();
            for (long size = 0; size < MAX_PAGE_BYTES; ) {
                Batch batch = isDrained ? null : finished.batches().readNext();
                isDrained = batch == null;
                if (isDrained && hasTransferPermit && !batches.isEmpty()) {
                    // The permit is held until the next poll shows that these batches have been sent.
                    break;
                }
                if (batch == null) {
                    return new ScanPage(
                            batches,
                            finished.receipts(),
                            finished.partitions() == null
                                    ? null
                                    : finished.partitions().summary(),
                            finished.cached(),
                            finished.readCounts(),
                            spilledBytes);
                }
                batches.add(batch);
                size += batch.getSizeInBytes();
            }
            return new ScanPage(batches, spilledBytes);
        }
    }

    CompletableFuture<ScanPage> start(long scanId, Work work) {
        Scan scan = new Scan(scanId, work);
        scans.put(scan.id, scan);
        CompletableFuture<ScanPage> page = scan.poll();
        scan.thread.start();
        return page;
    }

    CompletableFuture<ScanPage> poll(long scanId) {
        Scan scan = scans.get(scanId);
        // A page may come from a spill file, which the network thread must not wait for.
        return scan != null
                ? CompletableFuture.supplyAsync(scan::poll, Thread::startVirtualThread)
                        .thenCompose(page -> page)
                : CompletableFuture.failedFuture(toMissingScan(scanId));
    }

    /** Reads on a thread of its own, because a block may come from a spill file. */
    CompletableFuture<BlockPage> readBlocks(BlockRequest request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    ShuffleBuffer buffer = getPartitions(request.scanId());
                    int blockCount = buffer.getBlockCount(request.partition());
                    List<byte[]> blocks = new ArrayList<>();
                    try {
                        for (long size = 0;
                                size <= request.maxBytes() && request.firstBlock() + blocks.size() < blockCount;
                                size += blocks.getLast().length) {
                            blocks.add(buffer.readBlock(request.partition(), request.firstBlock() + blocks.size()));
                        }
                    } catch (SonmarException e) {
                        // The gateway recomputes an output that it finds missing.
                        cancel(request.scanId());
                        throw new SonmarException(
                                SqlState.SYSTEM_ERROR,
                                "cannot read the output of scan " + request.scanId() + ": " + e.getMessage(),
                                e);
                    }
                    return new BlockPage(blocks, request.firstBlock() + blocks.size() == blockCount);
                },
                Thread::startVirtualThread);
    }

    /** Returns whether the scan exists. */
    boolean renew(long scanId) {
        Scan scan = scans.get(scanId);
        if (scan != null) {
            scan.lastPollNanos = System.nanoTime();
        }
        return scan != null;
    }

    private ShuffleBuffer getPartitions(long scanId) {
        Scan scan = scans.get(scanId);
        if (scan == null
                || !(Futures.getResult(scan.result).partitions() instanceof ScanResult.Partitions partitions)) {
            throw toMissingScan(scanId);
        }
        return partitions.buffer();
    }

    private static SonmarException toMissingScan(long scanId) {
        return SqlState.SYSTEM_ERROR.toException("scan %d is not running on this worker", scanId);
    }

    /** Returns whether the scan existed. */
    boolean cancel(long scanId) {
        Scan scan = scans.remove(scanId);
        if (scan != null) {
            scan.thread.interrupt();
            scan.releaseResult();
        }
        return scan != null;
    }

    int getScanCount() {
        return scans.size();
    }

    /** Cancels the scans whose gateway has stopped polling. */
    void cancelAbandonedScans(long nowNanos) {
        scans.values().stream()
                .filter(scan -> nowNanos - scan.lastPollNanos
                        > (scan.result.isDone() ? ABANDONMENT_TIMEOUT : RUNNING_ABANDONMENT_TIMEOUT).toNanos())
                .forEach(scan -> cancel(scan.id));
    }

    @Override
    public void close() {
        scans.keySet().forEach(this::cancel);
    }
}
