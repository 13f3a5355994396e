package com.sonmar.incremental.view;

import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.plan.PreparedPanel;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableKey;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.incremental.view.CheckpointStore.StoredCache;
import com.sonmar.incremental.view.CheckpointStore.StoredView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets views outlive their process: it saves them in a {@link CheckpointStore}, with a description of the rows that they read, and
 * restores them when no worker has them. See journal/saved-views.md.
 */
public final class ViewRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewRecovery.class);

    // A larger state, as a table, counts as large.
    private static final long MAX_RECENT_STATE_BYTES = 64 << 10;
    private static final long MAX_HISTORY_STATE_BYTES = 4 << 20;

    /**
     * Of each large state as a table, and of all when encoded. A refresh without a state waits for its whole window, and holds a
     * connection meanwhile, but each save also competes with the log for a shared disk.
     */
    private static final long MAX_LARGE_STATE_BYTES = 24 << 20;

    /** An older state would make a restart read too much of the log. Views over history are stepped more often, also while idle. */
    private static final Duration MAX_SAVED_STATE_AGE = Duration.ofSeconds(45);

    private static final Duration MAX_RESTORED_STATE_AGE = Duration.ofMinutes(5);

    /** For this long after a restart, the segment stores may read the snapshot of a state. */
    private static final Duration SNAPSHOT_USE_PERIOD = Duration.ofSeconds(30);

    /** The views, their encoding and its envelope exist together. */
    private static final int COPY_COUNT = 4;

    /** This many of the most recently used views never count as abandoned. */
    private static final int MIN_SAVED_VIEW_COUNT = 64;

    private static final int MAX_CONCURRENT_VIEW_COUNT = 2;
    private static final int MAX_CELL_PRELOAD_COUNT = 128;

    private final Views views;
    private final Supplier<List<ResidentRows>> residentRows;
    private final TableSnapshots snapshots;
    private final MemoryPool pool;
    private final CheckpointStore store;
    private final long maxStateAgeMillis;

    /** @param rank the size of a small state, or that of a large one for each row that its steps read */
    private record Candidate(IncrementalView view, boolean isLarge, double rank) {
        static Candidate create(IncrementalView view) {
            long stateBytes = view.getSizeInBytes() - view.getPlanBytes();
            boolean isLarge = stateBytes > (hasHistory(view) ? MAX_HISTORY_STATE_BYTES : MAX_RECENT_STATE_BYTES);
            return new Candidate(
                    view,
                    isLarge,
                    isLarge ? stateBytes / (1 + view.getForecast().estimateCostPerSecond()) : stateBytes);
        }
    }

    /** A snapshot stays readable for {@code cutRetention} after it was the newest. */
    public ViewRecovery(
            Views views,
            Supplier<List<ResidentRows>> residentRows,
            TableSnapshots snapshots,
            MemoryPool pool,
            CheckpointStore store,
            Duration cutRetention) {
        this.views = views;
        this.residentRows = residentRows;
        this.snapshots = snapshots;
        this.pool = pool;
        this.store = store;
        maxStateAgeMillis = Math.min(
                MAX_RESTORED_STATE_AGE.toMillis(),
                cutRetention.minus(SNAPSHOT_USE_PERIOD).toMillis());
    }

    /** Saves the views in use that this worker refreshes, as far as {@link HeapLimit#SAVED_VIEWS} allows: first those with small states, and then the costliest. */
    public void saveViews() {
        List<IncrementalView> refreshed = views.listViews().stream()
                .filter(view -> view.hasState() && view.getUsage() == IncrementalView.Usage.REFRESHED)
                .toList();
        // Idle times end at the last use of other views, since none is refreshed while the gateways are down.
        long nowNanos = System.nanoTime();
        long lastUseNanos = nowNanos
                - refreshed.stream()
                        .mapToLong(view -> nowNanos - view.getLastUseNanos())
                        .sorted()
                        .limit(MIN_SAVED_VIEW_COUNT)
                        .max()
                        .orElse(0);
        List<Candidate> candidates = refreshed.stream()
                .filter(view ->
                        view.getForecast().expectsRefresh(Duration.ofNanos(lastUseNanos - view.getLastUseNanos())))
                .map(Candidate::create)
                .sorted(Comparator.comparing(Candidate::isLarge).thenComparingDouble(Candidate::rank))
                .toList();
        try (MemoryBudget memory = pool.createBudget()) {
            List<StoredView> saved = describeViews(candidates, memory.createReservation());
            store.writeViews(residentRows.get(), saved);
        }
    }

    /** Returns as many of the first {@code candidates} as the limit and the memory allow, and reserves their copies in {@code reservation}. */
    private List<StoredView> describeViews(List<Candidate> candidates, MemoryBudget.Reservation reservation) {
        List<StoredView> described = new ArrayList<>();
        long byteCount = 0;
        long largeByteCount = 0;
        try {
            for (Candidate candidate : candidates) {
                Cancellation.checkInterrupted();
                if (describeView(candidate.view).orElse(null) instanceof StoredView view) {
                    byteCount += view.getSizeInBytes();
                    largeByteCount += candidate.isLarge ? view.getSizeInBytes() : 0;
                    if (byteCount > HeapLimit.SAVED_VIEWS.getBytes() || largeByteCount > MAX_LARGE_STATE_BYTES) {
                        break;
                    }
                    reservation.resize(COPY_COUNT * byteCount);
                    described.add(view);
                }
            }
        } catch (SonmarException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
        }
        return described;
    }

    /** Without its state, a view is of use only if {@link RestoredViews#warmViews} should compute it before its next request. */
    private Optional<StoredView> describeView(IncrementalView view) {
        if (snapshots.findNewestContent(view.getVersion().cut()).isEmpty()) {
            return Optional.empty();
        }
        Duration age = Duration.ofNanos(System.nanoTime() - view.getLastStepNanos());
        long stepMillis = store.getNowMillis() - age.toMillis();
        if (age.compareTo(MAX_SAVED_STATE_AGE) < 0
                && view.getSizeInBytes() - view.getPlanBytes() <= MAX_LARGE_STATE_BYTES) {
            try (MemoryBudget memory = pool.createBudget()) {
                if (view.encodeState(memory).orElse(null)
                        instanceof IncrementalView.EncodedState(IncrementalView.Version encoded, byte[] states)) {
                    return Optional.of(encodeView(encoded, stepMillis, states));
                }
            }
        }
        return hasHistory(view) ? Optional.of(encodeView(view.getVersion(), stepMillis, null)) : Optional.empty();
    }

    private static StoredView encodeView(IncrementalView.Version version, long stepMillis, byte @Nullable [] states) {
        PreparedPanel panel = version.plan().panel();
        return new StoredView(
                panel.getPlacementKey(),
                version.cut(),
                WireCodec.encode(panel.getTemplate(), PanelTemplate.class),
                version.plan().windowTimes(),
                version.plan().nowMicros(),
                stepMillis,
                states);
    }

    private static boolean hasHistory(IncrementalView view) {
        return !view.getVersion().plan().findHistory().isEmpty();
    }

    /** Reads all workers' objects, and keeps the views whose placement keys {@code isOwned} accepts. */
    public SavedViews readViews(IntPredicate isOwned) {
        SavedViews saved = new SavedViews(store.getNowMillis() - maxStateAgeMillis);
        store.readViews(cache -> saved.addCache(cache, isOwned));
        return saved;
    }

    /** The result of {@link #readViews}. */
    public final class SavedViews {
        private final long minStepMillis;
        private final Map<TableKey, TableCut> oldestCuts = new HashMap<>();
        private final Map<TableKey, ResidentRows> newestRows = new HashMap<>();
        private final List<StoredView> ownedViews = new ArrayList<>();

        private SavedViews(long minStepMillis) {
            this.minStepMillis = minStepMillis;
        }

        /** Returns a cut of each table from which every worker's saved states can step forward. */
        public List<TableCut> listOldestCuts() {
            return oldestCuts.values().stream()
                    .filter(cut -> snapshots.findNewest(cut).isPresent())
                    .toList();
        }

        /** Returns the newest description of each table's rows, and one without times, whose load reads the changes at once. */
        public List<ResidentRows> listRows() {
            return newestRows.values().stream()
                    .flatMap(rows -> Stream.of(rows.withTimes(TimeRanges.NONE), rows))
                    .toList();
        }

        /** Adds the views to the worker's. */
        public RestoredViews restoreViews() {
            List<IncrementalView> restored =
                    TaskGroup.mapConcurrently(ownedViews, Runtime.getRuntime().availableProcessors(), this::restoreView)
                            .stream()
                            .flatMap(Optional::stream)
                            .distinct()
                            .toList();
            if (!restored.isEmpty()) {
                LOGGER.info(
                        "Restored {} views, {} of them with their states",
                        restored.size(),
                        restored.stream().filter(IncrementalView::hasState).count());
            }
            return new RestoredViews(
                    restored.stream().filter(ViewRecovery::hasHistory).toList());
        }

        private synchronized SavedViews addCache(StoredCache cache, IntPredicate isOwned) {
            for (ResidentRows rows : cache.rows()) {
                // The windows have left the times of an old description, but still read its columns.
                newestRows.merge(
                        rows.cut().createKey(),
                        cache.writeMillis() > minStepMillis ? rows : rows.withTimes(TimeRanges.NONE),
                        BinaryOperator.maxBy(Comparator.comparingLong(ResidentRows::now)));
            }
            for (StoredView view : cache.views()) {
                if (getUsableStates(view) != null) {
                    oldestCuts.merge(
                            view.cut().createKey(),
                            view.cut(),
                            (left, right) -> (left.catalogVersion() <= right.catalogVersion() ? left : right)
                                    .withPositions(left.positions().min(right.positions())));
                }
                if (isOwned.test(view.placementKey())) {
                    ownedViews.add(view);
                }
            }
            return this;
        }

        private byte @Nullable [] getUsableStates(StoredView view) {
            return view.stepMillis() > minStepMillis ? view.states() : null;
        }

        private Optional<IncrementalView> restoreView(StoredView view) {
            return snapshots
                    .findNewestContent(view.cut())
                    .flatMap(_ -> PreparedPanel.create(WireCodec.decode(view.template(), PanelTemplate.class)))
                    .map(panel -> views.restoreView(
                            new IncrementalView.Version(
                                    panel.bindWindow(view.windowTimes(), view.nowMicros()), view.cut()),
                            getUsableStates(view)));
        }
    }

    /** The restored views over history. The others cost least if their requests step or compute them. */
    public final class RestoredViews {
        private final List<IncrementalView> restored;
        private final long restoreNanos = System.nanoTime();

        private RestoredViews(List<IncrementalView> restored) {
            this.restored = restored;
        }

        /** Reads the summaries of a sample of the views, which caches their files and compiles their scans for new views. */
        public void preloadCells(Supplier<Positions> committedPositions) {
            forEachView(
                    restored.stream().limit(MAX_CELL_PRELOAD_COUNT).toList(),
                    view -> views.preloadCells(view, committedPositions.get()));
        }

        /**
         * Steps the views that no refresh or checkpoint has moved since the restore, before the changes since their states are freed. It then
         * computes the missing states. An early call would step the views of other groups too, and send them checkpoints of old windows.
         */
        public void warmViews(Supplier<Positions> committedPositions) {
            forEachView(
                    restored,
                    view -> view.hasState() && view.getLastStepNanos() - restoreNanos <= 0
                            ? views.stepIdleView(view, committedPositions.get())
                            : CacheResult.of(CacheOutcome.REFRESHED));
            forEachView(
                    restored,
                    view -> view.hasState()
                            ? CacheResult.of(CacheOutcome.REFRESHED)
                            : views.startIdleView(view, committedPositions.get()));
            store.finishRestore();
        }

        private static void forEachView(List<IncrementalView> listed, Function<IncrementalView, CacheResult> work) {
            TaskGroup.mapConcurrently(
                    listed, MAX_CONCURRENT_VIEW_COUNT, view -> CacheResult.catchFailure(() -> work.apply(view)));
        }
    }
}
