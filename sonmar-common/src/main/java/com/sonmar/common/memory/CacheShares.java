package com.sonmar.common.memory;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/** Divides among the caches of a {@link MemoryTree} what its accounts leave. Each gives back in proportion to its size. Thread-safe. */
public final class CacheShares {
    /** Of a cache's maximum, within {@link HeapLimit#CACHE_MINIMUMS}. Refreshes and lookups need their metadata also under pressure. */
    private static final double MINIMUM_FRACTION = 0.125;

    /** Of the heap. A request resizes the caches itself if the accounts have grown by this much. */
    private static final double STEP_FRACTION = 1.0 / 32;

    private final long stepBytes;
    private final double totalMinimumBytes;
    private final LongSupplier availableBytes;

    /** Lock-free, because the simulations of one JVM share it and must not wake each other. */
    private final Queue<Share<?>> shares = new ConcurrentLinkedQueue<>();

    private final Lock resizeLock = new ReentrantLock();
    private volatile long thresholdBytes;

    private static final class Share<C> {
        final WeakReference<C> cache;
        final long maxBytes;
        final ToLongFunction<C> sizeGetter;
        final ObjLongConsumer<C> limitSetter;
        long limitBytes;

        Share(C cache, long maxBytes, ToLongFunction<C> sizeGetter, ObjLongConsumer<C> limitSetter) {
            this.cache = new WeakReference<>(cache);
            this.maxBytes = maxBytes;
            this.sizeGetter = sizeGetter;
            this.limitSetter = limitSetter;
            limitBytes = maxBytes;
        }

        long getSizeInBytes() {
            C target = cache.get();
            return target == null ? 0 : sizeGetter.applyAsLong(target);
        }

        void setLimit(long availableBytes, double minimumFraction) {
            long newLimitBytes = Math.clamp(availableBytes, (long) (minimumFraction * maxBytes), maxBytes);
            C target = cache.get();
            if (target != null && newLimitBytes != limitBytes) {
                limitBytes = newLimitBytes;
                limitSetter.accept(target, newLimitBytes);
            }
        }
    }

    CacheShares(long heapBytes, LongSupplier availableBytes) {
        this.availableBytes = availableBytes;
        stepBytes = (long) (STEP_FRACTION * heapBytes);
        totalMinimumBytes = HeapLimit.CACHE_MINIMUMS.peakFraction * heapBytes;
        thresholdBytes = stepBytes;
    }

    /**
     * Manages the limit of {@code cache}, initially {@code maxBytes}, until it is unreachable. The functions must not capture
     * {@code cache}, wait for a load or release memory of the tree.
     */
    public <C> C registerCache(C cache, long maxBytes, ToLongFunction<C> sizeGetter, ObjLongConsumer<C> limitSetter) {
        shares.removeIf(share -> share.cache.refersTo(null));
        shares.add(new Share<>(cache, maxBytes, sizeGetter, limitSetter));
        return cache;
    }

    public long getSizeInBytes() {
        return shares.stream().mapToLong(Share::getSizeInBytes).sum();
    }

    /** A node calls this periodically, since caches fill, and requests end, without a call. */
    public void resizeCaches() {
        thresholdBytes = 0;
        resizeIfGrown(1);
    }

    void resizeIfGrown(long accountBytes) {
        if (accountBytes <= thresholdBytes || !resizeLock.tryLock()) {
            return;
        }
        try {
            thresholdBytes = accountBytes + stepBytes;
            List<Share<?>> current = new ArrayList<>(shares);
            long[] sizes = current.stream().mapToLong(Share::getSizeInBytes).toArray();
            long totalBytes = 0;
            for (long size : sizes) {
                totalBytes += size;
            }
            long freeBytes = availableBytes.getAsLong() - totalBytes;
            long totalMaxBytes =
                    current.stream().mapToLong(share -> share.maxBytes).sum();
            double minimumFraction = Math.min(MINIMUM_FRACTION, totalMinimumBytes / Math.max(1, totalMaxBytes));
            for (int index = 0; index < sizes.length; index++) {
                double weight = freeBytes >= 0 || totalBytes == 0 ? 1 : (double) sizes[index] / totalBytes;
                current.get(index).setLimit(sizes[index] + (long) (weight * freeBytes), minimumFraction);
            }
        } finally {
            resizeLock.unlock();
        }
    }
}
