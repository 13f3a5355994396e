package com.sonmar.benchmark.overload;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Clients that each send a request as soon as their last one has ended. */
final class ClosedLoop {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private ClosedLoop() {}

    /** Returns the requests a second that succeeded in {@code interval}. {@code sender} receives each request's index. */
    static double measureRate(int clientCount, MeasuredInterval interval, IntConsumer sender) {
        AtomicInteger nextIndex = new AtomicInteger();
        LongAdder successCount = new LongAdder();
        try (TaskGroup clients = new TaskGroup(clientCount)) {
            IntStream.range(0, clientCount)
                    .forEach(_ -> clients.submit(() -> {
                        while (Micros.readClock() < interval.endMicros()) {
                            try {
                                sender.accept(nextIndex.getAndIncrement());
                                successCount.add(interval.containsTime(Micros.readClock()) ? 1 : 0);
                            } catch (SonmarException _) {
                                Futures.sleep(RETRY_DELAY);
                            }
                        }
                    }));
            clients.awaitCompletion();
        }
        return successCount.sum() / interval.getSeconds();
    }
}
