package com.sonmar.incremental.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.memory.PoolExhaustedException;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.plan.PreparedPanel;
import com.sonmar.incremental.plan.ViewKey;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers aggregating fragments from views, sends their checkpoints, and keeps those that are rarely refreshed current. Thread-safe. */
public final class Views {
    private static final Logger LOGGER = LoggerFactory.getLogger(Views.class);

    /** A view that cannot be kept is not tried again for this long. */
    private static final Duration REJECTION_PERIOD = Duration.ofMinutes(1);

    /** Shorter than the changes that a segment store retains at peak. */
    private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(30);

    /** A refresh costs far less than a scan, so it waits this long for memory. It holds none meanwhile. */
    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration MEMORY_RETRY_DELAY = Duration.ofMillis(100);
    private static final int MAX_BACKGROUND_STEP_COUNT = 2;
    private static final int MAX_CONCURRENT_TRANSFER_COUNT = 8;
    private static final int MAX_CHECKPOINT_BYTES = 16 << 20;
    private static final int MAX_SMALL_COPY_BYTES = 256 << 10;

    private final CachePeers peers;
    private final TableSnapshots snapshots;
    private final Executor threads;
    private final ViewRegistry registry;
    private final ViewCopies viewCopies;
    private final TableDemand demand = new TableDemand();
    private final ViewStepper stepper;
    private final ViewStarter starter;
    private final StandbySteps standbySteps;
    private final EarlySteps earlySteps;
    private final StatePacker packer;
    private final Cache<IncrementalView, CacheOutcome> rejections = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .expireAfterWrite(REJECTION_PERIOD)
            .build();

    /** A panel is kept by its views, which account for its memory. */
    private final Cache<ByteString, PreparedPanel> panelsById =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    /** The panels of checkpoints, by the identity of their templates. */
    private final Cache<PanelTemplate, PreparedPanel> panelsByTemplate = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .weakValues()
            .build();

    /** {@code pool} is for everything but the states: deltas, copies and checkpoints. */
    public Views(
            CachePeers peers,
            TableSnapshots snapshots,
            Supplier<Positions> committedPositions,
            MemoryPool pool,
            long maxStateBytes,
            Executor threads) {
        this.peers = peers;
        this.snapshots = snapshots;
        this.threads = threads;
        registry = new ViewRegistry(maxStateBytes);
        viewCopies = new ViewCopies(maxStateBytes);
        stepper = new ViewStepper(peers, snapshots, pool, maxStateBytes);
        standbySteps = new StandbySteps(stepper);
        starter = new ViewStarter(registry, stepper, snapshots.archive(), demand);
        earlySteps = new EarlySteps(stepper, starter, snapshots, committedPositions, threads);
        packer = new StatePacker(pool, threads);
    }

    /** The output is reserved in {@code memory}. A view whose start finds no memory is tried again by its next request. */
    public CacheResult refreshView(CacheRequest.Refresh request, MemoryBudget memory) {
        IncrementalView.Version target =
                new IncrementalView.Version(ViewPlan.create(request.fragment()).orElseThrow(), request.cut());
        if (request.seed() instanceof List<Batch> seed) {
            IncrementalView view = registry.getOrCreateView(target.plan().createKey(), target);
            return runRequest(view, memory, phase -> seedView(view, target, seed, phase));
        }
        return refreshView(target, request.effort(), memory);
    }

    /** Like {@link #refreshView(CacheRequest.Refresh, MemoryBudget)}. */
    public CacheResult refreshPanel(CacheRequest.PanelRefresh request, MemoryBudget memory) {
        PreparedPanel panel = request.template() instanceof PanelTemplate template
                ? panelsById.get(
                        request.panelId(), _ -> PreparedPanel.create(template).orElseThrow())
                : panelsById.getIfPresent(request.panelId());
        return panel == null
                ? CacheResult.of(CacheOutcome.UNKNOWN_PANEL)
                : refreshView(
                        new IncrementalView.Version(
                                panel.bindWindow(request.times(), request.nowMicros())
                                        .withCursors(request.cursors()),
                                request.cut()),
                        request.effort(),
                        memory);
    }

