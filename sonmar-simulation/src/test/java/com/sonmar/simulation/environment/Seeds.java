package com.sonmar.simulation.environment;

import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/**
 * Runs a simulation for many seeds, on up to 8 cores. {@code -Dsimulation.seeds=N} sets their number, and {@code
 * -Dsimulation.first-seed=S} the first one, which repeats a failure exactly.
 */
public final class Seeds {
    private static final int CORE_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 8);

    private Seeds() {}

    /** Stops at the first failure, and throws an error that names its seed. */
    public static <T> List<T> runSeeds(int defaultCountPerCore, LongFunction<T> simulation) {

        long firstSeed = Long.getLong("simulation.first-seed", 0);
        long endSeed = firstSeed + Long.getLong("simulation.seeds", (long) defaultCountPerCore * CORE_COUNT);
        return runSeeds(firstSeed, endSeed, simulation);
    }

    /** Runs a fixed range of seeds, whose end is exclusive. */
    public static <T> List<T> runSeeds(long firstSeed, long endSeed, LongFunction<T> simulation) {
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        Queue<T> outcomes = new ConcurrentLinkedQueue<>();
        NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(CORE_COUNT)) {
            for (int thread = 0; thread < CORE_COUNT; thread++) {
                threads.execute(() -> {
                    for (long seed = nextSeed.getAndIncrement();
                            seed < endSeed && failures.isEmpty();
                            seed = nextSeed.getAndIncrement()) {
                        try {
                            outcomes.add(simulation.apply(seed));
                        } catch (RuntimeException | Error e) {
                            failures.put(seed, e instanceof CompletionException ? e.getCause() : e);
                        }
                    }
                });
            }
        }
        if (!failures.isEmpty()) {
            Throwable failure = failures.firstEntry().getValue();
            throw new AssertionError(
                    "the simulation failed with seed " + failures.firstKey() + ": " + failure.getMessage(), failure);
        }
        return List.copyOf(outcomes);
    }
}
