package com.sonmar.archive;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Repeats a read that is slower than about 95% of the recent ones, and takes the first reply. A scan waits for the
 * slowest of hundreds of reads, so the object store's tail latency would otherwise be its median. Thread-safe.
 */
final class HedgedRequests {
    private static final double HEDGED_FRACTION = 0.05;
    private static final double ADAPTATION_RATE = 0.2;
    private static final Duration MIN_DELAY = Duration.ofMillis(10);
    private static final Duration MAX_DELAY = Duration.ofSeconds(10);

    /** The transfer time at 100 MB/s, by which a large read may be slower. */
    private static final long NANOS_PER_BYTE = 10;

    private final AtomicLong delayNanos = new AtomicLong(Duration.ofMillis(100).toNanos());

    <T> T runRead(int byteCount, Callable<T> read) {
        CompletionService<T> replies = new ExecutorCompletionService<>(Caches.IO_EXECUTOR);
        List<Future<T>> requests = new ArrayList<>(List.of(replies.submit(read)));
        try {
            Future<T> reply = replies.poll(delayNanos.get() + NANOS_PER_BYTE * byteCount, TimeUnit.NANOSECONDS);
            // The steps up and down cancel out when the intended fraction is hedged, so a slow store gets no more load.
            double factor = 1 + ADAPTATION_RATE * ((reply == null ? 1 : 0) - HEDGED_FRACTION);
            delayNanos.updateAndGet(
                    delay -> Math.clamp((long) (delay * factor), MIN_DELAY.toNanos(), MAX_DELAY.toNanos()));
            if (reply == null) {
                requests.add(replies.submit(read));
                reply = replies.take();
            }
            return Futures.getResult(reply);
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        } finally {
            requests.forEach(request -> request.cancel(true));
        }
    }
}