    private CacheResult refreshView(IncrementalView.Version target, CacheRequest.Effort effort, MemoryBudget memory) {
        ViewKey key = target.plan().createKey();
        long deadlineNanos = System.nanoTime() + MEMORY_TIMEOUT.toNanos();
        while (true) {
            CacheResult result = attemptRefresh(key, target, effort, memory);
            if (result.getOutcome() != CacheOutcome.MEMORY_IN_USE
                    || System.nanoTime() - deadlineNanos >= 0
                    || registry.findView(key, target.plan())
                            .filter(IncrementalView::hasState)
                            .isEmpty()) {
                return result;
            }
            Futures.sleep(MEMORY_RETRY_DELAY);
        }
    }

    private CacheResult attemptRefresh(
            ViewKey key, IncrementalView.Version target, CacheRequest.Effort effort, MemoryBudget memory) {
        Optional<IncrementalView> existing = registry.findView(key, target.plan());
        if (effort == CacheRequest.Effort.SMALL_COPY) {
            return existing.map(view -> readSmallCopy(view, target, memory))
                    .orElseGet(() -> CacheResult.of(CacheOutcome.COLD));
        }
        if (effort == CacheRequest.Effort.EXISTING_VIEW
                && existing.filter(IncrementalView::hasState).isEmpty()) {
            return CacheResult.of(CacheOutcome.COLD);
        }
        boolean isShared = demand.recordRequest(target.plan());
        IncrementalView view = existing.orElseGet(() -> registry.getOrCreateView(key, target));
        if (existing.isPresent() || demand.isSharedHistory(target.plan())) {
            view.recordUse(IncrementalView.Usage.REFRESHED);
        } else if (!isShared
                && registry.findNearestView(key, target.plan()).isEmpty()
                && !starter.hasKeyedSummary(target)) {
            // A query that is never repeated costs least as a scan, which can spill and obeys its user's limits.
            return CacheResult.of(CacheOutcome.FIRST_EXECUTION);
        }
        if (rejections.getIfPresent(view) instanceof CacheOutcome rejection) {
            return CacheResult.of(rejection);
        }
        boolean isRepeated =
                view.getUsage() != IncrementalView.Usage.EXECUTED_ONCE || demand.recordFirstExecution(target.plan());
        long arrivalNanos = System.nanoTime();
        try (WaitingRefreshes.Entry _ =
                view.hasState() ? null : view.getWaitingRefreshes().addRefresh(target)) {
            CacheResult result =
                    runRequest(view, memory, phase -> answerRequest(view, target, effort, isRepeated, phase));
            if (result.hasOutput()) {
                earlySteps.scheduleSteps(view, target, arrivalNanos);
                packer.packIfInExcess(view);
            }
            return result;
        }
    }

    private CacheResult readSmallCopy(IncrementalView view, IncrementalView.Version target, MemoryBudget memory) {
        if (view.getSizeInBytes() - view.getPlanBytes() > MAX_SMALL_COPY_BYTES) {
            return CacheResult.of(CacheOutcome.COLD);
        }
        try (MemoryBudget copyMemory = memory.createCopyBudget()) {
            return CacheResult.catchFailure(() -> view.copyView(copyMemory)
                    .map(copy -> stepper.readView(copy, target, LoadPolicy.SHORT_SCAN, memory))
                    .filter(CacheResult::hasOutput)
                    .orElseGet(() -> CacheResult.of(CacheOutcome.COLD)));
        }
    }

    /** Only a result with output keeps what {@code work} has reserved. */
    private CacheResult runRequest(
            IncrementalView view, MemoryBudget memory, Function<MemoryBudget, CacheResult> work) {
        MemoryBudget phase = memory.createPhase();
        CacheResult result = CacheResult.catchFailure(() -> work.apply(phase));
        if (!result.hasOutput()) {
            phase.close();
        }
        switch (result.getOutcome()) {
            case STATE_TOO_LARGE, NOT_SUBTRACTABLE, EVALUATION_ERROR -> rejectView(view, result.getOutcome());
            case MEMORY_IN_USE -> {}
            default -> scheduleCheckpoint(view);
        }
        return result;
    }

