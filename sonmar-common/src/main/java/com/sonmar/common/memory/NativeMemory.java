package com.sonmar.common.memory;

import com.google.common.util.concurrent.RateLimiter;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A process's budget of native memory. Each allocation first evicts what others have not read, to keep part of it free. Thread-safe. */
final class NativeMemory {
    private static final long MIN_COLLECTION_BYTES = 128 << 20;

    /** Evicted bytes are free only after a collection, and the rest of the budget serves the allocations until then. */
    private static final double EVICTION_FRACTION = 0.8;

    /** The rest is for what cannot be evicted, if a collection is late. */
    private static final double MAX_EVICTABLE_FRACTION = 0.9;

    private static final double MAX_REQUESTS_PER_SECOND = 0.1;

    private final RateLimiter requestLimiter = RateLimiter.create(MAX_REQUESTS_PER_SECOND);
    private final long budgetBytes;
    private final NativePool pool;
    private final EvictionQueue evictionQueue = new EvictionQueue();
    private final AtomicLong bytesSinceCollection = new AtomicLong();

    NativeMemory(long budgetBytes) {
        this.budgetBytes = budgetBytes;
        pool = new NativePool(budgetBytes);
    }

    long getBudgetBytes() {
        return budgetBytes;
    }

    long getUnevictableBytes() {
        return pool.getUsedBytes() - evictionQueue.getTotalBytes();
    }

    NativePool getPool() {
        return pool;
    }

    /** Returns an uninitialized segment, or null if there is no room. {@code releaseListener} runs once the segment is freed. */
    @Nullable
    MemorySegment tryAllocate(long byteCount, Runnable releaseListener) {
        return tryAllocate(byteCount, budgetBytes, releaseListener);
    }

    /** Returns the evictable bytes that {@code factory} makes of an uninitialized buffer, or null if there is no room. */
    @Nullable
    SpillableBytes tryAllocateEvictable(int byteCount, Function<ByteBuffer, SpillableBytes> factory) {
        EvictionQueue.Entry entry = new EvictionQueue.Entry(byteCount);
        MemorySegment segment = tryAllocate(
                byteCount, (long) (MAX_EVICTABLE_FRACTION * budgetBytes), () -> evictionQueue.removeEntry(entry));
        if (segment == null) {
            return null;
        }
        SpillableBytes bytes = factory.apply(segment.asByteBuffer());
        evictionQueue.addEntry(entry, bytes);
        return bytes;
    }

    /**
     * Counts bytes that will need a collection to be freed, in memory or in a file. They die in the old generation without filling it,
     * so only an explicit (concurrent) collection does that.
     */
    void requestCollectionIfDue(long byteCount) {
        long threshold = Math.max(budgetBytes / 8, MIN_COLLECTION_BYTES);
        if (bytesSinceCollection.addAndGet(byteCount) > threshold && bytesSinceCollection.getAndSet(0) > threshold) {
            startCollection();
        }
    }

    /** Frees the disk space of dead arrays after a spill has failed, when no allocation may ever make a collection due. */
    void requestCollection() {
        if (requestLimiter.tryAcquire()) {
            startCollection();
        }
    }

    private static void startCollection() {
        Thread.ofPlatform().daemon().name("off-heap-collection").start(System::gc);
    }

    private @Nullable MemorySegment tryAllocate(long byteCount, long limitBytes, Runnable releaseListener) {
        long maxUsedBytes = (long) (EVICTION_FRACTION * budgetBytes) - byteCount;
        while (evictionQueue.takeVictim(pool.getUsedBytes() - maxUsedBytes) instanceof SpillableBytes victim) {
            victim.evictBytes();
        }
        MemorySegment segment = pool.tryAllocate(byteCount, limitBytes, releaseListener);
        requestCollectionIfDue(segment == null ? 0 : byteCount);
        return segment;
    }
}
