package com.sonmar.incremental.view;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import com.sonmar.incremental.plan.ViewKey;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.time.TimeColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The views of one worker. Panels that differ only in their windows share a key, and each window has its own view. Thread-safe. */
final class ViewRegistry {
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(11);

    /** A bound may move this much further than the clock, as between clients, and still be the same window's. */
    private static final Duration MAX_BOUND_SKEW = Duration.ofSeconds(30);

    private static final int NEAREST_CANDIDATE_COUNT = 16;

    /** The views that were never refreshed compete with the refreshed ones for this part of the budget, and so do the standby copies. */
    private static final double PROTECTED_FRACTION = 0.1;

    private final ConcurrentMap<ViewKey, List<IncrementalView>> viewsByKey = new ConcurrentHashMap<>();

    private final long maxAddedBytes;
    private final AtomicLong addedBytes = new AtomicLong();
    private volatile long lastMaxBytes = Long.MAX_VALUE;

    private record Candidate(
            IncrementalView view, boolean isLocked, IncrementalView.Usage usage, long idleNanos, long sizeInBytes) {}

    /** Once the views have grown by {@code maxAddedBytes}, eviction does not wait for the next call of {@link #evictViews}. */
    ViewRegistry(long maxAddedBytes) {
        this.maxAddedBytes = maxAddedBytes;
    }

    /** Returns the view whose bounds have moved to those of {@code plan} with the clock. */
    Optional<IncrementalView> findView(ViewKey key, ViewPlan plan) {
        return findView(viewsByKey.getOrDefault(key, List.of()), plan);
    }

    IncrementalView getOrCreateView(ViewKey key, IncrementalView.Version version) {
        List<IncrementalView> result = new ArrayList<>();
        viewsByKey.compute(key, (_, existing) -> {
            List<IncrementalView> views = Objects.requireNonNullElse(existing, List.of());
            result.add(findView(views, version.plan())
                    .orElseGet(() -> new IncrementalView(key, version, this::recordGrowth)));
            if (views.containsAll(result)) {
                return views;
            }
            List<IncrementalView> retained = new ArrayList<>(views);

            retained.addAll(result);
            addedBytes.addAndGet(result.getFirst().getSizeInBytes());
            return retained;
        });
        recordGrowth(0);
        return result.getFirst();
    }

    /** Returns the view of another window from which a step to {@code plan} reads the shortest times. */
    Optional<IncrementalView> findNearestView(ViewKey key, ViewPlan plan) {
        return viewsByKey.getOrDefault(key, List.of()).stream()
                .filter(IncrementalView::hasState)
                .collect(Comparators.least(
                        NEAREST_CANDIDATE_COUNT,
                        Comparator.comparingLong((IncrementalView view) ->
                                measureBoundDistance(view.getVersion().plan(), plan))))
                .stream()
                .min(Comparator.comparingLong(view ->
                        WindowShift.between(view.getVersion().plan(), plan).getEdgeLength()));
    }

    List<IncrementalView> listViews() {
        return viewsByKey.values().stream().flatMap(List::stream).toList();
    }

    /**
     * Removes idle views and, beyond {@code maxBytes}, first those that were never refreshed and then the standby copies, as far as
     * each kind exceeds {@link #PROTECTED_FRACTION}. Otherwise the order is by size times idle time, so that a few large views do
     * not displace many small ones. Returns the remaining size.
     */
    long evictViews(long maxBytes) {

        lastMaxBytes = maxBytes;
        addedBytes.set(0);
        long nowNanos = System.nanoTime();
        List<Candidate> candidates = new ArrayList<>();
        listViews()
                .forEach(view -> candidates.add(new Candidate(
                        view,
                        view.isLocked(),
                        view.getUsage(),
                        nowNanos - view.getLastUseNanos(),
                        view.getSizeInBytes())));

        long byteCount = 0;
        for (Candidate candidate : sortByPriority(candidates, (long) (PROTECTED_FRACTION * maxBytes))) {
            // The removal of a locked view would free no memory.
            if (candidate.isLocked
                    || (byteCount + candidate.sizeInBytes <= maxBytes
                            && candidate.idleNanos < IDLE_TIMEOUT.toNanos())) {
                byteCount += candidate.sizeInBytes;
            } else {
                viewsByKey.computeIfPresent(candidate.view.getKey(), (_, views) -> {
                    List<IncrementalView> retained = views.stream()
                            .filter(view -> view != candidate.view)
                            .toList();
                    return retained.isEmpty() ? null : retained;
                });
            }
        }
        return byteCount;
    }