    /** Keeps another serving group's state, and loads the rows that its next steps would read. */
    public CacheResult storeCheckpoint(CacheRequest.Checkpoint checkpoint) {
        PreparedPanel panel = panelsByTemplate.get(
                checkpoint.template(),
                template -> PreparedPanel.create(template).orElseThrow());
        IncrementalView.Version version = new IncrementalView.Version(
                panel.bindWindow(checkpoint.times(), checkpoint.nowMicros()), checkpoint.cut());
        if (standbySteps.isEnabled()) {
            registry.findView(version.plan().createKey(), version.plan())
                    .filter(view -> view.getUsage() == IncrementalView.Usage.STANDBY)
                    .ifPresent(view -> standbySteps.stepView(view, version));
        }
        storeView(version, checkpoint.states(), IncrementalView.Usage.STANDBY);
        return stepper.schedulePreload(version);
    }

    /** Enables {@link StandbySteps} while {@code action} runs. */
    public void runWithStandbySteps(Runnable action) {
        standbySteps.runWithSteps(action);
    }

    /** Adds a view that an earlier process has refreshed. */
    IncrementalView restoreView(IncrementalView.Version version, byte @Nullable [] states) {
        return storeView(version, states, IncrementalView.Usage.REFRESHED);
    }

    private IncrementalView storeView(
            IncrementalView.Version version, byte @Nullable [] states, IncrementalView.Usage usage) {
        IncrementalView view = registry.getOrCreateView(version.plan().createKey(), version);
        demand.recordRequest(version.plan());
        return view.accessState(() -> {
            if (states != null
                    && (!view.hasState()
                            || !version.cut()
                                    .positions()
                                    .isAtOrBefore(view.getVersion().cut().positions()))) {
                view.setEncodedStates(version, states);
            }
            view.recordUse(usage);
            return view;
        });
    }

    List<IncrementalView> listViews() {
        return registry.listViews();
    }

    CacheResult preloadCells(IncrementalView view, Positions positions) {
        IncrementalView.Version last = view.getVersion();
        return findNewestContent(last)
                .map(cut -> starter.preloadCells(createVersion(last.plan(), cut, positions)))
                .orElse(CacheResult.of(CacheOutcome.REFRESHED));
    }

    /** Computes the state of a known view for its last window. The result has no batches. */
    CacheResult startIdleView(IncrementalView view, Positions positions) {
        IncrementalView.Version last = view.getVersion();
        return findNewestContent(last)
                .map(cut -> createVersion(last.plan(), cut, positions))
                .flatMap(target -> view.awaitState(() -> starter.startView(view, target, LoadPolicy.WAITING)))
                .orElse(CacheResult.of(CacheOutcome.REFRESHED));
    }

    /** Sends the views whose placement keys {@code isSelected} accepts to {@code recipient}, and returns their number. */
    public int sendViews(Member recipient, IntPredicate isSelected, Supplier<Positions> committedPositions) {
        List<IncrementalView> selected = registry.listViews().stream()
                .filter(view -> view.hasState() && isSelected.test(view.getPlacementKey()))
                .toList();
        TaskGroup.mapConcurrently(selected, MAX_CONCURRENT_TRANSFER_COUNT, view -> {
            // The recipient's group may lack older changes, and a view over history is costly to compute again.
            if (view.getUsage() == IncrementalView.Usage.REFRESHED
                    && !view.getVersion().plan().findHistory().isEmpty()) {
                stepIdleView(view, committedPositions.get());
            }
            sendCheckpoint(view, List.of(recipient));
            return view;
        });
        return selected.size();
    }

    /** Removes views that are idle or beyond {@code maxBytes}, and returns the size of the others. */
    public long evictViews(long maxBytes) {
        demand.expireFilters();
        long copyBytes = viewCopies.evictCopies();
        packer.packStates(registry.listViews(), maxBytes - copyBytes);
        return copyBytes + registry.evictViews(maxBytes - copyBytes);
    }

