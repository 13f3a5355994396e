package com.sonmar.common.memory;

import static com.sonmar.common.memory.AnonymousMemory.HUGE_PAGE_BYTES;

import com.google.common.collect.Range;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Allocates segments from one reserved range of huge pages, so that its capacity also bounds the fragmentation. With {@code malloc},
 * the free space of each arena is resident beyond any budget. See journal/resident-memory.md. Thread-safe.
 */
final class NativePool {
    /** A free page stays resident for one to two of these intervals, because a page fault costs far more than its reuse. */
    private static final long DISCARD_INTERVAL_SECONDS = 45;

    /** Each segment's cleanup references the pool, and so keeps this mapped. */
    private final MemorySegment pages;

    private final FreeRanges freeRanges = new FreeRanges();
    private final BitSet residentPages = new BitSet();

    /** The pages in which a segment was freed since the last {@link #discardIdlePages}. */
    private final BitSet recentPages = new BitSet();

    private boolean isDiscardScheduled;
    private long usedBytes;

    NativePool(long capacityBytes) {
        pages = AnonymousMemory.reservePages(Math.ceilDiv(capacityBytes, HUGE_PAGE_BYTES));
        if (capacityBytes > 0) {
            freeRanges.addRange(FreeRanges.toAlignedRange(pages.address(), capacityBytes));
        }
    }

    /** Returns an uninitialized segment, or null if no free range fits or the used bytes would exceed {@code limitBytes}. {@code releaseListener} runs once it is freed. */
    synchronized @Nullable MemorySegment tryAllocate(long byteCount, long limitBytes, Runnable releaseListener) {
        Range<Long> range = usedBytes + byteCount <= limitBytes ? freeRanges.takeBestFit(byteCount) : null;
        if (range == null) {
            return null;
        }
        usedBytes += FreeRanges.getSize(range);
        setOverlappingPages(residentPages, range);
        return FreeRanges.createSegment(range, byteCount, freed -> {
            releaseRange(freed);
            releaseListener.run();
        });
    }

    /** Includes unreachable segments that await collection. */
    synchronized long getUsedBytes() {
        return usedBytes;
    }

    synchronized long getResidentBytes() {
        return residentPages.cardinality() * HUGE_PAGE_BYTES;
    }

    /** Returns the pages that have been free since the previous call to the operating system. */
    synchronized void discardIdlePages() {
        BitSet idlePages = new BitSet();
        for (Range<Long> range : freeRanges.getRanges()) {
            int startPage = toPageIndex(range.lowerEndpoint() + HUGE_PAGE_BYTES - 1);
            idlePages.set(startPage, Math.max(startPage, toPageIndex(range.upperEndpoint())));
        }
        idlePages.and(residentPages);
        idlePages.andNot(recentPages);
        idlePages.stream()
                .forEach(page -> AnonymousMemory.discardPages(pages.asSlice(page * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES)));
        residentPages.andNot(idlePages);
        isDiscardScheduled = false;
        if (!recentPages.isEmpty()) {
            recentPages.clear();
            scheduleDiscard();
        }
    }

    private synchronized void releaseRange(Range<Long> range) {
        usedBytes -= FreeRanges.getSize(range);
        freeRanges.addRange(range);
        setOverlappingPages(recentPages, range);
        scheduleDiscard();
    }

    private void scheduleDiscard() {
        if (!isDiscardScheduled) {
            isDiscardScheduled = true;
            CompletableFuture.delayedExecutor(DISCARD_INTERVAL_SECONDS, TimeUnit.SECONDS, Thread::startVirtualThread)
                    .execute(this::discardIdlePages);
        }
    }

    private void setOverlappingPages(BitSet target, Range<Long> range) {
        target.set(toPageIndex(range.lowerEndpoint()), toPageIndex(range.upperEndpoint() - 1) + 1);
    }

    private int toPageIndex(long address) {
        return Math.toIntExact((address - pages.address()) / HUGE_PAGE_BYTES);
    }
}
