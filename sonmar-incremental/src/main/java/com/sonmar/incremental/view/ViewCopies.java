package com.sonmar.incremental.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.sonmar.execution.memory.MemoryBudget;
import java.time.Duration;
import java.util.Optional;

/**
 * The copies of views that answer delayed requests. The requests of a backlog are closer to each other than to the view, so each
 * steps from the previous one. Thread-safe.
 */
final class ViewCopies {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

    private final Cache<IncrementalView, IncrementalView> copiesByView;

    ViewCopies(long maxBytes) {
        copiesByView = Caffeine.newBuilder()
                .executor(Runnable::run)
                .weakKeys()
                .expireAfterAccess(IDLE_TIMEOUT)
                .maximumWeight(maxBytes)
                .weigher((IncrementalView _, IncrementalView copy) -> Ints.saturatedCast(copy.getSizeInBytes()))
                .build();
    }

    /** Returns the retained copy of {@code view} if it is nearer to {@code target}, and otherwise a new one, reserved in {@code memory}. */
    Optional<IncrementalView> getOrCreateCopy(
            IncrementalView view, IncrementalView.Version target, MemoryBudget memory) {
        IncrementalView retained = copiesByView.policy().getIfPresentQuietly(view);
        boolean isUsable = retained != null && retained.hasState();
        if (retained != null && isUsable && measureStep(retained, target) < measureStep(view, target)) {
            copiesByView.put(view, retained);
            return Optional.of(retained);
        }
        Optional<IncrementalView> created = view.copyView(memory);
        if (!isUsable) {
            created.ifPresent(copy -> copiesByView.put(view, copy));
        }
        return created;
    }

    /** Removes the idle copies, and returns the size of the others in bytes. */
    long evictCopies() {
        copiesByView.cleanUp();
        return copiesByView.asMap().values().stream()
                .mapToLong(IncrementalView::getSizeInBytes)
                .sum();
    }

    private static long measureStep(IncrementalView view, IncrementalView.Version target) {
        return WindowShift.between(view.getVersion().plan(), target.plan()).getEdgeLength();
    }
}