    /** Adds the log's changes to the views over history that have not been refreshed for a while. Others are cheap to restart. */
    public void stepIdleViews(Supplier<Positions> committedPositions) {
        stepIdleViews(committedPositions, MAX_STEP_INTERVAL);
    }

    void stepIdleViews(Supplier<Positions> committedPositions, Duration minIdleTime) {
        long nowNanos = System.nanoTime();
        List<IncrementalView> due = registry.listViews().stream()
                .filter(view -> view.hasState()
                        && view.getUsage() == IncrementalView.Usage.REFRESHED
                        && nowNanos - view.getLastStepNanos() >= minIdleTime.toNanos())
                .filter(view -> !view.getVersion().plan().findHistory().isEmpty())
                .toList();
        if (!due.isEmpty()) {
            Positions positions = committedPositions.get();
            TaskGroup.mapConcurrently(due, MAX_BACKGROUND_STEP_COUNT, view -> stepIdleView(view, positions));
        }
    }

    CacheResult stepIdleView(IncrementalView view, Positions positions) {
        CacheResult result = CacheResult.catchFailure(() -> advanceView(view, positions));
        if (result.getOutcome() == CacheOutcome.EVALUATION_ERROR) {
            rejectView(view, result.getOutcome());
        }
        scheduleCheckpoint(view);
        return result;
    }

    /** After an import or retention, only the table's newest content version has changes. */
    private CacheResult advanceView(IncrementalView view, Positions positions) {
        IncrementalView.Version current = view.getVersion();
        IncrementalView.Version target = createVersion(
                current.plan(), snapshots.findNewest(current.cut()).orElse(current.cut()), positions);
        CacheResult step = stepper.stepView(view, target, false);
        if (step.hasOutput() || !view.hasState()) {
            return step;
        }
        TableCut newest = findNewestContent(current).orElse(current.cut());
        return stepper.stepView(view, createVersion(current.plan(), newest, positions), true);
    }

    /** Scans of a version's files use its plan's column indexes, so only a request's new plan can follow a change of those. */
    private Optional<TableCut> findNewestContent(IncrementalView.Version version) {
        return snapshots
                .findNewestContent(version.cut())
                .filter(cut -> version.plan().isValidFor(cut.getDefinition()));
    }

    private static IncrementalView.Version createVersion(ViewPlan plan, TableCut cut, Positions minPositions) {
        return new IncrementalView.Version(plan, cut.withPositions(minPositions.max(cut.positions())));
    }

    /** A state that cannot step, or has forgotten too much to give its result, is computed again once. */
    private CacheResult answerRequest(
            IncrementalView view,
            IncrementalView.Version target,
            CacheRequest.Effort effort,
            boolean isRepeated,
            MemoryBudget memory) {
        LoadPolicy policy = new LoadPolicy(effort == CacheRequest.Effort.LOAD_ROWS, isRepeated);
        while (true) {
            if (effort == CacheRequest.Effort.EXISTING_VIEW && !view.hasState()) {
                return CacheResult.of(CacheOutcome.COLD);
            }
            Optional<CacheResult> start = view.awaitState(() -> starter.startView(view, target, policy));
            if (start.isPresent() && !start.get().hasOutput()) {
                return start.get();
            }
            CacheResult result = readView(view, target, policy, memory);
            if (result.hasOutput() && start.isPresent()) {
                return CacheResult.of(
                        start.get().getOutcome(), start.get().summary().readRowCount(), result.batches());
            }
            if (start.isPresent() && result.getOutcome() == CacheOutcome.NOT_SUBTRACTABLE) {
                // The segments have added and removed more extreme values than a state keeps. A scan for a seed reads
                // none of those.
                return CacheResult.of(CacheOutcome.TOO_MANY_ROWS);
            }
            if (result.hasOutput() || start.isPresent() || view.hasState()) {
                return result;
            }
        }
    }

