package com.sonmar.coordinator;

import com.google.common.base.Ticker;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.execution.JoinSideCache.TableVersion;
import com.sonmar.log.Barrier;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutRound;
import com.sonmar.log.LogClient;
import com.sonmar.log.TableVersions;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.PinRegistry;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves cuts from the catalog and the log. It takes the catalog version first and the positions second, so no
 * position precedes a snapshot's coverage, and it accepts the pair only if the log's last barrier is that version's.
 */
final class LogCutResolver implements CutResolver, AutoCloseable {
    private static final int MAX_ATTEMPT_COUNT = 100;

    /** Timestamps do not follow the clock backwards by less than this. A longer step is the correction of a wrong clock. */
    private static final long MAX_CLOCK_STEP_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Two clocks that follow the cluster's differ by less. A client that is further ahead has a wrong one. */
    private static final long MAX_CLOCK_SKEW_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final String clusterSuffix;
    private final List<String> ancestorSuffixes;
    private final CatalogStore catalogStore;
    private final PinRegistry pins;
    private final LogClient log;
    private final InstantSource clock;
    private final Duration retention;
    private final CutRoundBatcher batcher;
    private final CutHistory history;
    private final AtomicLong lastTimestampMicros = new AtomicLong();

    /** The version of fresh cuts, with a pin that lets queries pin it without a remote call. */
    private volatile @Nullable PinnedCatalog adopted;

    private volatile @Nullable CutRound lastRound;

    LogCutResolver(
            ClusterInfo cluster,
            CatalogStore catalogStore,
            PinRegistry pins,
            LogClient log,
            InstantSource clock,
            Duration retention,
            Duration maxQueryDelay) {
        clusterSuffix = Cut.createClusterSuffix(cluster.logId());
        ancestorSuffixes = cluster.ancestors().stream()
                .map(ancestor -> Cut.createClusterSuffix(ancestor.logId()))
                .toList();
        this.catalogStore = catalogStore;
        this.pins = pins;
        this.log = log;
        this.clock = clock;
        this.retention = retention;
        history = new CutHistory(retention);
        batcher = new CutRoundBatcher(log::runCutRound, maxQueryDelay, Ticker.systemTicker());
    }

    private record PinnedCatalog(Catalog catalog, Pin pin) {}

    private record OpenCut(
            Cut getCut,
            Catalog getCatalog,
            Pin pin,
            @Nullable TableVersions tableVersions,
            Runnable closeListener) implements PinnedCut {
        OpenCut(Cut cut, Catalog catalog, Pin pin) {
            this(cut, catalog, pin, null, () -> {});
        }

        @Override
        public Optional<TableVersion> findTableVersion(long tableId) {
            return Optional.ofNullable(tableVersions)
                    .map(versions -> new TableVersion(getCatalog.getContentVersion(), versions.getVersion(tableId)));
        }

        @Override
        public void close() {
            pin.close();
            closeListener.run();
        }
    }

    @Override
    public PinnedCut resolveFreshCut() {
        return openFreshCut(log::runCutRound, () -> {});
    }

    @Override
    public PinnedCut resolveQueryCut() {
        Runnable endQuery = batcher.startQuery();
        try {
            return RefreshStage.CUT.recordCall(() -> openFreshCut(batcher::joinRound, endQuery));
        } catch (RuntimeException e) {
            endQuery.run();
            throw e;
        }
    }

