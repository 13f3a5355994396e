package com.sonmar.incremental.view;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.RankedQueue;
import com.sonmar.common.concurrent.SharedTask;
import com.sonmar.common.error.SonmarException;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.aggregate.UnreadChanges;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.plan.ViewKey;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One panel's aggregate state, for the time conditions and the cut of its last step. Thread-safe. */
final class IncrementalView {
    /** The table definitions, the cut and the key. */
    private static final long FIXED_BYTES = 8 << 10;

    /** A panel that has timed out is refreshed again. If each attempt started over, an overloaded worker would never recover. */
    private static final Duration ABANDONED_START_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration MIN_OVERTAKEN_LAG = Duration.ofSeconds(2);
    private static final Duration MIN_CATCH_UP_LAG = Duration.ofSeconds(10);
    private static final Duration ACTIVE_PERIOD = Duration.ofSeconds(15);
    private static final long MAX_COPIED_BYTES = 16 << 20;

    private final ViewKey key;

    /** What the view retains even without a state. The versions of one key have equal join sides and constants. */
    private final long planBytes;

    private final LongConsumer growthListener;
    private final ReentrantLock stateLock = new ReentrantLock(true);
    private final CheckpointSchedule checkpoints = new CheckpointSchedule(System::nanoTime);
    private final StepQueue steps = new StepQueue();
    private final RankedQueue catchUps = new RankedQueue(1);
    private final WaitingRefreshes waitingRefreshes = new WaitingRefreshes();
    private final RefreshForecast forecast = new RefreshForecast();
    private volatile Version version;
    private volatile boolean hasState;
    private volatile long sizeInBytes;
    private volatile long tableBytes;
    private volatile long lastUseNanos = System.nanoTime();
    private volatile long lastStepNanos = lastUseNanos;
    private volatile Usage usage = Usage.EXECUTED_ONCE;
    private volatile CacheRequest.@Nullable CubePurpose readAhead;
    private @Nullable SharedTask<CacheResult> start;

    // Guarded by stateLock. A standby copy or a packed state stays encoded until it is needed.
    private volatile @Nullable RetractableTable table;
    private byte @Nullable [] encodedStates;

    /** What the mirror of a packed state lacks, so that it does not need all groups again. */
    private @Nullable UnreadChanges unreadChanges;

    /** What a state is a function of, beside the view's key. */
    record Version(ViewPlan plan, TableCut cut) {}

    record StateCopy(Version version, Batch states) {}

    record EncodedState(Version version, byte[] states) {}

    enum Usage {
        EXECUTED_ONCE,
        REFRESHED,
        /** Another serving group refreshes the view, and sends its checkpoints. */
        STANDBY
    }

    /** Creates a view that has no state yet. {@code growthListener} receives each later change of its size in bytes. */
    IncrementalView(ViewKey key, Version version, LongConsumer growthListener) {
        this.growthListener = growthListener;
        this.key = key;
        this.version = version;
        planBytes = FIXED_BYTES + version.plan.estimateSizeInBytes();
        sizeInBytes = planBytes;
    }

    ViewKey getKey() {
        return key;
    }

    int getPlacementKey() {
        return key.placementKey();
    }

    Version getVersion() {
        return version;
    }

    CheckpointSchedule getCheckpoints() {
        return checkpoints;
    }

    RefreshForecast getForecast() {
        return forecast;
    }

    StepQueue.Step addStep(Version target) {
        waitingRefreshes.awaitEarlierRefreshes(target);
        StepQueue.Step step = steps.addStep(this::getVersion, target);
        waitingRefreshes.removeRefresh(target);
        return step;
    }

    WaitingRefreshes getWaitingRefreshes() {
        return waitingRefreshes;
    }

    boolean hasState() {
        return hasState;
    }

    long getSizeInBytes() {
        return sizeInBytes;
    }

    boolean hasTable() {
        return table != null;
    }

