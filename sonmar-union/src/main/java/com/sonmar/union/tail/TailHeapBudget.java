package com.sonmar.union.tail;

import com.google.common.collect.MapMaker;
import com.sonmar.common.concurrent.Futures;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that all tails of a process use: their open chunks, and the entries that they are decoding. Thread-safe. */
final class TailHeapBudget {
    private static final long HEAP_BYTES_PER_DECODER = 256 << 20;

    /** Sealing leaves this part of the limit in use, so that the next entries do not start it again. */
    private static final double RETAINED_FRACTION = 0.75;

    private final long maxOpenBytes;
    private final Semaphore decoders = new Semaphore(
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_DECODER, 2, Integer.MAX_VALUE), true);
    private final Set<ShardTail> tails =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    /** An upper bound, since it includes the tails that were dropped after the last {@link #sealLargestChunks}. */
    private final AtomicLong openBytes = new AtomicLong();

    TailHeapBudget(long maxOpenBytes) {
        this.maxOpenBytes = maxOpenBytes;
    }

    /** Waits for a permit, and runs {@code step}, which decodes entries and does not block. */
    void runDecoder(Runnable step) {
        try {
            decoders.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            step.run();
        } finally {
            decoders.release();
        }
    }

    /** Records that {@link ShardTail#getOpenBytes} of {@code tail} has changed by {@code difference}. */
    void recordChange(ShardTail tail, long difference) {
        if (difference != 0) {
            tails.add(tail);
            openBytes.addAndGet(difference);
        }
    }

    /** Seals the largest open chunks if their total exceeds the limit. It waits for no tail's lock. */
    void enforceLimit() {
        if (openBytes.get() > maxOpenBytes) {
            sealLargestChunks();
        }
    }

    private synchronized void sealLargestChunks() {
        if (openBytes.get() <= maxOpenBytes) {
            return;
        }
        record Candidate(ShardTail tail, long sizeInBytes) {}
        long recordedBytes = openBytes.get();
        List<Candidate> candidates = tails.stream()
                .map(tail -> new Candidate(tail, tail.getOpenBytes()))
                .sorted(Comparator.comparingLong(Candidate::sizeInBytes))
                .toList();
        openBytes.addAndGet(
                candidates.stream().mapToLong(Candidate::sizeInBytes).sum() - recordedBytes);
        long retainedBytes = 0;
        for (Candidate candidate : candidates) {
            retainedBytes += candidate.sizeInBytes;
            if (retainedBytes > RETAINED_FRACTION * maxOpenBytes) {
                candidate.tail.requestSeal();
            }
        }
    }
}
