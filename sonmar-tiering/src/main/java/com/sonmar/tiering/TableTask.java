package com.sonmar.tiering;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.ContentVersion;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.erasure.FileRewrite;
import com.sonmar.archive.maintenance.MaintenanceRequest;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.TableOption;
import com.sonmar.common.settings.Setting;
import com.sonmar.log.CutPositions;
import com.sonmar.log.CutRound;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import com.sonmar.metadata.TaskLease;
import com.sonmar.tiering.summary.SummaryLimits;
import com.sonmar.tiering.summary.SummaryMaintainer;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tiers, compacts and expires one table under one lease.
 *
 * <p>Tiering rounds and compaction passes take turns on a fair lock, and each has a bounded size. So neither starves
 * the other, and no deletion vector is ever aimed at a file that is being rewritten. A round of an append-only table writes
 * no deletion vector, so each step of its backlog runs a pass within its own turn.
 */
final class TableTask implements SummaryMaintainer.TableAccess, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableTask.class);

    /** Sharing outlasts a few small rounds, so that each node keeps the key indexes of its shards. */
    private static final int SHARED_ROUND_COUNT = 5;
    /** A job uses what another table's job has read within this part of its interval. */
    private static final int SHARED_READS_PER_INTERVAL = 10;

    private static final Duration SUMMARY_INTERVAL = Duration.ofSeconds(1);

    private final TieringContext context;
    private final SharedRound sharedRound;
    private final ShardBalancer balancer = new ShardBalancer();
    private final long tableId;
    private final Map<TableOption, String> options;
    private final Duration interval;
    private final TaskLease lease;
    private final ObjectLocations locations;
    private final ArchiveCommitter committer;
    private final Compactor compactor;
    private final TableRetention retention;
    private final CompactionSelector incrementalSelector;
    private final ObjectCollector collector;
    private final ErasurePurger purger;
    private final SummaryMaintainer summaries;
    private final AtomicBoolean isMaintainingSummaries = new AtomicBoolean();
    private final ReentrantLock writeLock = new ReentrantLock(true);
    /** Held by work on summaries that has written objects, until their commit. It is taken before {@link #writeLock}. */
    private final ReentrantLock summaryLock = new ReentrantLock(true);

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Counter tieredRows;
    private final Counter compactedFiles;
    private final TieringLag lag;

    private int remainingSharedRoundCount;
    private long lastRoundRowCount;
    private boolean isIdle = true;

    /** The table's {@code truncateVersion} in the last round. */
    private long truncateVersion;

    /** A content version that includes the commit of that TRUNCATE, which may be far above {@link #truncateVersion}. */
    private long truncateCommitVersion;
    /** The ID of the table's {@link ContentVersion} in the last round. */
    private long contentId;
    /** A content version of the catalog that includes the commit of {@link #contentId}. */
    private long contentCommitVersion;
    /** A snapshot that needs no incremental compaction; 0 stands for none. */
    private long compactSnapshotId;

    /** Whether the steps of a backlog run the incremental compaction. */
    private volatile boolean isCompactingInRounds;

    private volatile long retentionDueNanos = System.nanoTime();

    /** A new lease starts with a sweep, for what the previous lease left uncommitted. */
    private volatile long sweepDueNanos = System.nanoTime();

    /** @param time when {@code cut} was requested; null if it is a caller's */
    private record RoundTarget(CutPositions cut, @Nullable Instant time) {}

    private enum RoundResult {
        CAUGHT_UP,
        BEHIND,
        /** The table was truncated after the target. A snapshot there would lack the load of that transaction. */
        TRUNCATED,
        PAUSED
    }

    TableTask(TieringContext context, SharedRound sharedRound, TableDefinition table, TaskLease lease) {
        this.sharedRound = sharedRound;
        this.context = context;
        this.lease = lease;
        tableId = table.id();
        options = table.options();
        interval = options.get(TableOption.TIERING_INTERVAL) instanceof String intervalOption
                ? Setting.parseDuration(intervalOption)
                : context.settings().get(TieringSettings.INTERVAL);
        locations = new ObjectLocations(context.getTableLocation(tableId), lease.getId());
        committer = new ArchiveCommitter(
                context.archive(),
                context.metadata().getCatalogStore(),
                context.metadata().getTaskLeases(),
                lease,
                locations);
        compactor = new Compactor(context, locations);
        retention = new TableRetention(context, locations);
        incrementalSelector = new CompactionSelector(
                CompactionPlanner.INCREMENTAL, context.writerPool().getThreadCount());
        summaries = new SummaryMaintainer(
                context.archive(),
                context.reader(),
                context.writerPool(),
                committer,
                locations,
                this,
                SummaryLimits.create(context.writerPool(), context.settings()),
                context.crashGuard());
        collector = context.createCollector(
                tableId,
                () -> runLocked(
                        summaryLock,
                        () -> runLocked(
                                writeLock, () -> lease.isHeld() ? Optional.of(lease.getId()) : Optional.empty())));

        purger = new ErasurePurger(
                context, this, summaries, compactor, collector, this::tryCommit, this::tryCommitRewrite);
        lag = new TieringLag(context.meterRegistry(), tableId);
        tieredRows = context.meterRegistry().counter("sonmar.tiering.rows");
        compactedFiles = context.meterRegistry().counter("sonmar.compaction.files");
    }

    TieringLag getLag() {
        return lag;
    }

    void startJobs() {
        executor.execute(this::restoreCoveredTime);
        executor.execute(new PeriodicJob(
                "Tiering of table " + tableId,
                interval,
                () -> tierNewRows(interval.dividedBy(SHARED_READS_PER_INTERVAL))));
        executor.execute(new PeriodicJob("Compaction of table " + tableId, interval, this::compactIncrementally));
        executor.execute(new PeriodicJob(
                "Retention of table " + tableId, TieringNode.getExpiryInterval(context.settings()), () -> {
                    if (options.containsKey(TableOption.RETENTION) && System.nanoTime() - retentionDueNanos >= 0) {
                        removeExpiredRows();
                    }
                }));
        executor.execute(new PeriodicJob(
                "Expiry of table " + tableId, TieringNode.getExpiryInterval(context.settings()), this::collectObjects));
        executor.execute(new PeriodicJob(
                "Erasures of table " + tableId,
                TieringNode.getExpiryInterval(context.settings()),
                purger::advanceErasures));
    }

    /** Most tables have no summary, so the job starts with the first sign of one. */
    void startSummaryJob() {
        if (!isMaintainingSummaries.getAndSet(true)) {
            executor.execute(
                    new PeriodicJob("Summaries of table " + tableId, SUMMARY_INTERVAL, summaries::maintainSummaries));
        }
    }

    /** Returns whether the task was started with the options of {@code table}. */
    boolean hasOptionsOf(TableEntry table) {
        return options.equals(table.definition().options());
    }

    boolean isRunning() {
        return lease.isHeld() && !executor.isShutdown();
    }

    /** Runs a procedure. The result is false if the task ended first. */
    CompletableFuture<Boolean> submitProcedure(MaintenanceRequest request) {
        try {
            return CompletableFuture.supplyAsync(() -> runProcedure(request), executor);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.completedFuture(false);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        lease.close();
        lag.close();
    }

    private boolean runProcedure(MaintenanceRequest request) {
        try {
            switch (request) {
                case MaintenanceRequest.Tier tier -> tierUpTo(tier.positions());
                case MaintenanceRequest.Compact _ -> {
                    compactFully();
                    summaries.purgeCells();
                    purger.purgeFiles();
                }
                case MaintenanceRequest.Summarize summarize -> {
                    summaries.addDemand(summarize.demand());
                    startSummaryJob();
                }
                case MaintenanceRequest.DropSummary drop -> summaries.dropSummary(drop.definition());
                case MaintenanceRequest.Expire _ -> {
                    removeExpiredRows();
                    purger.purgeFiles();
                    new Expiry(context).expireSharedState();
                    collector.deleteExpiredObjects();
                    collector.sweepObjects();
                    purger.recordRemovals();
                }
            }
            return true;
        } catch (RuntimeException e) {
            if (isRunning()) {
                throw e;
            }
            return false;
        }
    }

    /** Continues the lag of the previous lease. */
    private void restoreCoveredTime() {
        try {
            Catalog catalog = context.metadata().getCatalogStore().getCached();
            TableEntry table = catalog.getTable(tableId);
            table.findIdleGroup(catalog.getIdleGroups())
                    .map(group -> Instant.ofEpochMilli(group.timestampMillis()))
                    .or(() -> context.archive().loadSnapshot(table).findCoveredTime())
                    .ifPresent(lag::raiseCoveredTime);
        } catch (SonmarException e) {
            LOGGER.warn("The tiering lag of table {} restarts from 0: {}", tableId, e.getMessage());
        }
    }

    private void tierNewRows(Duration maxActivityAge) {
        Optional<Instant> idleTime = context.idleTables().findIdleTime(getCachedHead(), maxActivityAge);
        boolean wasIdle = isIdle;
        isIdle = idleTime.isPresent();
        if (idleTime.isPresent()) {
            lag.raiseCoveredTime(idleTime.get());
        } else if (wasIdle) {
            tierAfterIdleness();
        } else {
            tierToCommittedEnd();
        }
    }

    /** When many idle tables are written at once, they queue here, and not ahead of the busy ones. */
    private void tierAfterIdleness() {
        try {
            context.firstRoundPermits().acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            tierToCommittedEnd();
        } finally {
            context.firstRoundPermits().release();
        }
    }

    private void tierToCommittedEnd() {
        runRounds(readFreshTarget());
    }

    private RoundTarget readFreshTarget() {
        Instant time = Instant.now();
        CutRound round = Futures.getResult(context.log().runCutRound());
        lag.addCut(round.positions(), time);
        return new RoundTarget(new CutPositions(round.positions(), round.barrierVersion()), time);
    }

    private void tierUpTo(List<Long> positions) {
        CutPositions cut;
        if (runOnHead(head -> loadSnapshot(head).mayBeAheadOfLog())) {
            // A barrier advances no position, so the first cut with the caller's positions may precede that of the
            // content.
            Futures.getResult(context.log()
                    .writeBarrier(
                            context.metadata().getCatalogStore().readLatest().getContentVersion()));
            cut = readFreshTarget().cut();
        } else {
            cut = Futures.getResult(context.log().findCut(positions));
        }
        if (runRounds(new RoundTarget(cut, null)) == RoundResult.PAUSED) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "tiering of table \"%s\" is paused; call sonmar.resume_tiering first",
                    readHead().definition().name());
        }
    }

    /** Each round reads the pause flag after the target positions were taken, so no row written after a pause is tiered. */
    private RoundResult runRounds(RoundTarget target) {
        // The head must have the columns of all entries up to the target, also those of a change that is still pending.
        context.metadata().getCatalogStore().readAtLeast(target.cut().barrierVersion());
        RoundResult result = RoundResult.BEHIND;
        try {
            while (result == RoundResult.BEHIND) {
                result = runOnHead(head -> runRound(head, target));
                if (result == RoundResult.BEHIND) {
                    // The writes during a catch-up are the next backlog, whose steps need times too.
                    readFreshTarget();
                }
            }
        } finally {
            isCompactingInRounds = false;
        }
        if (result == RoundResult.TRUNCATED) {
            Futures.getResult(context.log()
                    .writeBarrier(
                            context.metadata().getCatalogStore().readLatest().getContentVersion()));
            return runRounds(readFreshTarget());
        }
        if (result == RoundResult.CAUGHT_UP) {
            lag.findTime(target.cut().positions()).ifPresent(lag::raiseCoveredTime);
        }
        return result;
    }

    private RoundResult runRound(TableEntry head, RoundTarget target) {
        if (head.tieringPaused()) {
            return RoundResult.PAUSED;
        }
        if (head.definition().truncateVersion() != truncateVersion) {
            truncateCommitVersion =
                    context.metadata().getCatalogStore().readLatest().getContentVersion();
            truncateVersion = head.definition().truncateVersion();
        }
        ArchiveSnapshot snapshot = loadSnapshot(head);
        LogCoverage coverage = context.archive().loadCoverage(head);
        long minBarrierVersion = coverage.hasRows() ? 0 : truncateCommitVersion;
        if (target.cut().barrierVersion() < minBarrierVersion) {
            return RoundResult.TRUNCATED;
        }
        int maxShardRowCount = context.settings().get(TieringSettings.ROUND_ROWS_PER_SHARD);
        int minSharedRowCount = context.settings().get(TieringSettings.SHARED_ROUND_ROWS);
        CutPositions endCut = new RoundPlanner(context.log(), maxShardRowCount)
                .findEndCut(head.definition(), coverage.positions(), minBarrierVersion, target.cut());
        List<Long> positions = endCut.positions();
        boolean isBehind = !positions.equals(target.cut().positions());
        Duration spreadPeriod = isBehind || target.time() == null ? Duration.ZERO : getSpreadPeriod();
        boolean isShared = remainingSharedRoundCount > 0 || (isBehind && maxShardRowCount >= minSharedRowCount);
        // The rounds that end a catch-up reach their targets, but are nearly as large as its steps.
        boolean isBacklog = isBehind || (spreadPeriod.isZero() && lastRoundRowCount > maxShardRowCount);
        Supplier<SnapshotChange.Tiering> writer = () -> isShared
                ? sharedRound.writeChange(locations, head, positions, spreadPeriod, isBacklog, balancer)
                : new TieringRound(context, locations, head, spreadPeriod).writeChange(positions);
        boolean compactsInRound = isBehind && !head.definition().isKeyed();
        isCompactingInRounds = compactsInRound;
        SnapshotChange.Tiering change = compactsInRound ? runBesideCompaction(head, writer) : writer.get();
        long rowCount = Arrays.stream(change.end().offsets()).sum()
                - Arrays.stream(change.start().offsets()).sum();
        lastRoundRowCount = rowCount;
        remainingSharedRoundCount =
                rowCount >= minSharedRowCount ? SHARED_ROUND_COUNT : Math.max(0, remainingSharedRoundCount - 1);
        boolean coversContent = snapshot.mayBeAheadOfLog() && endCut.barrierVersion() >= contentCommitVersion;
        if (change.end().equals(change.start()) && !coversContent) {
            return RoundResult.CAUGHT_UP;
        }
        if (readHead().tieringPaused()) {
            return RoundResult.PAUSED;
        }
        if (coversContent) {
            change = change.withCoveredContent(contentId);
        }
        context.metadata().raiseMinPositions(change.end().positions());
        Optional<Instant> endTime = lag.findTime(positions);
        if (tryCommit(head, endTime.map(change::withCoveredTime).orElse(change)).isEmpty()) {
            return RoundResult.BEHIND;
        }
        endTime.ifPresent(lag::raiseCoveredTime);

        tieredRows.increment((double) rowCount);
        return isBehind ? RoundResult.BEHIND : RoundResult.CAUGHT_UP;
    }

    /** The pass is awaited even if {@code writer} fails, because an interrupted commit has an unknown outcome. */
    private SnapshotChange.Tiering runBesideCompaction(TableEntry head, Supplier<SnapshotChange.Tiering> writer) {
        Future<?> pass = executor.submit(() -> {
            try {
                runIncrementalPass(head);
            } catch (RuntimeException e) {
                Futures.checkInterrupted();
                LOGGER.warn("Compaction of table {} failed: {}", tableId, e.toString());
            }
        });
        try {
            return writer.get();
        } finally {
            Futures.getResult(pass);
        }
    }

    /** Returns the snapshot of {@code head}, and makes {@link #contentId} its content. The caller holds {@link #writeLock}. */
    private ArchiveSnapshot loadSnapshot(TableEntry head) {
        ArchiveSnapshot snapshot = context.archive().loadSnapshot(head);
        if (snapshot.getContentVersion().id() != contentId) {
            contentCommitVersion =
                    context.metadata().getCatalogStore().readLatest().getContentVersion();
            contentId = snapshot.getContentVersion().id();
        }
        return snapshot;
    }

    /** A round at full speed slows the queries of its time, so a periodic one may take until the lag is an interval and a half. */
    private Duration getSpreadPeriod() {
        Duration maxPeriod = interval.dividedBy(2);
        return Comparators.max(
                Duration.ZERO,
                Comparators.min(maxPeriod, interval.plus(maxPeriod).minus(lag.getDuration())));
    }

    /** Returns nothing if the table has changed in a way that forbids {@code change}; the caller starts over from the new head. */
    private Optional<Catalog> tryCommit(TableEntry head, SnapshotChange change) {
        return runUnlessConflicting(() -> committer.commitChange(head, change));
    }

    private Optional<Catalog> tryCommitRewrite(TableEntry head, FileRewrite rewrite) {
        return runUnlessConflicting(() -> committer.commitWithRebase(head, rewrite.createChange(), rewrite));
    }

    private static Optional<Catalog> runUnlessConflicting(Supplier<Catalog> commit) {
        try {
            return Optional.of(commit.get());
        } catch (SonmarException e) {
            if (e.getState() == SqlState.SERIALIZATION_FAILURE) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private void compactIncrementally() {
        boolean hasCompacted = getCachedHead().getSnapshotId() != compactSnapshotId;
        while (hasCompacted) {
            hasCompacted =
                    runOnHead(head -> !head.tieringPaused() && !isCompactingInRounds && runIncrementalPass(head));
        }
    }

    private boolean runIncrementalPass(TableEntry head) {
        if (!context.archive().loadSummaries(head).summaries().isEmpty()) {
            startSummaryJob();
        }
        boolean hasCompacted = runCompactionPass(head, incrementalSelector);
        if (incrementalSelector.isComplete()) {
            compactSnapshotId = head.getSnapshotId();
        }
        return hasCompacted;
    }

    private void compactFully() {
        CompactionSelector selector = new CompactionSelector(
                CompactionPlanner.FULL, context.writerPool().getThreadCount());
        while (!selector.isComplete()) {
            runOnHead(head -> runCompactionPass(head, selector));
        }
    }

    private boolean runCompactionPass(TableEntry head, CompactionSelector selector) {
        Optional<FileRewrite> change = compactor.writeChange(head, selector);
        change.filter(rewrite -> tryCommitRewrite(head, rewrite).isPresent())
                .map(FileRewrite::createChange)
                .ifPresent(compaction -> {
                    compaction.removedFiles().forEach(context.keyLocator()::evictFile);
                    compactedFiles.increment(compaction.removedFiles().size());
                });
        return change.isPresent();
    }

    private void removeExpiredRows() {
        boolean hasRemoved = true;
        while (hasRemoved) {
            hasRemoved = runOnHead(head -> !head.tieringPaused() && runRetentionPass(head));
        }
        retentionDueNanos = System.nanoTime()
                + context.settings().get(TieringSettings.RETENTION_INTERVAL).toNanos();
    }

    /** If the barrier fails here, a gateway completes it when it adopts the version. */
    private boolean runRetentionPass(TableEntry head) {
        Optional<FileRewrite> change = retention.writeChange(head);
        change.flatMap(removal -> tryCommitRewrite(head, removal))
                .ifPresent(committed -> Futures.getResult(context.log().writeBarrier(committed.getContentVersion())));
        return change.isPresent();
    }

    private void collectObjects() {
        TableHistory history = context.histories()
                .getValue(TieringNode.getExpiryInterval(context.settings()).dividedBy(SHARED_READS_PER_INTERVAL))
                .get(tableId);
        if (history == null) {
            return;
        }
        if (System.nanoTime() - sweepDueNanos >= 0 && context.sweepPermits().tryAcquire()) {
            try {
                collector.sweepObjects(history);
            } finally {
                context.sweepPermits().release();
            }
            sweepDueNanos = System.nanoTime()
                    + context.settings().get(TieringSettings.SWEEP_INTERVAL).toNanos();
        } else {
            collector.deleteExpiredObjects(history);
        }
    }

    @Override
    public TableEntry getCachedHead() {
        return context.metadata().getCatalogStore().getCached().getTable(tableId);
    }

    private TableEntry readHead() {
        return context.metadata().getCatalogStore().readLatest().getTable(tableId);
    }

    @Override
    public <T> T runOnHead(Function<TableEntry, T> step) {
        return runLocked(writeLock, () -> runPinned(step));
    }

    @Override
    public <T> T runBesideRounds(Function<TableEntry, T> step) {
        return runLocked(summaryLock, () -> runPinned(step));
    }

    @Override
    public List<DeclaredSummary> listDeclarations() {
        return context.metadata().getCatalogStore().getCached().listDeclaredSummaries(tableId);
    }

    private <T> T runPinned(Function<TableEntry, T> step) {
        try (Pin pin = LatestPins.pinLatestVersion(context.metadata())) {
            return step.apply(context.metadata()
                    .getCatalogStore()
                    .getVersion(pin.getVersion())
                    .getTable(tableId));
        }
    }

    private <T> T runLocked(ReentrantLock lock, Supplier<T> action) {
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            // Closing interrupts a commit, whose outcome then stays unknown: nothing may run after that.
            checkState(!executor.isShutdown(), "the task of table %s is closed", tableId);
            return action.get();
        } finally {
            lock.unlock();
        }
    }
}
