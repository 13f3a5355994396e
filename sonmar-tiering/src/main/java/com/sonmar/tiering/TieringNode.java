package com.sonmar.tiering;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.maintenance.MaintenanceRequest;
import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.log.LogClient;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.OffloadingLogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.tiering.summary.CrashGuard;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * The tiering role. Rendezvous hashing over the tiering nodes says which one applies for a table's lease; a holder releases
 * its lease when the table is assigned to another node or dropped.
 */
public final class TieringNode implements RoleService {
    private static final Duration ASSIGNMENT_INTERVAL = Duration.ofMillis(250);
    private static final Duration MARKER_RETRY_INTERVAL = Duration.ofSeconds(2);
    private static final Duration MIN_EXPIRY_INTERVAL = Duration.ofSeconds(1);
    /** No table has this ID; the node that it is assigned to backs up the cluster, trims the log and deletes dropped tables. */
    private static final long SHARED_EXPIRY_ID = 0;
    /** Compaction reads a chunk once, so the heap is better spent on writers. */

    /** Each new lease starts with a sweep. Beyond this many at once, a sweep waits for its table's next expiry. */
    private static final int MAX_SWEEP_COUNT = 16;

    /** A small round mostly waits for the object store. */
    private static final int MAX_FIRST_ROUND_COUNT = 48;

    /** A node whose store is down becomes healthy after this time, and starts its tasks when the store is back. */
    private static final Duration MAX_VERIFICATION_WAIT = Duration.ofSeconds(3);

    private final Member self;
    private final TieringContext context;
    private final SharedRound sharedRound;
    private final LogOffloader offloader;
    private final LogClient walClient;
    private final Runnable closeLog;
    private final Map<Long, TableTask> tasks = new ConcurrentHashMap<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    private final long startNanos = System.nanoTime();

    private TieringNode(NodeContext node, LogClient log, Runnable closeLog) {
        this.closeLog = closeLog;
        walClient = log;
        self = node.self();
        Settings settings = node.settings();
        ObjectStore store = new ObjectStore(settings);
        ArchiveReader reader = new ArchiveReader(store, HeapLimit.TIERED_CHUNKS.getBytes());
        SpillableMemory memory = SpillableMemory.create(settings, node.dataDirectory());
        OffloadStore offloadStore = new OffloadStore(store, node.metadata().getClusterInfo());
        Archive archive = new Archive(store);
        TieringPeers peers = new TieringPeers(node.metadata().getMembership(), node.rpcClient(), self);
        StoreVerifier storeVerifier = new StoreVerifier(self.name(), store, node.metadata(), log, settings);
        offloader = new LogOffloader(
                log, offloadStore, peers, getExpiryInterval(settings).dividedBy(3), node.meterRegistry());
        BackupWriter backups = new BackupWriter(node.metadata(), log, archive, offloader, storeVerifier);
        context = new TieringContext(
                settings,
                node.metadata(),
                new OffloadingLogClient(log, offloadStore, TableLogReader.BACKGROUND_READ_BYTES),
                offloadStore,
                backups,
                storeVerifier,
                archive,
                reader,
                memory,
                new KeyLocator(reader, memory, settings),
                new WriterPool(settings.get(TieringSettings.THREAD_COUNT)),
                new CrashGuard(node.dataDirectory().resolve("running-jobs")),
                new IdleTableDetector(log, archive),
                new RecentValue<>(
                        Map.of(), _ -> Maps.uniqueIndex(backups.readBackedUpHistory(), TableHistory::tableId)),
                new Semaphore(MAX_SWEEP_COUNT),
                new Semaphore(MAX_FIRST_ROUND_COUNT, true),
                node.meterRegistry());
        sharedRound = new SharedRound(context, peers);
    }

    public static TieringNode start(NodeContext node) {
        RemoteLogClient log = RemoteLogClient.start(node.rpcClient(), node.metadata(), node.settings());
        return new TieringNode(node, log, log::close).startJobs(node);
    }

    /** Starts the role on a log client that the caller closes. */
    public static TieringNode startWithLog(NodeContext node, LogClient log) {
        return new TieringNode(node, log, () -> {}).startJobs(node);
    }

    static Duration getExpiryInterval(Settings settings) {
        Duration retention =
                Collections.max(List.of(MIN_EXPIRY_INTERVAL, settings.get(MetadataSettings.CUT_RETENTION)));
        return Collections.min(List.of(retention, settings.get(TieringSettings.EXPIRY_INTERVAL)));
    }

    private static Duration getIdleInterval(Settings settings) {
        return Comparators.max(
                settings.get(TieringSettings.INTERVAL),
                Comparators.min(
                        settings.get(TieringSettings.IDLE_INTERVAL), settings.get(MetadataSettings.CUT_RETENTION)));
    }

    @Override
    public boolean isReady() {
        return !executor.isShutdown()
                && !context.storeVerifier().isMarkerMissing()
                && (context.storeVerifier().hasReachedStore()
                        || System.nanoTime() - startNanos > MAX_VERIFICATION_WAIT.toNanos());
    }

    @Override
    public CompletableFuture<SonmarException> getFatalError() {
        return context.storeVerifier().getMismatch();
    }

    @Override
    public void checkDependencies() {
        context.storeVerifier().verifyStore();
        Futures.getResult(walClient.runCutRound());
    }