    /** Returns the size that the state had when it was last a table. */
    long getTableBytes() {
        return tableBytes;
    }

    long getPlanBytes() {
        return planBytes;
    }

    boolean isLocked() {
        return stateLock.isLocked();
    }

    long getLastUseNanos() {
        return lastUseNanos;
    }

    long getLastStepNanos() {
        return lastStepNanos;
    }

    Usage getUsage() {
        return usage;
    }

    void recordUse(Usage newUsage) {
        usage = newUsage;
        lastUseNanos = System.nanoTime();
    }

    /** Returns how the source of the view's history is prepared for later views, if it has one. */
    Optional<CacheRequest.CubePurpose> findReadAhead() {
        return Optional.ofNullable(readAhead);
    }

    void setReadAhead(CacheRequest.CubePurpose purpose) {
        readAhead = purpose;
    }

    /**
     * Waits until the view has a state, which {@code starter} computes unless another caller's does. That work outlives a
     * canceled caller while others wait. Returns the result of {@code starter} if it ran.
     */
    Optional<CacheResult> awaitState(Supplier<CacheResult> starter) {
        while (!hasState) {
            SharedTask<CacheResult> task;
            boolean isOwn;
            synchronized (this) {
                isOwn = start == null || !start.tryAddWaiter();
                task = isOwn
                        ? new SharedTask<>(
                                starter, usage == Usage.EXECUTED_ONCE ? Duration.ZERO : ABANDONED_START_TIMEOUT)
                        : requireNonNull(start);
                start = task;
            }
            try {
                CacheResult result = task.awaitResult();
                if (isOwn) {
                    return Optional.of(result);
                }
            } catch (SonmarException e) {
                // Another caller's fragment may fail on rows that this one's does not read.
                if (isOwn || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code target} is a delayed request, after which the view would have to read the same rows again to return. */
    boolean isOvertaken(Version target) {
        return usage == Usage.REFRESHED
                && !waitingRefreshes.containsRefresh(target)
                && sizeInBytes <= MAX_COPIED_BYTES
                && startsLater(version, target, MIN_OVERTAKEN_LAG)
                && System.nanoTime() - lastStepNanos < ACTIVE_PERIOD.toNanos();
    }

    /** Returns whether the step to {@code target} has to read the rows of several refreshes. */
    boolean isBehind(Version target) {
        Version current = version;
        return usage == Usage.REFRESHED
                && (target.plan.getNowMicros() - current.plan.getNowMicros()
                                > TimeUnit.MICROSECONDS.convert(MIN_CATCH_UP_LAG)
                        || startsLater(target, current, MIN_CATCH_UP_LAG));
    }

    RankedQueue getCatchUps() {
        return catchUps;
    }

    private static boolean startsLater(Version later, Version earlier, Duration minDifference) {
        TimeRanges laterTimes = later.plan.conditions().times();
        TimeRanges earlierTimes = earlier.plan.conditions().times();
        return !laterTimes.isEmpty()
                && !earlierTimes.isEmpty()
                && LongMath.saturatedSubtract(laterTimes.getStart(0), earlierTimes.getStart(0))
                        > TimeColumn.fromDuration(later.cut.getDefinition(), minDifference);
    }

    /** The copy is reserved in {@code memory}. */
    Optional<StateCopy> copyState(MemoryBudget memory) {
        return accessState(() -> hasState ? Optional.of(new StateCopy(version, copyStates(memory))) : Optional.empty());
    }

    /** The copy is reserved in {@code memory}. */
    Optional<IncrementalView> copyView(MemoryBudget memory) {
        return copyState(memory).map(state -> {
            IncrementalView copy = new IncrementalView(key, state.version, _ -> {});
            memory.createReservation().resize(sizeInBytes - planBytes);
            copy.setTable(state.version, createTable(state.version.plan, List.of(state.states)));
            return copy;
        });
    }

    /** The encoded states are reserved in {@code memory}. */
    Optional<EncodedState> encodeState(MemoryBudget memory) {
        try (MemoryBudget copies = memory.createCopyBudget()) {
            return copyState(copies).map(copy -> {
                MemoryBudget.Reservation reservation = memory.createReservation();
                reservation.resize(copy.states.getSizeInBytes());
                byte[] states = BatchCodec.encodeTransient(copy.states);
                reservation.resize(states.length);
                return new EncodedState(copy.version, states);
            });
        }
    }

    /** Replaces the table with its encoded states. Their copy is reserved in {@code memory}. */
    void packState(MemoryBudget memory) {
        accessState(() -> {
            if (table != null) {
                byte[] states = BatchCodec.encodeTransient(copyStates(memory));
                unreadChanges = table.findUnreadChanges();
                encodedStates = states;
                table = null;
                recordStateSize(states.length + (unreadChanges == null ? 0 : unreadChanges.getSizeInBytes()));
            }
            return this;
        });
    }

    /** Like {@link #accessState}, but returns nothing unless the view has the state of {@code expected}. */
    <T> Optional<T> accessVersion(Version expected, Supplier<T> action) {
        return accessState(() -> hasState && version == expected ? Optional.of(action.get()) : Optional.empty());
    }

    /** Runs {@code action}, which alone may call the methods below, and makes no call to another node. */
    <T> T accessState(Supplier<T> action) {
        try {
            stateLock.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            return action.get();
        } finally {
            stateLock.unlock();
        }
    }

    /** An encoded state is decoded if the pool of {@code memory} has room for that. */
    RetractableTable getTable(MemoryBudget memory) {
        if (table == null) {
            try (MemoryBudget decoding = memory.createCopyBudget()) {
                table = createTable(version.plan, List.of(decodeStates(decoding)));
                if (unreadChanges != null) {
                    table.resumeChanges(unreadChanges);
                }
                unreadChanges = null;
                encodedStates = null;
                recordStateSize(table.getSizeInBytes());
            }
        }
        return table;
    }

    void setTable(Version newVersion, RetractableTable newTable) {
        table = newTable;
        tableBytes = newTable.getSizeInBytes();
        encodedStates = null;
        unreadChanges = null;
        publishState(newVersion, tableBytes);
    }

    void setEncodedStates(Version newVersion, byte[] states) {
        table = null;
        encodedStates = states;
        unreadChanges = null;
        publishState(newVersion, states.length);
    }

    void discardState() {
        hasState = false;
        tableBytes = 0;
        table = null;
        encodedStates = null;
        unreadChanges = null;
        recordStateSize(0);
    }

    /** Also counts a table that is still growing, so that other views are evicted in time. */
    void recordStateSize(long stateBytes) {
        long growthBytes = planBytes + stateBytes - sizeInBytes;
        sizeInBytes = planBytes + stateBytes;
        growthListener.accept(growthBytes);
    }

    static RetractableTable createTable(ViewPlan plan, List<Batch> states) {
        RetractableTable created = plan.createAggregation().createTable();
        checkState(created.applyDelta(states, List.of()), "states that were only added are not exact");
        return created;
    }

    private Batch copyStates(MemoryBudget memory) {
        return table == null ? decodeStates(memory) : table.getStates(memory.createReservation()::resize);
    }

    /** Reserves the batch and a table of it in {@code memory}. */
    private Batch decodeStates(MemoryBudget memory) {
        EncodedBatch encoded = BatchCodec.openBatch(ByteSink.wrap(requireNonNull(encodedStates)));
        long valueBytes =
                (long) Long.BYTES * encoded.rowCount() * encoded.columns().size();
        memory.createReservation().resize(2 * Math.max(valueBytes, encodedStates.length));
        return encoded.decodeRows();
    }

    private void publishState(Version newVersion, long stateBytes) {
        version = newVersion;
        recordStateSize(stateBytes);
        lastStepNanos = System.nanoTime();
        hasState = true;
    }
}