    private CacheResult readView(
            IncrementalView view, IncrementalView.Version target, LoadPolicy policy, MemoryBudget memory) {
        if (view.isBehind(target)
                && stepper.catchUpView(view, target, policy).orElse(null) instanceof CacheResult result) {
            return result.reserveBatches(memory);
        }
        if (view.isOvertaken(target)) {
            try (MemoryBudget copyMemory = memory.createCopyBudget()) {
                Optional<CacheResult> fromCopy = viewCopies
                        .getOrCreateCopy(view, target, copyMemory)
                        .map(copy -> stepper.readView(copy, target, policy, memory))
                        .filter(CacheResult::hasOutput);
                if (fromCopy.isPresent()) {
                    return fromCopy.get();
                }
            }
        }
        return stepper.readView(view, target, policy, memory);
    }

    private CacheResult seedView(
            IncrementalView view, IncrementalView.Version version, List<Batch> seed, MemoryBudget memory) {
        RetractableTable table;
        try (MemoryBudget copies = memory.createCopyBudget()) {
            // The seed and the table exist together.
            copies.createReservation()
                    .resize(2 * seed.stream().mapToLong(Batch::getSizeInBytes).sum());
            table = IncrementalView.createTable(version.plan(), seed);
        }
        Batch states = table.computeOriginalStates(version.plan().getLimit(), memory.createReservation()::resize)
                .orElseThrow();
        CacheResult stored = view.accessState(() -> !view.hasState()
                        || view.getVersion()
                                .cut()
                                .positions()
                                .isAtOrBefore(version.cut().positions())
                ? stepper.applyDelta(view, table, version, CacheResult.of(CacheOutcome.SEEDED))
                : CacheResult.of(CacheOutcome.SEEDED));
        if (stored.hasOutput()) {
            runInBackground(() -> stepper.preloadRows(version));
        } else {
            rejectView(view, stored.getOutcome());
        }
        return CacheResult.of(CacheOutcome.SEEDED, 0, List.of(states));
    }

    private void rejectView(IncrementalView view, CacheOutcome outcome) {
        rejections.put(view, outcome);
        view.accessState(() -> {
            view.discardState();
            return view;
        });
    }

    private void scheduleCheckpoint(IncrementalView view) {
        List<Member> standbys = peers.listStandbys(view.getPlacementKey());
        if (view.hasState()
                && view.getCheckpoints().takeTurn(standbys, view.getSizeInBytes())
                && (view.findReadAhead().isPresent()
                        || !standbys.isEmpty()
                        || view.getVersion().plan().findHistory().isPeriodic())) {
            runInBackground(() -> {
                if (!standbys.isEmpty()) {
                    sendCheckpoint(view, standbys);
                }
                if (view.findReadAhead().isEmpty() && view.getUsage() == IncrementalView.Usage.REFRESHED) {
                    return starter.preloadNextPeriods(view.getVersion());
                }
                return view.findReadAhead()
                        .filter(purpose ->
                                demand.takeReadAheadTurn(view.getVersion().plan(), purpose))
                        .map(purpose -> starter.readAhead(view.getVersion(), purpose))
                        .orElse(CacheResult.of(CacheOutcome.REFRESHED));
            });
        }
    }

    private void sendCheckpoint(IncrementalView view, List<Member> standbys) {
        try (MemoryBudget memory = stepper.pool().createBudget()) {
            view.encodeState(memory)
                    .filter(state -> state.states().length <= MAX_CHECKPOINT_BYTES)
                    .map(state -> new CacheRequest.Checkpoint(
                            state.version().cut(), state.version().plan(), state.states()))
                    .ifPresent(checkpoint -> standbys.forEach(standby -> peers.sendCheckpoint(standby, checkpoint)));
        } catch (PoolExhaustedException _) {
            // The standbys keep their older states until the next turn.
        }
    }

    private void runInBackground(Supplier<CacheResult> work) {
        threads.execute(() -> {
            try {
                CacheResult.catchFailure(work);
            } catch (SonmarException e) {
                LOGGER.warn("The upkeep of a view failed: {}", e.getMessage());
            }
        });
    }
}