    @Override
    public boolean isDrained() {
        return tasks.isEmpty();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        tasks.values().forEach(TableTask::close);
        context.writerPool().close();
        context.crashGuard().close();
        context.archive().getStore().close();
        closeLog.run();
    }

    private TieringNode startJobs(NodeContext node) {
        node.rpcServer().register(MaintenanceRequest.METHOD, request -> {
            TableTask task = tasks.get(request.tableId());
            return task == null ? CompletableFuture.completedFuture(false) : task.submitProcedure(request);
        });
        registerPeerMethod(node, SharedRound.WRITE_PART, SharedRound.PartRequest::getTimeout, sharedRound::writePart);
        registerPeerMethod(node, LogOffloader.COPY_SHARDS, _ -> LogOffloader.COPY_TIMEOUT, offloader::copyShards);
        executor.execute(
                new PeriodicJob(
                                "Heartbeat",
                                getExpiryInterval(context.settings()),
                                context.storeVerifier()::writeHeartbeat)::runWithoutDelay);
        executor.execute(new PeriodicJob("Marker check", MARKER_RETRY_INTERVAL, () -> {
            if (context.storeVerifier().isMarkerMissing()) {
                context.storeVerifier().verifyStore();
            }
        }));
        executor.execute(new PeriodicJob("Task assignment", ASSIGNMENT_INTERVAL, this::updateTasks));
        executor.execute(new PeriodicJob("Backup and expiry", getExpiryInterval(context.settings()), () -> {
            if (isAssignedHere(SHARED_EXPIRY_ID)) {
                new Expiry(context).expireSharedState();
            }
        }));
        executor.execute(new PeriodicJob("Advance of idle tables", getIdleInterval(context.settings()), () -> {
            if (isAssignedHere(SHARED_EXPIRY_ID)) {
                context.idleTables().advanceIdleTables(context.metadata().getCatalogStore());
            }
        }));
        node.rpcServer()
                .register(
                        MaintenanceRequest.BACKUP_METHOD,
                        _ -> CompletableFuture.supplyAsync(this::backUpCluster, executor));
        LogTrimmer.Periods periods = new LogTrimmer.Periods(
                context.settings().get(TieringSettings.OFFLOAD_INTERVAL),
                getExpiryInterval(context.settings()),
                LogTrimmer.MAX_SHARD_IDLE_TIME);
        LogTrimmer trimmer = new LogTrimmer(
                walClient, context.offloadStore().getCuts(), new Expiry(context)::trimOffloadedLog, periods);
        executor.execute(new PeriodicJob(
                "Log offload", periods.getCheckInterval(), () -> trimmer.runCheck(isAssignedHere(SHARED_EXPIRY_ID))));
        return this;
    }

    private <Q, R> void registerPeerMethod(
            NodeContext node, RpcMethod<Q, R> method, Function<Q, Duration> getTimeout, Function<Q, R> handler) {
        node.rpcServer()
                .register(
                        method,
                        request -> TieringPeers.serveRequest(executor, getTimeout.apply(request), () -> {
                            context.storeVerifier().requireVerified();
                            return handler.apply(request);
                        }));
    }

    private boolean backUpCluster() {
        try {
            context.backups().writeBackup(true);
            context.storeVerifier().writeHeartbeat();
            return true;
        } catch (SonmarException e) {
            if (executor.isShutdown()) {
                return false;
            }
            throw e;
        }
    }

    private void updateTasks() {
        Catalog catalog = context.metadata().getCatalogStore().getCached();
        tasks.forEach((tableId, task) -> {
            if (!task.isRunning()
                    || !context.storeVerifier().isVerified()
                    || catalog.findTable(tableId).filter(task::hasOptionsOf).isEmpty()
                    || !isAssignedHere(tableId)) {
                tasks.remove(tableId);
                task.close();
            } else {
                // Two tables may have exchanged their names, so all old ones go before any new one is registered.
                task.getLag()
                        .removeOtherGauge(catalog.getTable(tableId).definition().name());
            }
        });
        if (catalog.getVersion() == 0 || context.storeVerifier().isMarkerMissing()) {
            return;
        }
        context.storeVerifier().requireVerified();
        for (TableEntry entry : catalog.getTables()) {
            TableDefinition table = entry.definition();
            if (!tasks.containsKey(table.id()) && isAssignedHere(table.id())) {
                context.metadata()
                        .getTaskLeases()
                        .tryAcquire(TaskNames.getTieringTask(table.id()))
                        .ifPresent(lease -> {
                            TableTask task = new TableTask(context, sharedRound, table, lease);
                            tasks.put(table.id(), task);
                            task.startJobs();
                        });
            }
            if (tasks.get(table.id()) instanceof TableTask task) {
                task.getLag().registerGauge(table.name());
            }
        }
        for (CatalogObject.View view : catalog.getViews()) {
            if (view.summary() instanceof DeclaredSummary summary
                    && tasks.get(summary.tableId()) instanceof TableTask task) {
                task.startSummaryJob();
            }
        }
    }

    private boolean isAssignedHere(long tableId) {
        return context.metadata().getMembership().getMembers(Role.TIERING).stream()
                .map(Member::name)
                .max(Comparator.comparingLong(
                        name -> VectorHashes.hashLong(VectorHashes.hashLong(tableId) + name.hashCode())))
                .filter(self.name()::equals)
                .isPresent();
    }
}
