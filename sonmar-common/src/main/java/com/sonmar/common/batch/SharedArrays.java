package com.sonmar.common.batch;

import com.sonmar.common.memory.HeapLimit;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Recycling pools that outlive queries, because a refresh reads too few batches to amortize its own. Kernels take their results
 * from the current pool, so a vector that is computed within {@link #runScoped} is invalid afterwards.
 */
public final class SharedArrays {
    /** A scan, the group keys and an aggregate's argument each borrow one. */
    private static final int POOLS_PER_THREAD = 3;

    private static final long HEAP_BYTES_PER_THREAD = 64 << 20;
    private static final int THREAD_COUNT = HeapLimit.scaleCount(
            HEAP_BYTES_PER_THREAD, 1, 4 * Runtime.getRuntime().availableProcessors());
    private static final List<Slot> SLOTS = Stream.generate(
                    () -> new Slot(ArrayPool.createRecycling(), new AtomicBoolean()))
            .limit((long) POOLS_PER_THREAD * THREAD_COUNT)
            .toList();
    private static final ScopedValue<ArrayPool> CURRENT = ScopedValue.newInstance();

    private SharedArrays() {}

    private record Slot(ArrayPool pool, AtomicBoolean isBorrowed) {}

    /** Lends {@code action} a pool: if possible the one that this thread had last, whose arrays are still in its core's cache. */
    public static void borrowPool(Consumer<ArrayPool> action) {
        int firstIndex = (int) (Thread.currentThread().threadId() % THREAD_COUNT) * POOLS_PER_THREAD;
        for (int offset = 0; offset < SLOTS.size(); offset++) {
            Slot slot = SLOTS.get((firstIndex + offset) % SLOTS.size());
            if (!slot.isBorrowed.get() && slot.isBorrowed.compareAndSet(false, true)) {
                try {
                    slot.pool.releaseArrays();
                    action.accept(slot.pool);
                    return;
                } finally {
                    slot.pool.trimScratchArrays();
                    slot.isBorrowed.setRelease(false);
                }
            }
        }
        action.accept(ArrayPool.createAllocating());
    }

    /** Runs {@code action}, which keeps no computed vector, with a borrowed pool as the current one. */
    public static void runScoped(Runnable action) {
        borrowPool(pool -> ScopedValue.where(CURRENT, pool).run(action));
    }

    /** Returns the pool of the innermost {@link #runScoped}. Outside of one, it allocates, and its scratch arrays must not be used. */
    public static ArrayPool getPool() {
        return CURRENT.orElse(ArrayPool.UNPOOLED);
    }
}
