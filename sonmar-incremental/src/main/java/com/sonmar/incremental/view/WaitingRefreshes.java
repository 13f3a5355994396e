package com.sonmar.incremental.view;

import com.google.common.annotations.VisibleForTesting;
import com.sonmar.common.concurrent.Futures;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The refreshes that have waited for a view's first state, ordered by their windows. In that order their steps read each row of the
 * edges once; in the order in which their threads resume, each would read a third of them. Thread-safe.
 */
final class WaitingRefreshes {
    private final NavigableSet<Entry> entries = new ConcurrentSkipListSet<>(
            Comparator.comparingLong((Entry entry) -> entry.startTime).thenComparingLong(entry -> entry.sequence));
    private final AtomicLong nextSequence = new AtomicLong();

    /** Until the entry is closed, it delays the steps to later windows. */
    Entry addRefresh(IncrementalView.Version target) {
        Entry entry = new Entry(target, nextSequence.getAndIncrement());
        entries.add(entry);
        return entry;
    }

    @VisibleForTesting
    int countRefreshes() {
        return entries.size();
    }

    boolean containsRefresh(IncrementalView.Version target) {
        return !entries.isEmpty() && entries.stream().anyMatch(entry -> entry.target == target);
    }

    /** Returns once no refresh with an earlier window than {@code target} waits. */
    void awaitEarlierRefreshes(IncrementalView.Version target) {
        while (!entries.isEmpty() && entries.lower(new Entry(target, Long.MIN_VALUE)) instanceof Entry earlier) {
            Futures.getResult(earlier.removal);
        }
    }

    void removeRefresh(IncrementalView.Version target) {
        if (!entries.isEmpty()) {
            entries.stream().filter(entry -> entry.target == target).forEach(Entry::close);
        }
    }

    final class Entry implements AutoCloseable {
        private final IncrementalView.Version target;
        private final long startTime;
        private final long sequence;
        private final CompletableFuture<Boolean> removal = new CompletableFuture<>();

        private Entry(IncrementalView.Version target, long sequence) {
            this.target = target;
            this.sequence = sequence;
            startTime = target.plan().conditions().times().findMinTime();
        }

        @Override
        public void close() {
            entries.remove(this);
            removal.complete(true);
        }
    }
}