    private PinnedCut openFreshCut(Supplier<CompletableFuture<CutRound>> roundRunner, Runnable closeListener) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            PinnedCatalog pinned = pinAdoptedCatalog();
            PinnedCut cut = null;
            try {
                cut = tryResolveCut(pinned, awaitRound(roundRunner.get()), closeListener);
            } finally {
                if (cut == null) {
                    pinned.pin().close();
                }
            }
            if (cut != null) {
                history.addRecentCut(cut.getCut());
                return cut;
            }
        }
        throw SqlState.SERIALIZATION_FAILURE.toException(
                "the catalog changed during each of %d attempts to take a cut", MAX_ATTEMPT_COUNT);
    }

    @Override
    public String formatToken(Cut cut) {
        return cut.toToken() + clusterSuffix;
    }

    /** Logs that share an ancestor reuse catalog versions and positions, so only a saved cut outlives its log. */
    @Override
    public PinnedCut resolveToken(String token) {
        Cut cut = Cut.parseToken(token);
        String suffix = Cut.getClusterSuffix(token);
        if (suffix.isEmpty() || suffix.equals(clusterSuffix)) {
            return isInFuture(cut)
                    ? openSavedCut(cut)
                            .orElseThrow(() -> SqlState.INVALID_PARAMETER_VALUE.toException(
                                    "the timestamp of cut token \"%.64s\" is in the future", token))
                    : resolveCut(cut);
        }
        return openSavedCut(cut)
                .orElseThrow(() -> ancestorSuffixes.contains(suffix)
                        ? SqlState.SNAPSHOT_TOO_OLD.toException(
                                "cut token \"%.64s\" has expired: it was issued before a restore", token)
                        : SqlState.INVALID_PARAMETER_VALUE.toException(
                                "cut token \"%.64s\" was issued by another cluster", token));
    }

    @Override
    public PinnedCut resolveCut(Cut cut) {
        try {
            return openUnexpiredCut(cut);
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return openSavedCut(cut).orElseThrow(() -> e);
        }
    }

    @Override
    public PinnedCut resolveTime(long timestampMicros) {
        if (timestampMicros > Math.max(toEpochMicros(clock.instant()), lastTimestampMicros.get())) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("the time of a cut must not be in the future");
        }
        return resolveCut(history.getCutAt(timestampMicros));
    }

    /** Adds a cut to the history at each interval, until the thread is interrupted. */
    void sampleCuts() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                Futures.sleep(history.getSampleInterval());
                sampleCut();
            } catch (SonmarException _) {
                // The history has a gap while the log is down.
            }
        }
    }

    /** Unlike a statement, it neither completes a barrier nor waits for the metadata. */
    void sampleCut() {
        if (adopted instanceof PinnedCatalog current) {
            CutRound round = Futures.getResult(log.runCutRound());
            if (round.barrierVersion() == current.catalog().getContentVersion()) {
                history.addSample(
                        new Cut(current.catalog().getVersion(), round.positions(), toEpochMicros(clock.instant())));
            }
        }
    }

    @Override
    public PinnedCut resolveRetainedCut(Cut cut) {
        try {
            return resolveCut(cut);
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD || !pins.isConnected()) {
                throw e;
            }
            return new OpenCut(cut, catalogStore.getVersion(cut.catalogVersion()), pins.acquire(cut.catalogVersion()));
        }
    }

    /** A client can edit a token's timestamp, which is the {@code now()} of the views that it reads. */
    private boolean isInFuture(Cut cut) {
        return cut.timestampMicros() > toEpochMicros(clock.instant()) + MAX_CLOCK_STEP_MICROS;
    }

    /** The pin is on a version that contains the saved cut, so a later drop does not affect a running query. */
    private Optional<PinnedCut> openSavedCut(Cut cut) {
        try (PinnedCut fresh = resolveFreshCut()) {
            Catalog catalog = fresh.getCatalog();
            return catalog.getSavedCuts().stream()
                    .map(Cut::of)
                    .filter(cut::equals)
                    .findFirst()
                    .map(_ -> new OpenCut(
                            cut, catalogStore.getVersion(cut.catalogVersion()), pins.acquire(catalog.getVersion())));
        }
    }

    private PinnedCut openUnexpiredCut(Cut cut) {
        Instant takenAt = Instant.EPOCH.plus(cut.timestampMicros(), ChronoUnit.MICROS);
        if (takenAt.plus(retention).isBefore(clock.instant())) {
            throw SqlState.SNAPSHOT_TOO_OLD.toException(
                    "the cut taken at %s has expired: cut.retention is %d ms", takenAt, retention.toMillis());
        }
        if (!isCommitted(cut, lastRound) && !isCommitted(cut, awaitRound(log.runCutRound()))) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the cut's log positions %s do not exist in this cluster", cut.positions());
        }
        if (!pins.isConnected()) {
            return openCutWithoutMetadata(cut);
        }
        try {
            return new OpenCut(cut, catalogStore.getVersion(cut.catalogVersion()), pins.acquire(cut.catalogVersion()));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SYSTEM_ERROR) {
                throw e;
            }
            return openCutWithoutMetadata(cut);
        }
    }

    private PinnedCut openCutWithoutMetadata(Cut cut) {
        long version = cut.catalogVersion();
        if (version > catalogStore.getCached().getVersion()) {
            // The barriers were complete when the cut was issued. If they still match an older version, the two
            // differ only in how much of the log is archived, and give the same rows at the cut's positions.
            try (PinnedCut fresh = resolveFreshCut()) {
                Catalog older = fresh.getCatalog();
                if (older.getVersion() < version) {
                    return new OpenCut(cut, older, pins.acquire(older.getVersion()));
                }
            }
        }
        return new OpenCut(cut, catalogStore.getVersion(version), pins.acquireUnconfirmed(version));
    }

    @Override
    public Catalog getCatalog() {
        if (adopted instanceof PinnedCatalog current) {
            return current.catalog();
        }
        adoptLatest();
        return getCatalog();
    }

    @Override
    public void publish(long catalogVersion) {
        adoptAtLeast(catalogVersion);
        Futures.getResult(log.writeBarrier(getCatalog().getContentVersion()));
    }

    @Override
    public CommitResult commitSchemaChange(
            Function<Catalog, List<CatalogEdit>> createEdits, Function<Barrier, CommitResult> commitRecord) {
        CommitResult result = new CatalogCommitter(log, catalogStore).commitChange(createEdits, null, commitRecord);
        try {
            adopt(catalogStore.getCached());
        } catch (SonmarException _) {
            // The outcome stands, and the next cut adopts the version.
        }
        return result;
    }

    /** Uses {@code catalog} for fresh cuts from now on, unless a later version is in use. */
    void adopt(Catalog catalog) {
        synchronized (this) {
            if (adopted != null && adopted.catalog().getVersion() >= catalog.getVersion()) {
                return;
            }
        }
        PinnedCatalog candidate = new PinnedCatalog(catalog, pins.acquire(catalog.getVersion()));
        synchronized (this) {
            PinnedCatalog unused = candidate;
            if (adopted == null || adopted.catalog().getVersion() < catalog.getVersion()) {
                unused = adopted;
                adopted = candidate;
            }
            if (unused != null) {
                unused.pin().close();
            }
        }
    }

    @Override
    public synchronized void close() {
        if (adopted != null) {
            adopted.pin().close();
        }
    }

    private void adoptAtLeast(long catalogVersion) {
        if (getCatalog().getVersion() < catalogVersion) {
            adoptLatest();
        }
    }

    private void adoptLatest() {
        try (Pin pin = LatestPins.pinLatestVersion(catalogStore, pins)) {
            adopt(catalogStore.getVersion(pin.getVersion()));
        }
    }

    private PinnedCatalog pinAdoptedCatalog() {
        Catalog catalog = getCatalog();
        try {
            // After a lost lease this call blocks, so it must not hold the monitor that other queries need.
            return new PinnedCatalog(catalog, pins.acquire(catalog.getVersion()));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            // This process lost its lease, and the adopted version expired meanwhile.
            adoptLatest();
            return pinAdoptedCatalog();
        }
    }

    /** Returns null after repairing a difference between the catalog and the barriers; the caller starts over. */
    private @Nullable PinnedCut tryResolveCut(PinnedCatalog pinned, CutRound round, Runnable closeListener) {
        Catalog catalog = pinned.catalog();
        if (hasLaterBarrier(round, catalog)) {
            if (catalogStore.getCached().getVersion() < round.barrierVersion()) {
                catalogStore.readAtLeast(round.barrierVersion());
            }
            adoptAtLeast(round.barrierVersion());
            return null;
        }
        if (round.barrierVersion() < catalog.getContentVersion()) {
            publish(catalog.getVersion());
            return null;
        }
        long timestampMicros = lastTimestampMicros.updateAndGet(lastMicros -> {
            long nowMicros = getTimeMicros(round);
            return lastMicros - nowMicros > MAX_CLOCK_STEP_MICROS ? nowMicros : Math.max(lastMicros, nowMicros);
        });
        return new OpenCut(
                new Cut(catalog.getVersion(), round.positions(), timestampMicros),
                catalog,
                pinned.pin(),
                round.tableVersions(),
                closeListener);
    }

    /** A version that is computed from {@code now()} must not precede those of other gateways' earlier writes. */
    private long getTimeMicros(CutRound round) {
        long localMicros = toEpochMicros(clock.instant());
        return round.latestClientMicros() - localMicros > MAX_CLOCK_SKEW_MICROS
                ? localMicros
                : Math.max(localMicros, round.latestClientMicros());
    }

    private static boolean hasLaterBarrier(CutRound round, Catalog catalog) {
        return round.barrierVersion() > catalog.getContentVersion();
    }

    private CutRound awaitRound(CompletableFuture<CutRound> pendingRound) {
        CutRound round = Futures.getResult(pendingRound);
        lastRound = round;
        return round;
    }

    private static long toEpochMicros(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }

    private static boolean isCommitted(Cut cut, @Nullable CutRound round) {
        return round != null
                && cut.positions().size() == round.positions().size()
                && IntStream.range(0, cut.positions().size())
                        .allMatch(shard ->
                                cut.positions().get(shard) <= round.positions().get(shard));
    }
}