    /** Returns {@code candidates} in the order in which they are kept. */
    private static List<Candidate> sortByPriority(List<Candidate> candidates, long protectedBytes) {
        candidates.sort(Comparator.comparing(Candidate::isLocked)
                .reversed()
                .thenComparingDouble(candidate -> (double) candidate.sizeInBytes * candidate.idleNanos));
        List<Candidate> sorted = new ArrayList<>();
        List<Candidate> unprotected = new ArrayList<>();
        Map<IncrementalView.Usage, Long> bytesByUsage = new EnumMap<>(IncrementalView.Usage.class);
        for (Candidate candidate : candidates) {
            long usageBytes = bytesByUsage.getOrDefault(candidate.usage, 0L) + candidate.sizeInBytes;
            if (candidate.isLocked
                    || candidate.usage == IncrementalView.Usage.REFRESHED
                    || usageBytes <= protectedBytes) {
                bytesByUsage.put(candidate.usage, usageBytes);
                sorted.add(candidate);
            } else {
                unprotected.add(candidate);
            }
        }
        unprotected.sort(Comparator.comparing(candidate -> candidate.usage == IncrementalView.Usage.EXECUTED_ONCE));
        sorted.addAll(unprotected);
        return sorted;
    }

    private void recordGrowth(long byteCount) {
        if (addedBytes.addAndGet(byteCount) > maxAddedBytes) {
            evictViews(lastMaxBytes);
        }
    }

    private static Optional<IncrementalView> findView(List<IncrementalView> views, ViewPlan plan) {
        IncrementalView best = null;
        long bestLength = Long.MAX_VALUE;
        for (IncrementalView view : views) {
            ViewPlan previous = view.getVersion().plan();
            long maxShift = TimeColumn.fromMicros(
                    plan.getTable(),
                    Math.abs(plan.getNowMicros() - previous.getNowMicros())
                            + TimeUnit.MICROSECONDS.convert(MAX_BOUND_SKEW));
            if (measureBoundDistance(previous, plan) <= maxShift) {
                WindowShift shift = WindowShift.between(previous, plan);
                if (shift.getLongestEdge() <= maxShift && shift.getEdgeLength() < bestLength) {
                    best = view;
                    bestLength = shift.getEdgeLength();
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /**
     * Returns how far the past bounds of two windows are apart, or 0 unless each is one range. Unlike a {@link WindowShift} it
     * allocates nothing, since only the memory budget limits the views of one key.
     */
    private static long measureBoundDistance(ViewPlan first, ViewPlan second) {
        long[] firstBounds = first.conditions().times().boundaries();
        long[] secondBounds = second.conditions().times().boundaries();
        long now = TimeColumn.fromMicros(first.getTable(), Math.max(first.getNowMicros(), second.getNowMicros()));
        long distance = 0;
        for (int index = 0; firstBounds.length == 2 && secondBounds.length == 2 && index < 2; index++) {
            long earlier = Math.min(now, Math.min(firstBounds[index], secondBounds[index]));
            long later = Math.min(now, Math.max(firstBounds[index], secondBounds[index]));
            distance = Math.max(distance, LongMath.saturatedSubtract(later, earlier));
        }
        return distance;
    }
}
