package com.sonmar.simulation.environment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** The simulation's clock, event queue and only source of randomness. */
public final class Scheduler {
    private record Event(long nanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(sequence, other.sequence);
        }
    }

    public final Random random;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;

    public Scheduler(long seed) {
        this(seed, _ -> {});
    }

    /** Calls {@code drawObserver} with the number of events so far, on the thread that draws each random number. */
    public Scheduler(long seed, LongConsumer drawObserver) {
        // Random's first values are correlated for consecutive seeds.
        random = new Random(new SplittableRandom(seed).nextLong()) {
            private static final long serialVersionUID = 1L;

            @Override
            protected int next(int bits) {
                drawObserver.accept(eventCount);
                return super.next(bits);
            }
        };
    }

    public long getNanos() {
        return nowNanos;
    }

    public long getEventCount() {
        return eventCount;
    }

    public void schedule(Duration delay, Runnable task) {
        events.add(new Event(nowNanos + delay.toNanos(), eventCount++, task));
    }

    public Duration drawDelay(Duration maxDelay) {
        return Duration.ofNanos(random.nextLong(maxDelay.toNanos() + 1));
    }

    public boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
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

    public <T> T getResult(CompletableFuture<T> future) {
        assertThat(runUntil(future::isDone, Duration.ofMinutes(1)))
                .as("the call completes")
                .isTrue();
        return Futures.getResult(future);
    }
}
