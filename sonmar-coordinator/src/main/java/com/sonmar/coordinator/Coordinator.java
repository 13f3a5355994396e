package com.sonmar.coordinator;

import com.google.common.base.Ticker;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.settings.Settings;
import com.sonmar.dispatch.CacheClient;
import com.sonmar.dispatch.WorkerClient;
import com.sonmar.execution.JoinSideCache;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.TableFunctionResolver;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.execution.memory.PoolExhaustedException;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcClient;
import com.sonmar.union.SplitPlanner;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's read path: it follows the catalog, issues cuts, and runs plans at them. */
public final class Coordinator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration ADOPTION_RETRY_DELAY = Duration.ofSeconds(1);
    private static final int SNAPSHOT_LOAD_PARALLELISM = 16;

    private final CatalogStore catalogStore;
    private final Archive archive;
    private final LogCutResolver cuts;
    private final WorkerClient workers;
    private final TableFunctionResolver tableFunctions;
    private final ViewRouter views;
    private final SummaryAdvisor summaryAdvisor;
    private final QueryStatistics statistics = new QueryStatistics();
    private final MemoryPool memory;
    private final UserLimits userLimits;
    private final CpuThrottle cpuThrottle =
            new CpuThrottle(Runtime.getRuntime().availableProcessors(), Ticker.systemTicker(), LockSupport::parkNanos);
    private final TailEstimates tailRowCounts = new TailEstimates();
    private final JoinSideCache joinSides = new JoinSideCache(HeapLimit.JOIN_SIDES.getBytes());
    private final Semaphore catalogChanges = new Semaphore(1);
    private final Thread adoptionThread =
            Thread.ofVirtual().name("catalog-adoption").unstarted(this::adoptCatalogVersions);
    private final Subscription subscription;
    private final Thread samplingThread;

    private Coordinator(
            MetadataClient metadata,
            RpcClient rpc,
            LogClient log,
            Archive archive,
            MemoryPool memory,
            Settings settings) {
        this.archive = archive;
        catalogStore = metadata.getCatalogStore();
        cuts = new LogCutResolver(
                metadata.getClusterInfo(),
                catalogStore,
                metadata.getPinRegistry(),
                log,
                metadata.getClock(),
                settings.get(MetadataSettings.CUT_RETENTION),
                settings.get(CoordinatorSettings.MAX_BATCH_DELAY));
        workers = new WorkerClient(
                rpc, metadata.getMembership(), metadata.getClusterInfo().shardCount(), settings);
        tableFunctions = new CutOffsetsFunction(cuts, archive, workers);
        this.memory = memory;
        userLimits = new UserLimits(settings);
        views = new ViewRouter(new CacheClient(workers));
        summaryAdvisor = new SummaryAdvisor(archive, new MaintenanceClient(rpc, metadata), settings);
        samplingThread = Thread.ofVirtual().name("cut-sampling").unstarted(cuts::sampleCuts);
        subscription = catalogStore.addListener(_ -> catalogChanges.release());
    }

    /** Returns without waiting for other nodes. The caller closes {@code log} and {@code archive}. */
    public static Coordinator start(
            MetadataClient metadata,
            RpcClient rpc,
            LogClient log,
            Archive archive,
            MemoryPool memory,
            Settings settings) {
        Coordinator coordinator = new Coordinator(metadata, rpc, log, archive, memory, settings);
        coordinator.adoptionThread.start();
        return coordinator;
    }

    /** Starts the periodic cuts that {@link CutResolver#resolveTime} needs. */
    public void startCutSampling() {
        samplingThread.start();
    }

    public CutResolver getCutResolver() {
        return cuts;
    }

    public QueryStatistics getStatistics() {
        return statistics;
    }

    public QueryRunner getQueryRunner() {
        return this::runPlan;
    }

    /** Returns the number of the table's changes that {@code cut} reads from the log. */
    public long countTailChanges(TableEntry table, PinnedCut cut) {
        return workers.countChanges(
                table,
                SplitPlanner.getTailRanges(
                        table.definition(),
                        archive.loadCoverage(table),
                        cut.getCut().positions()));
    }

    private BatchStream runPlan(PlanNode plan, PinnedCut cut, QueryOptions options) {
        boolean hidesCounts = Plans.hidesRows(plan);
        try (UserLimits.Usage usage = userLimits.new Usage(options.userName(), hidesCounts);
                QueryStatistics.Call call = statistics.new Call(options, hidesCounts)) {
            Function<QueryOptions, BatchStream> query = used -> cpuThrottle.runQuery(
                    () -> memory.runQuery(budget -> runAttempt(plan, cut, used, budget, usage, call)));
            try {
                return query.apply(options);
            } catch (SonmarException e) {
                if (e.getState() != SqlState.OUT_OF_MEMORY
                        || e instanceof PoolExhaustedException
                        || !call.hasUsedCache()) {
                    throw e;
                }
                // The rows of a cache have to fit in memory, while the ordinary plan spills.
                return query.apply(
                        new QueryOptions(options.userName(), options.timeZone(), false, options.statement()));
            }
        }
    }

    private BatchStream runAttempt(
            PlanNode plan,
            PinnedCut cut,
            QueryOptions options,
            MemoryBudget budget,
            UserLimits.Usage usage,
            QueryStatistics.Call call) {
        EvaluationContext context = new EvaluationContext(
                cut.getCut().timestampMicros(), options.timeZone(), cuts.formatToken(cut.getCut()));
        usage.resetScannedBytes();
        // The plan has run when its stream is returned, so a slow client holds nothing on the workers.
        try (QueryExchange exchange = new QueryExchange(workers, budget)) {
            SummaryScanner summaries =
                    new SummaryScanner(archive, cut, workers, exchange, budget, usage, summaryAdvisor);
            FragmentRunner runner = new CutFragmentRunner(
                    cut,
                    options,
                    plan instanceof PlanNode.Explain,
                    archive,
                    workers,
                    views,
                    summaries,
                    budget,
                    exchange,
                    usage,
                    call,
                    tailRowCounts,
                    ConcurrentHashMap.newKeySet());
            JoinSideCache.Scope joinSideScope = options.cacheEnabled()
                    ? joinSides.createScope(cut::findTableVersion, options.timeZone())
                    : JoinSideCache.DISABLED;
            BatchStream rows = new PlanExecutor(runner, tableFunctions, context, budget, joinSideScope).execute(plan);
            call.recordSuccess();
            return rows.onClose(budget::close);
        }
    }

    @Override
    public void close() {
        subscription.close();
        samplingThread.interrupt();
        adoptionThread.interrupt();
        summaryAdvisor.close();
        cuts.close();
    }

    /** Adopts a version once its snapshots are loaded, so that no query waits for the object store after a tiering commit. */
    private void adoptCatalogVersions() {
        Catalog loaded = Catalog.EMPTY;
        try {
            while (true) {
                catalogChanges.acquire();
                catalogChanges.drainPermits();
                try {
                    Catalog catalog = catalogStore.getCached();
                    loadNewSnapshots(catalog, loaded);
                    loaded = catalog;
                    cuts.adopt(catalog);
                } catch (SonmarException e) {
                    LOGGER.warn("Cannot adopt the latest catalog version yet: {}", e.getMessage());
                    catalogChanges.release();
                    Thread.sleep(ADOPTION_RETRY_DELAY);
                }
            }
        } catch (InterruptedException e) {
            LOGGER.debug("Stopped following the catalog");
        }
    }

    /** Leaves the snapshot of an idle table to its first query. */
    private void loadNewSnapshots(Catalog catalog, Catalog loaded) {
        try (TaskGroup loads = new TaskGroup(SNAPSHOT_LOAD_PARALLELISM)) {
            for (TableEntry table : catalog.getTables()) {
                boolean isLoaded = table.archive() == null
                        || loaded.findTable(table.definition().id())
                                .filter(earlier -> earlier.getSnapshotId() == table.getSnapshotId()
                                        && Objects.equals(earlier.definition(), table.definition()))
                                .isPresent();
                if (!isLoaded && table.findIdleGroup(catalog.getIdleGroups()).isEmpty()) {
                    loads.submit(() -> loadSnapshot(table));
                }
            }
            loads.awaitCompletion();
        }
    }

    /** A damaged table fails its own queries. Waiting for it would keep this gateway's pin, and so stop all expiry. */
    private void loadSnapshot(TableEntry table) {
        try {
            archive.loadCoverage(table);
            archive.loadSummaries(table);
            archive.loadSnapshot(table).loadNewManifests();
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            LOGGER.error(
                    "The archive of table {} is damaged: {}", table.definition().name(), e.getMessage());
        }
    }
}
