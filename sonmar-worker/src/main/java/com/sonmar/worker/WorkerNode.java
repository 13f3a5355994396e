package com.sonmar.worker;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.archive.maintenance.MaintenanceHints;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Loops;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.dispatch.PartitionClient;
import com.sonmar.dispatch.ServingGroup;
import com.sonmar.dispatch.WorkerAssignment;
import com.sonmar.dispatch.WorkerClient;
import com.sonmar.dispatch.WorkerPeers;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.dispatch.WorkerProtocol.BlockPage;
import com.sonmar.dispatch.WorkerProtocol.BlockRequest;
import com.sonmar.dispatch.WorkerProtocol.CountRequest;
import com.sonmar.dispatch.WorkerProtocol.ViewTransfer;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.FragmentCache;
import com.sonmar.incremental.IncrementalSettings;
import com.sonmar.incremental.LookupPreloader;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.segment.PartitionPeers;
import com.sonmar.incremental.segment.RowScheduler;
import com.sonmar.incremental.segment.StoreContext;
import com.sonmar.incremental.view.CheckpointStore;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.log.LogClient;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.OffloadingLogClient;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.TableEntry;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import com.sonmar.union.ChangeReader;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import com.sonmar.union.SplitReader;
import com.sonmar.union.tail.SharedLogReader;
import com.sonmar.union.tail.TailCounter;
import com.sonmar.union.tail.TailStore;
import com.sonmar.union.tail.TailView;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The worker role. It holds only what it can recompute from the log and the archive. */
public final class WorkerNode implements RoleService {
    private static final Duration CHUNK_ERASURE_INTERVAL = Duration.ofMinutes(30);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);
    private static final Duration OWNERSHIP_INTERVAL = Duration.ofMillis(200);
    private static final Duration ISOLATION_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration BLOCK_READ_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_LONG_FILL_COUNT = HeapLimit.scaleCount(2L << 30, 2, 4);
    private static final Duration FILL_QUEUE_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_COUNTED_TABLE_COUNT = 16;
    private static final int MAX_COUNTED_SHARD_COUNT = 16;
    private static final Duration IDLE_TAIL_TIMEOUT = Duration.ofSeconds(30);

    /** The heap for Parquet chunks, relative to the column cache. They serve the key locator and concurrent first reads. */
    private static final double CHUNK_CACHE_RATIO = 0.25;

    private final NodeContext context;
    private final RemoteLogClient walClient;
    private final LogClient log;
    private final ObjectStore store;
    private final Archive archive;
    private final TailStore tails;
    private final TailCounter tailCounter;
    private final FollowerScheduler followers;
    private final DependencyProbes probes;
    private final IsolationMonitor isolation;
    private final ColumnCache columnCache;
    private final SharedLogReader sharedLog;
    private final WorkerClient workers;
    private final FragmentCache cache;
    private final WarmUp warmUp;
    private final LookupPreloader lookups;
    private final @Nullable Subscription catalogSubscription;
    private final ShardOwnership ownership;
    private final ScanScheduler scheduler =
            new ScanScheduler(ScanScheduler.limitByHeap(Runtime.getRuntime().availableProcessors()));
    private final ScanResources resources;
    private final ScanRegistry scans = new ScanRegistry();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private final ScanAdmission fillAdmission = new ScanAdmission(MAX_LONG_FILL_COUNT, FILL_QUEUE_TIMEOUT);
    private volatile Set<Integer> ownedShards = Set.of();

    private WorkerNode(NodeContext context) {
        this.context = context;
        Settings settings = context.settings();
        walClient = context.self().role() == Role.SCANNER
                ? RemoteLogClient.startOnFirstUse(context.rpcClient(), context.metadata(), settings)
                : RemoteLogClient.start(context.rpcClient(), context.metadata(), settings);
        store = new ObjectStore(settings);
        log = new OffloadingLogClient(
                walClient, new OffloadStore(store, context.metadata().getClusterInfo()));
        archive = new Archive(store);
        SpillableMemory memory = SpillableMemory.create(settings, context.dataDirectory());
        sharedLog = new SharedLogReader(log);
        tails = new TailStore(sharedLog, archive, memory);
        tailCounter = new TailCounter(sharedLog);
        ArchiveReader archiveReader = new ArchiveReader(store, (long)
                (CHUNK_CACHE_RATIO * HeapLimit.getConfiguredBytes(settings, ArchiveSettings.HEAP_CACHE_FRACTION)));
        columnCache = new ColumnCache(archiveReader, settings, context.dataDirectory());
        KeyLocator locator = new KeyLocator(archiveReader, memory, settings);
        SplitReader reader = new SplitReader(tails, archiveReader, columnCache, locator);

        lookups = new LookupPreloader(archive, reader);
        catalogSubscription = context.self().role() == Role.WORKER
                ? context.metadata()
                        .getCatalogStore()
                        .addListener(catalog -> lookups.preloadLookups(catalog::findTable))
                : null;
        resources = new ScanResources(
                reader,
                scheduler,
                new ScanAdmission(
                        settings.get(WorkerSettings.MAX_LONG_SCANS), settings.get(WorkerSettings.QUEUE_TIMEOUT)),
                MemoryPool.create(settings, context.dataDirectory()),
                false);

        workers = new WorkerClient(
                context.rpcClient(), context.metadata().getMembership(), log.getShardCount(), settings);
        probes = new DependencyProbes(context, log, store, memory, workers::getAssignment);
        isolation = new IsolationMonitor(probes, System::nanoTime);
        ChangeReader changes = new ChangeReader(archive, tails, archiveReader, columnCache, locator);
        cache = new FragmentCache(
                new StoreContext(
                        new TableSnapshots(
                                archive,
                                () -> context.metadata().getCatalogStore().getCached()),
                        reader,
                        changes,
                        memory,
                        new RowScheduler(),
                        new PartitionClient(context.rpcClient(), workers, context.self()),
                        settings.get(IncrementalSettings.MAX_KEYED_ROWS),
                        Math.min(
                                settings.get(IncrementalSettings.DISK_SIZE),
                                context.dataDirectory().toFile().getUsableSpace() / 3)),
                log,
                tails,
                new WorkerPeers(
                        workers,
                        context.self(),
                        resources.memory(),
                        this::callCache,
                        new MaintenanceHints(new MaintenanceClient(context.rpcClient(), context.metadata()))::sendHint),
                this::scanHistory,
                settings);
        followers =
                new FollowerScheduler(context, log, archive, tails, () -> ownedShards, cache::findRequiredTailStart);
        warmUp = new WarmUp(
                context,
                log,
                tails,
                changes,
                cache,
                cache.enableRecovery(
                        new CheckpointStore(
                                store,
                                context.metadata().getClusterInfo().getObjectPrefix(),
                                context.self().name(),
                                context.metadata().getClock()),
                        settings.get(MetadataSettings.CUT_RETENTION)));
        ownership = new ShardOwnership(context.self(), this::setOwnedSlots, this::startWarmUp);
        MeterRegistry meters = context.meterRegistry();
        meters.gauge("sonmar.query.memory.bytes", resources.memory(), MemoryPool::getReservedBytes);
        meters.gauge("sonmar.query.spilled.bytes", resources.memory(), MemoryPool::getSpilledBytes);
        meters.gauge("sonmar.query.memory.queued", resources.memory(), MemoryPool::getQueuedCount);
        meters.gauge("sonmar.worker.queued.scans", resources.admission(), ScanAdmission::getQueuedCount);
        meters.gauge("sonmar.worker.native.bytes", memory, SpillableMemory::getNativeBytes);
        meters.gauge("sonmar.worker.native.resident.bytes", memory, SpillableMemory::getResidentBytes);
        meters.gauge("sonmar.worker.spilled.bytes", memory, SpillableMemory::getSpilledBytes);
        meters.gauge("sonmar.worker.cache.bytes", cache, FragmentCache::getStateBytes);
        meters.gauge("sonmar.worker.segment.bytes", cache, FragmentCache::getSegmentBytes);
        meters.gauge("sonmar.worker.scans", scans, ScanRegistry::getScanCount);
    }

    public static WorkerNode start(NodeContext context) {
        WorkerNode node = new WorkerNode(context);
        RpcServer server = context.rpcServer();

        node.registerWork(
                WorkerProtocol.START,
                request -> node.scans.start(request.scanId(), spills -> node.scanFragment(request, spills)));
        node.registerWork(WorkerProtocol.CALL_CACHE, message -> {
            long arrivalNanos = System.nanoTime();
            return node.scans.start(message.scanId(), _ -> node.answerCacheRequest(message.request(), arrivalNanos));
        });
        node.registerWork(
                WorkerProtocol.START_EXCHANGE,
                request -> node.scans.start(
                        request.scanId(),
                        spills -> new ExchangeScan(request, node::readBlocks).runScan(node.resources, spills)));
        node.registerWork(
                WorkerProtocol.PRELOAD_ROWS,
                preloads -> CompletableFuture.supplyAsync(() -> node.preloadRows(preloads), node.threads));
        node.registerWork(WorkerProtocol.RENEW, scanId -> CompletableFuture.completedFuture(node.scans.renew(scanId)));
        node.registerWork(WorkerProtocol.POLL, node.scans::poll);
        node.registerWork(WorkerProtocol.COUNT_CHANGES, node::countChanges);
        node.registerWork(WorkerProtocol.ESTIMATE_ROWS, node::estimateRowCount);
        node.registerWork(
                WorkerProtocol.GET_WORKING_SET,
                _ -> CompletableFuture.supplyAsync(node.warmUp::describeWorkingSet, node.threads));
        node.registerWork(
                WorkerProtocol.COPY_PARTITIONS,
                request -> CompletableFuture.supplyAsync(() -> node.copyPartitions(request), node.threads));
        node.registerWork(
                WorkerProtocol.SEND_VIEWS,
                transfer -> CompletableFuture.supplyAsync(() -> node.sendViews(transfer), node.threads));
        server.register(WorkerProtocol.GET_STATUS, _ -> CompletableFuture.completedFuture(node.ownership.getStatus()));
        server.register(WorkerProtocol.READ_BLOCKS, node.scans::readBlocks);
        server.register(WorkerProtocol.CANCEL, scanId -> CompletableFuture.completedFuture(node.scans.cancel(scanId)));
        server.register(WorkerProtocol.PROBE_DEPENDENCIES, _ -> node.probes.answerPeer());
        node.threads.execute(() ->
                Loops.repeatUntilInterrupted("The worker's maintenance", MAINTENANCE_INTERVAL, node::runMaintenance));
        node.threads.execute(() -> Loops.repeatUntilInterrupted(
                "The isolation check", ISOLATION_CHECK_INTERVAL, node.isolation::updateIsolation));
        node.threads.execute(() -> Loops.repeatUntilInterrupted(
                "The erasure of deleted files' chunks",
                CHUNK_ERASURE_INTERVAL,
                () -> node.columnCache.eraseDeletedFiles(node.store)));
        if (context.self().role() == Role.WORKER) {
            node.threads.execute(node.followers);
            node.threads.execute(() -> Loops.repeatUntilInterrupted(
                    "The update of the owned shards", OWNERSHIP_INTERVAL, node::updateOwnership));
        }
        return node;
    }

    @Override
    public boolean isReady() {
        return (context.self().role() != Role.WORKER || ownership.hasEndedWarmUp(System.nanoTime()))
                && !isolation.isIsolated();
    }

    /** The worker serves its shards and views until their new owners are warm. */
    @Override
    public boolean isDrained() {
        return ownership.getStatus().shardSlots().isEmpty();
    }

    @Override
    public void close() {
        if (catalogSubscription != null) {
            catalogSubscription.close();
        }
        threads.shutdownNow();
        scans.close();
        cache.close();
        sharedLog.close();
        scheduler.close();
        columnCache.close();
        walClient.close();
        store.close();
    }

    /** Registers a method that this node refuses while it is isolated. */
    private <Q, R> void registerWork(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        context.rpcServer().register(method, request -> isolation.admitCall(() -> handler.apply(request)));
    }

    /** The reply's memory is reserved until its last page has been taken. */
    private ScanResult answerCacheRequest(CacheRequest request, long arrivalNanos) {
        long startNanos = RefreshStage.THREAD_WAIT.recordSince(arrivalNanos);
        ScanResult result =
                cache.createBudget().closeOnFailure(memory -> ScanResult.of(callCache(request, memory), memory));
        if (request instanceof CacheRequest.PanelRefresh) {
            RefreshStage.REFRESH.recordSince(startNanos);
        }
        return result;
    }

    private CacheResult callCache(CacheRequest request, MemoryBudget resultMemory) {
        CacheResult result = cache.handleRequest(request, resultMemory);
        if (result.hasOutput() || result.getOutcome() == CacheOutcome.COLD) {
            scheduler.recordCacheHit();
        }
        if (request instanceof CacheRequest.PanelRefresh
                && result.getOutcome().toCacheUse().kind() == CacheUse.Kind.NEW_VIEW) {
            context.meterRegistry()
                    .counter(
                            "sonmar.worker.new.views",
                            "source",
                            result.getOutcome()
                                    .name()
                                    .substring("FROM_".length())
                                    .toLowerCase(Locale.ROOT))
                    .increment();
        }
        return result;
    }

    private boolean preloadRows(CacheRequest.Delta[] preloads) {
        try (MemoryBudget memory = cache.createBudget()) {
            Arrays.stream(preloads).forEach(preload -> callCache(preload, memory));
        }
        return true;
    }

    /** Returns the output of a scan for cubes, which has to fit in memory. */
    private List<Batch> scanHistory(TableCut cut, Fragment fragment) {
        try (MemoryBudget budget = resources.memory().createRefreshBudget()) {
            MemoryBudget.Reservation reservation = budget.createReservation();
            List<Split> splits = SplitPlanner.planSplits(
                    archive, cut.entry(), cut.positions().toList(), fragment.bounds());
            List<Batch> batches = new ArrayList<>();
            workers.scan(cut.entry(), fragment, splits, WorkerProtocol.ScanPurpose.CACHE_FILL, budget)
                    .batches()
                    .forEach(batch -> {
                        reservation.grow(batch.getSizeInBytes());
                        batches.add(batch);
                    });
            return batches;
        }
    }

    private CompletableFuture<BlockPage> readBlocks(Member producer, BlockRequest request) {
        return producer.name().equals(context.self().name())
                ? scans.readBlocks(request)
                : context.rpcClient()
                        .call(producer.rpcAddress(), WorkerProtocol.READ_BLOCKS, request, BLOCK_READ_TIMEOUT);
    }

    private ScanResult scanFragment(WorkerProtocol.ScanRequest request, LongConsumer spillListener) {
        lookups.recordScan(request.table(), request.fragment(), request.splits());
        return FragmentScan.runScan(
                request,
                request.purpose() == WorkerProtocol.ScanPurpose.QUERY
                        ? resources
                        : resources.adaptForCache(fillAdmission),
                spillListener);
    }

    private CompletableFuture<long[][]> countChanges(CountRequest[] requests) {
        return CompletableFuture.supplyAsync(
                () -> TaskGroup.mapConcurrently(List.of(requests), MAX_COUNTED_TABLE_COUNT, this::countBucketChanges)
                        .toArray(long[][]::new),
                threads);
    }

    /** Monitoring asks for all tables, which must not make this worker follow the idle ones. */
    private long[] countBucketChanges(CountRequest request) {
        TableDefinition table = request.table().definition();
        List<LogRange> ranges = request.ranges().stream()
                .filter(range -> followers.mayHaveEntries(table.id(), range))
                .toList();
        long[] counts = new long[table.bucketCount()];
        for (long[] shardCounts :
                mapTails(request.table(), ranges, (range, tail) -> tailCounter.countChanges(table, range, tail))) {
            Arrays.setAll(counts, bucket -> counts[bucket] + shardCounts[bucket]);
        }
        return counts;
    }

    private CompletableFuture<Long> estimateRowCount(CountRequest request) {
        TableDefinition table = request.table().definition();
        return CompletableFuture.supplyAsync(
                () -> mapTails(
                                request.table(),
                                request.ranges(),
                                (range, tail) -> tailCounter.estimateRowCount(table, range, tail))
                        .stream()
                        .reduce(0L, Long::sum),
                threads);
    }

    /** Applies {@code counter} to each of {@code ranges}, and to as much of its tail as this worker has read. */
    private <T> List<T> mapTails(TableEntry table, List<LogRange> ranges, BiFunction<LogRange, TailView, T> counter) {
        return WorkerFailures.runMovableWork(() -> TaskGroup.mapConcurrently(
                ranges,
                MAX_COUNTED_SHARD_COUNT,
                range -> counter.apply(
                        range,
                        tails.getTail(table, range.shard(), range.start()).getView())));
    }

    /** Workers that start together restore the same saved views, and need all their time for their own loads. */
    private int sendViews(ViewTransfer transfer) {
        return ownership.hasBeenWarm() ? warmUp.sendViews(transfer) : 0;
    }

    private PartitionPeers.Reply copyPartitions(PartitionPeers.Request request) {
        PartitionPeers.Reply reply = cache.copyPartitions(request);
        context.meterRegistry()
                .counter("sonmar.worker.sent.partitions")
                .increment(reply.partitions().size());
        return reply;
    }

    private void runMaintenance() {
        scans.cancelAbandonedScans(System.nanoTime());
        tails.evictIdleTails(IDLE_TAIL_TIMEOUT);
    }

    private void updateOwnership() {
        WorkerAssignment assignment = workers.getAssignment();
        ServingGroup group = assignment.findGroup(context.self());
        sharedLog.setReaderIndex((int) assignment.listCacheWorkers().stream()
                .filter(peer -> peer.name().compareTo(context.self().name()) < 0)
                .count());
        ownership.applyPlan(
                new ShardOwnership.Plan(
                        assignment.isRegistered(context.self()),
                        group.getPlannedMembers(),
                        group.getHomeOwnerNames(),
                        Set.copyOf(group.listPlannedSlots(context.self())),
                        group::isAtPlannedOwner,
                        group::getTakeoverDelay),
                System.nanoTime());
    }

    private void setOwnedSlots(Set<Integer> slots) {
        ownedShards = listShards(slots);
        sharedLog.setOwnedShards(ownedShards);
        cache.setOwnedShards(ownedShards);
    }

    private Future<ShardOwnership.LoadResult> startWarmUp(Set<Integer> slots, List<Member> plannedMembers) {
        List<Member> peers = workers.getAssignment().listCacheWorkers().stream()
                .filter(peer -> !peer.equals(context.self()))
                .toList();
        ServingGroup group = workers.getAssignment().findGroup(context.self());
        Predicate<Set<Member>> isTakeover = running -> ownership.hasBeenWarm()
                && !group.isHeldBy(owner -> owner.equals(context.self()) || running.contains(owner));
        return threads.submit(() ->
                warmUp.loadShards(listShards(slots), plannedMembers, peers, isTakeover, !ownership.hasBeenWarm()));
    }

    private Set<Integer> listShards(Set<Integer> slots) {
        return IntStream.range(0, log.getShardCount())
                .filter(shard -> slots.contains(ServingGroup.getSlot(shard)))
                .boxed()
                .collect(Collectors.toSet());
    }
}
