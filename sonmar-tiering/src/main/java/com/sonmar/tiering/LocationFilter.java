package com.sonmar.tiering;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.ArrayList;
import java.util.List;

/** An approximate set of object locations. It grows, so its rate of false positives stays low for any number of them. Thread-safe. */
final class LocationFilter {
    /** For each filter. A sweep keeps an unreferenced object with about this chance. */
    private static final double FALSE_POSITIVE_RATE = 1e-7;

    private final List<BloomFilter<CharSequence>> filters = new ArrayList<>();
    private long nextCapacity;
    private long freeCount;

    LocationFilter(long expectedCount) {
        nextCapacity = expectedCount;
    }

    synchronized void addLocation(String location) {
        if (mayContain(location)) {
            return;
        }
        if (freeCount == 0) {
            filters.add(BloomFilter.create(Funnels.unencodedCharsFunnel(), nextCapacity, FALSE_POSITIVE_RATE));
            freeCount = nextCapacity;
            nextCapacity *= 2;
        }
        filters.getLast().put(location);
        freeCount--;
    }

    synchronized boolean mayContain(String location) {
        return filters.stream().anyMatch(filter -> filter.mightContain(location));
    }
}
