package com.sonmar.logserver.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The simulation's clock, event queue and only source of randomness. */
final class Scheduler {
    private record Event(long nanos, long sequence, Runnable task) {}

    final Random random;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private long nowNanos;
    private long eventCount;

    Scheduler(long seed) {
        // Random's first values are correlated for consecutive seeds.
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    long getNanos() {
        return nowNanos;
    }

    long getEventCount() {
        return eventCount;
    }

    void schedule(Duration delay, Runnable task) {
        events.add(new Event(nowNanos + delay.toNanos(), eventCount++, task));
    }

    Duration drawDelay(Duration maxDelay) {
        return Duration.ofNanos(random.nextLong(maxDelay.toNanos() + 1));
    }

    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long endNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().nanos() > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            Event event = events.remove();
            nowNanos = event.nanos();
            event.task().run();
        }
        return true;
    }

    <T> T getResult(CompletableFuture<T> future) {
        assertThat(runUntil(future::isDone, Duration.ofMinutes(1)))
                .as("the call completes")
                .isTrue();
        return Futures.getResult(future);
    }
}
