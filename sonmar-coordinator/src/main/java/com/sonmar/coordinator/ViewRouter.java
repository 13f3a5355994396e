package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.dispatch.CacheClient;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.mirror.ViewMirrors;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.plan.ViewKey;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.keyed.KeyRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers a gateway's aggregating fragments from views. It scans for the first state of one whose rows no worker can hold. Thread-safe. */
final class ViewRouter {
    /** A larger state stays on the workers that scanned it. */
    private static final long MAX_SEED_BYTES = 32 << 20;

    /** A key has the expressions of its view. An evicted one costs another scan. */
    private static final int MAX_SEED_KEY_COUNT = HeapLimit.scaleCount(1 << 20, 64, 10_000);

    private final CacheClient cache;
    private final ViewMirrors mirrors = new ViewMirrors(HeapLimit.VIEW_MIRRORS.getBytes());
    private final PanelIds panelIds = new PanelIds();
    private final LatestRows latestRows = new LatestRows();
    private final FallbackScans fallbackScans = new FallbackScans();
    private final Cache<ViewKey, SingleFlight> seedScans = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_SEED_KEY_COUNT)
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();
    private final Cache<ViewKey, Boolean> oversizedSeeds = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_SEED_KEY_COUNT)
            .expireAfterWrite(Duration.ofHours(1))
            .build();

    ViewRouter(CacheClient cache) {
        this.cache = cache;
    }

    static boolean isKeyLookup(Fragment fragment) {
        return KeyRanges.listPoints(fragment.table(), fragment.table().primaryKey(), fragment.bounds()) != null;
    }

    LatestRows getLatestRows() {
        return latestRows;
    }

    FallbackScans getFallbackScans() {
        return fallbackScans;
    }

    ViewMirrors getMirrors() {
        return mirrors;
    }

    /** Returns a hash that all refreshes of the view of {@code fragment} share, if it can have one. */
    Optional<Integer> findPlacementKey(Fragment fragment) {
        return panelIds.findPlacementKey(PanelTemplate.splitFragment(fragment).template());
    }

    CacheResult readSmallTable(TableCut cut, Fragment fragment, MemoryBudget budget) {
        return cache.refreshView(
                createRequest(cut, fragment, null), (int) fragment.table().id(), budget);
    }

    /**
     * {@code scanner} runs an ordinary scan at the cut, and {@code newPanelListener} runs before the first request for a panel.
     * {@code cursors} are those of {@link CacheRequest.PanelRefresh}.
     */
    CacheResult refreshView(
            TableCut cut,
            Fragment fragment,
            @Nullable List<ChangeCursor> cursors,
            boolean hedgesEarly,
            MemoryBudget budget,
            Runnable newPanelListener,
            BiFunction<Fragment, Partitioning, ShuffleResult> scanner) {
        if (isKeyLookup(fragment)) {
            return CacheResult.of(CacheOutcome.KEY_LOOKUP);
        }
        PanelTemplate.Split split = PanelTemplate.splitFragment(fragment);
        if (!(panelIds.findId(split.template()).orElse(null) instanceof PanelIds.PanelId id)) {
            return CacheResult.of(CacheOutcome.DEPENDS_ON_STATEMENT);
        }
        if (id.isNew()) {
            newPanelListener.run();
        }
        int placementKey = id.placementKey();
        CacheRequest.PanelRefresh request = new CacheRequest.PanelRefresh(
                cut,
                id.digest(),
                split.template(),
                split.times(),
                fragment.context().nowMicros(),
                cursors,
                CacheRequest.Effort.LOAD_ROWS);
        CacheResult result = RefreshStage.VIEW_CALL.recordCall(() -> cache.refreshView(
                id.isNew() ? request : request.withoutTemplate(),
                request,
                placementKey,
                hedgesEarly && cursors == null,
                budget));
        if (result.getOutcome() != CacheOutcome.TOO_MANY_ROWS) {
            return result;
        }
        ViewPlan plan = ViewPlan.create(fragment).orElseThrow();
        ViewKey key = plan.createKey();
        if (oversizedSeeds.getIfPresent(key) != null) {
            return CacheResult.of(CacheOutcome.STATE_TOO_LARGE);
        }
        Supplier<CacheResult> seeder = () -> {
            Optional<List<Batch>> seed = scanSeed(plan, budget, scanner);
            if (seed.isEmpty()) {
                oversizedSeeds.put(key, true);
                return CacheResult.of(CacheOutcome.STATE_TOO_LARGE);
            }
            // The rows and their encoding in the request.
            budget.reserveTransientBytes(
                    2 * seed.get().stream().mapToLong(Batch::getSizeInBytes).sum());
            CacheResult states = cache.refreshView(createRequest(cut, fragment, seed.get()), placementKey, budget);
            // A seed's reply has states rather than changes.
            return cursors != null && states.hasOutput() ? cache.refreshView(request, placementKey, budget) : states;
        };
        List<CacheResult> seeded = new ArrayList<>();
        seedScans.get(key, _ -> new SingleFlight()).runOrAwait(() -> seeded.add(seeder.get()));
        // Otherwise another query has scanned, probably for the same window.
        result = seeded.isEmpty() ? cache.refreshView(request, placementKey, budget) : seeded.getFirst();
        return result.getOutcome() == CacheOutcome.TOO_MANY_ROWS ? seeder.get() : result;
    }

    private static Optional<List<Batch>> scanSeed(
            ViewPlan plan, MemoryBudget budget, BiFunction<Fragment, Partitioning, ShuffleResult> scanner) {
        RetractableAggregation aggregation = plan.createAggregation();
        Partitioning partitioning = new Partitioning(
                        aggregation.getStateTypes(),
                        IntStream.range(0, aggregation.getOutput().groupKeys().size())
                                .boxed()
                                .toList())
                .withMaxInlineBytes(Math.min(MAX_SEED_BYTES, budget.getLimitBytes() / 8));
        return scanner.apply(plan.createStateFragment(), partitioning) instanceof ShuffleResult.Inline inline
                ? Optional.of(inline.output().batches().readAll())
                : Optional.empty();
    }

    private static CacheRequest.Refresh createRequest(TableCut cut, Fragment fragment, @Nullable List<Batch> seed) {
        return new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.LOAD_ROWS, seed);
    }
}
