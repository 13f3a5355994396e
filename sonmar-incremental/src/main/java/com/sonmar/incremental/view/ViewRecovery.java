package com.sonmar.incremental.view;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableKey;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.view.CheckpointStore.StoredView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets views outlive their process: it saves them in a {@link CheckpointStore}, and restores them when no worker has them. */
public final class ViewRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewRecovery.class);

    /** A larger state of a recent window costs more to save every time than to compute once. */
    private static final long MAX_RECENT_STATE_BYTES = 64 << 10;

    private static final long MAX_HISTORY_STATE_BYTES = 4 << 20;

    /** An older state would make a restart read too much of the log. Views over history are stepped more often, also while idle. */
    private static final Duration MAX_SAVED_STATE_AGE = Duration.ofSeconds(45);

    private static final Duration MAX_RESTORED_STATE_AGE = Duration.ofMinutes(5);

    /** For this long after a restart, the segment stores may read the snapshot of a state. */
    private static final Duration SNAPSHOT_USE_PERIOD = Duration.ofSeconds(30);

    /** The views, their encoding and its envelope exist together. */
    private static final int COPY_COUNT = 4;

    private static final int MAX_CONCURRENT_VIEW_COUNT = 2;
    private static final int MAX_CELL_PRELOAD_COUNT = 128;

    private final Views views;
    private final TableSnapshots snapshots;
    private final MemoryPool pool;
    private final CheckpointStore store;
    private final long maxStateAgeMillis;

    /** A snapshot stays readable for {@code cutRetention} after it was the newest. */
    public ViewRecovery(
            Views views, TableSnapshots snapshots, MemoryPool pool, CheckpointStore store, Duration cutRetention) {
        this.views = views;
        this.snapshots = snapshots;
        this.pool = pool;
        this.store = store;
        maxStateAgeMillis = Math.min(
                MAX_RESTORED_STATE_AGE.toMillis(),
                cutRetention.minus(SNAPSHOT_USE_PERIOD).toMillis());
    }

    /** Saves the views that this worker refreshes, as far as {@link HeapLimit#SAVED_VIEWS} allows: first those over history, and small ones. */
    public void saveViews() {
        record Candidate(IncrementalView view, boolean isRecent, long sizeInBytes) {}
        List<Candidate> candidates = views.listViews().stream()
                .filter(view -> view.hasState() && view.getUsage() == IncrementalView.Usage.REFRESHED)
                .map(view -> new Candidate(
                        view, view.getVersion().plan().findHistory().isEmpty(), view.getSizeInBytes()))
                .sorted(Comparator.comparing(Candidate::isRecent).thenComparingLong(Candidate::sizeInBytes))
                .toList();
        try (MemoryBudget memory = pool.createBudget()) {
            MemoryBudget.Reservation reservation = memory.createReservation();
            List<StoredView> saved = new ArrayList<>();
            long byteCount = 0;
            for (Candidate candidate : candidates) {
                Cancellation.checkInterrupted();
                if (snapshots
                        .findNewestContent(candidate.view.getVersion().cut())
                        .isPresent()) {
                    StoredView view = describeView(
                            candidate.view, candidate.isRecent ? MAX_RECENT_STATE_BYTES : MAX_HISTORY_STATE_BYTES);
                    byteCount += candidate.view.getPlanBytes() + (view.states() == null ? 0 : view.states().length);
                    if (byteCount > HeapLimit.SAVED_VIEWS.getBytes()) {
                        break;
                    }
                    reservation.resize(COPY_COUNT * byteCount);
                    saved.add(view);
                }
            }
            store.writeViews(saved);
        }
    }

    private StoredView describeView(IncrementalView view, long maxStateBytes) {
        Duration age = Duration.ofNanos(System.nanoTime() - view.getLastStepNanos());
        long stepMillis = store.getNowMillis() - age.toMillis();
        if (age.compareTo(MAX_SAVED_STATE_AGE) < 0 && view.getSizeInBytes() - view.getPlanBytes() <= maxStateBytes) {
            try (MemoryBudget memory = pool.createBudget()) {
                if (view.encodeState(memory).orElse(null)
                        instanceof IncrementalView.EncodedState(IncrementalView.Version encoded, byte[] states)) {
                    return new StoredView(encoded.cut(), encoded.plan().getFragment(), stepMillis, states);
                }
            }
        }
        IncrementalView.Version version = view.getVersion();
        return new StoredView(version.cut(), version.plan().getFragment(), stepMillis, null);
    }

    /**
     * Restores the saved views whose placement keys {@code isOwned} accepts.
     *
     * @param cutListener receives a cut of each table from which every worker's saved states can step forward
     */
    public RestoredViews restoreViews(IntPredicate isOwned, Consumer<TableCut> cutListener) {
        Map<TableKey, TableCut> oldestCuts = new ConcurrentHashMap<>();
        List<IncrementalView> restored = store
                .readViews(stored -> stored.stream()
                        .filter(view -> snapshots.findNewestContent(view.cut()).isPresent())
                        .flatMap(view -> restoreView(view, isOwned, oldestCuts).stream())
                        .toList())
                .stream()
                .flatMap(List::stream)
                .distinct()
                .toList();
        oldestCuts.values().stream()
                .filter(cut -> snapshots.findNewest(cut).isPresent())
                .forEach(cutListener);
        if (!restored.isEmpty()) {
            LOGGER.info(
                    "Restored {} views, {} of them with their states",
                    restored.size(),
                    restored.stream().filter(IncrementalView::hasState).count());
        }
        return new RestoredViews(restored);
    }

    private Optional<IncrementalView> restoreView(
            StoredView view, IntPredicate isOwned, Map<TableKey, TableCut> oldestCuts) {
        byte[] states = store.getNowMillis() - view.stepMillis() < maxStateAgeMillis ? view.states() : null;
        if (states != null) {
            oldestCuts.merge(
                    view.cut().createKey(),
                    view.cut(),
                    (left, right) -> (left.catalogVersion() <= right.catalogVersion() ? left : right)
                            .withPositions(left.positions().min(right.positions())));
        }
        return ViewPlan.create(view.fragment())
                .filter(plan -> isOwned.test(plan.panel().getPlacementKey()))
                .map(plan -> views.restoreView(new IncrementalView.Version(plan, view.cut()), states));
    }

    /** The result of {@link #restoreViews}. */
    public final class RestoredViews {
        private final List<IncrementalView> restored;

        private RestoredViews(List<IncrementalView> restored) {
            this.restored = restored;
        }

        /** Starts to load the rows of the next steps. Each set of columns comes first, so that the log is read only once. */
        public void preloadRows() {
            Set<List<?>> columnSets = new HashSet<>();
            Map<Boolean, List<IncrementalView>> viewsByIsFirst = restored.stream()
                    .filter(IncrementalView::hasState)
                    .collect(Collectors.partitioningBy(view -> columnSets.add(List.of(
                            view.getKey().table().tableId(),
                            view.getVersion().plan().getFragment().columns()))));
            List.of(true, false)
                    .forEach(isFirst ->
                            forEachView(viewsByIsFirst.getOrDefault(isFirst, List.of()), views::preloadRows));
        }

        /** Reads the summaries of a sample of the views, which caches their files and compiles their scans for new views. */
        public void preloadCells(Supplier<Positions> committedPositions) {
            forEachView(
                    restored.stream()
                            .filter(view ->
                                    !view.getVersion().plan().findHistory().isEmpty())
                            .limit(MAX_CELL_PRELOAD_COUNT)
                            .toList(),
                    view -> views.preloadCells(view, committedPositions.get()));
        }

        /** Steps the views over history before the changes since their states are freed, and then computes the missing states. */
        public void warmViews(Supplier<Positions> committedPositions) {
            forEachView(
                    restored,
                    view -> view.hasState()
                                    && !view.getVersion().plan().findHistory().isEmpty()
                            ? views.stepIdleView(view, committedPositions.get())
                            : CacheResult.of(CacheOutcome.REFRESHED));
            forEachView(
                    restored,
                    view -> view.hasState()
                            ? CacheResult.of(CacheOutcome.REFRESHED)
                            : views.startIdleView(view, committedPositions.get()));
        }

        private static void forEachView(List<IncrementalView> listed, Function<IncrementalView, CacheResult> work) {
            TaskGroup.mapConcurrently(
                    listed, MAX_CONCURRENT_VIEW_COUNT, view -> CacheResult.catchFailure(() -> work.apply(view)));
        }
    }
}
