package com.sonmar.logserver;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.settings.Settings;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardDirectory;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.replication.EntryReader;
import com.sonmar.logserver.replication.FetchQueue;
import com.sonmar.logserver.replication.PeerMonitor;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.replication.RecordCopies;
import com.sonmar.logserver.replication.RelayedEpochStore;
import com.sonmar.logserver.replication.ReplicationContext;
import com.sonmar.logserver.replication.ReplicationOptions;
import com.sonmar.logserver.replication.Shard;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.wal.DiskIdentity;
import com.sonmar.logserver.wal.ShardRecordFiles;
import com.sonmar.logserver.wal.WriteAheadLog;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Member;
import com.sonmar.rpc.NodeAddress;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A log node's protocol: assembles its shards and drives their periodic work, all on one event loop. */
public final class LogServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogServer.class);
    private static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(1);

    private final ServerEnvironment environment;
    private final ReplicationContext context;
    private final ShardSet shards;
    private final RequestRouter router;

    /** The data shards and the commit shard. */
    private final int shardCount;

    private final String logId;
    private final Duration scrubInterval;
    private final List<Long> startPositions;

    private final Set<Integer> shardsBeingCreated = new HashSet<>();
    private volatile boolean isReady;
    private volatile boolean isIsolated;
    private volatile boolean isDraining;
    private volatile boolean isDrained;
    private volatile boolean isWritable = true;
    private volatile long writableNodeCount;
    private volatile long walBytes;
    private volatile double slowSyncSeconds;
    private volatile long ledShardCount;
    private volatile boolean isCommitLeader;
    private volatile double idempotencyUsage;
    private double keyDiskUsage;
    private boolean isStopped;

    /** Replays the write-ahead log, blocking. No shard opens below its position in {@code minPositions}. */
    public LogServer(
            ServerEnvironment environment,
            Member member,
            ClusterInfo cluster,
            List<Long> minPositions,
            Settings settings)
            throws IOException {
        this.environment = environment;
        shardCount = cluster.shardCount() + 1;
        logId = cluster.logId();
        scrubInterval = settings.get(LogServerSettings.SCRUB_INTERVAL);
        startPositions = cluster.startPositions();
        EventLoop loop = environment.loop();
        long diskId = DiskIdentity.bindToLog(environment.disk(), cluster.logId(), environment.random());
        Replica self = new Replica(member.name(), member.incarnation(), diskId, member.zone(), member.rpcAddress());
        WriteAheadLog wal = new WriteAheadLog(
                loop,
                environment.disk(),
                environment.writeExecutor(),
                environment.readExecutor(),
                environment.random(),
                LogServerSettings.getWalOptions(settings),
                EntryStore::createStateBuilder);
        EntryStore store = new EntryStore(loop, wal, shardCount, LogServerSettings.getCacheBytes(settings));
        ReplicationOptions options = LogServerSettings.getReplicationOptions(settings);
        PeerMonitor peers = new PeerMonitor(self, loop, environment.rpcClient(), options, shardCount);
        EpochStore epochStore = new RelayedEpochStore(environment.epochStore(), loop, environment.rpcClient(), peers);
        context = new ReplicationContext(
                self,
                loop,
                environment.readExecutor(),
                environment.rpcClient(),
                new FetchQueue(loop, environment.rpcClient()),
                new ShardDirectory(loop, epochStore, shardCount),
                wal,
                store,
                new RecordCopies(loop, environment.writeExecutor(), new ShardRecordFiles(environment.disk())),
                peers,
                options,
                minPositions,
                environment.meters());
        EntryReader reader = new EntryReader(loop, store);
        shards = new ShardSet(context, reader, cluster.shardCount());
        router = new RequestRouter(environment, context, shards, reader);
    }

    public void start() {
        context.loop().execute(() -> {
            context.directory().start(this::applyRecord);
            runTick();
            expireWriteRecords();
            scheduleIdentityScrub();
        });
        router.registerClientMethods();
        router.registerPeerMethods(this::getStatus);
        Gauge.builder("sonmar.log.wal.bytes", () -> walBytes).register(context.meters());
        FunctionCounter.builder("sonmar.log.slow.sync", this, server -> server.slowSyncSeconds)
                .baseUnit("seconds")
                .register(context.meters());
        Gauge.builder("sonmar.log.disk.writable", () -> isWritable ? 1 : 0).register(context.meters());
        Gauge.builder("sonmar.log.writable.nodes", () -> writableNodeCount).register(context.meters());
        Gauge.builder("sonmar.log.led.shards", () -> ledShardCount).register(context.meters());
        Gauge.builder("sonmar.log.commit.leader", () -> isCommitLeader ? 1 : 0).register(context.meters());
        Gauge.builder("sonmar.log.idempotency.usage", () -> idempotencyUsage).register(context.meters());
    }

    /**
     * Returns whether, at some time since this start and since it last found damage, every shard was open on three live
     * replicas that had verified all its sealed entries. By then no epoch depends on this node's earlier incarnations.
     * It is thread-safe.
     */
    public boolean isReady() {
        return isReady;
    }

    /** Returns whether this node has no working connections with any other log node. It is thread-safe. */
    public boolean isIsolated() {
        return isIsolated;
    }

    /** Returns false while this node's disk refuses appends. It is thread-safe. */
    public boolean isWritable() {
        return isWritable;
    }

    /** Makes the other nodes place this node's shards elsewhere. It is thread-safe. */
    public void startDrain() {
        isDraining = true;
    }

    /** Returns whether every shard has three complete replicas on other nodes. It is thread-safe. */
    public boolean isDrained() {
        return isDrained;
    }

    /** Stops taking part in the protocol, so that the other nodes take over. It must be called on the loop. */
    void stop() {
        isStopped = true;
        isReady = false;
        context.directory().stop();
        router.stop();
        shards.stop();
    }

    private void applyRecord(ShardRecord record) {
        if (!isStopped) {
            shards.applyRecord(record);
        }
    }

    private void scheduleIdentityScrub() {
        EventLoop loop = context.loop();
        Runnable scrub = () ->
                DiskIdentity.scrubFile(environment.disk(), logId, context.self().diskId());
        loop.schedule(
                scrubInterval,
                () -> loop.handleResult(
                        CompletableFuture.runAsync(scrub, environment.readExecutor()),
                        _ -> scheduleIdentityScrub(),
                        failure -> {
                            throw failure;
                        }));
    }

    private PeerProtocol.NodeStatus getStatus() {
        List<Long> liveIncarnations = context.peers().getLiveStatuses().stream()
                .map(status -> status.replica().incarnation())
                .toList();
        List<PeerProtocol.ShardStatus> shardStatuses = IntStream.range(0, shardCount)
                .mapToObj(shards::findShard)
                .map(shard -> shard == null ? new PeerProtocol.ShardStatus(0, 0, 0) : shard.getStatus())
                .toList();
        return new PeerProtocol.NodeStatus(
                context.self(),
                context.wal().isWritable(),
                context.wal().getHeadroomBytes(),
                needsTrim(context.wal().getFreeBytes(), walBytes),
                context.wal().hasRoomForDdl(),
                keyDiskUsage < 1,
                context.wal().isSlow(),
                isDraining,
                liveIncarnations,
                context.peers().listUnreachableAddresses(),
                context.peers().listDelayedAddresses(),
                shardStatuses);
    }

    private void runTick() {
        if (isStopped) {
            return;
        }
        context.loop().schedule(ReplicationOptions.TICK_INTERVAL, this::runTick);
        // A node whose metadata session has expired is still a replica.
        Set<NodeAddress> addresses =
                new LinkedHashSet<>(environment.memberAddresses().get());
        shards.getKnownShards()
                .forEach(shard -> shard.getRecord().getHolders().forEach(node -> addresses.add(node.address())));
        context.peers().runTick(getStatus(), addresses);
        for (int index = 0; index < shardCount; index++) {
            refreshIfStale(index);
            if (context.directory().isAbsent(index)) {
                createShard(index);
            }
        }
        shards.runTick();
        context.store().updateDiskSpace();
        if (!context.wal().isVerified() || shards.getKnownShards().stream().anyMatch(Shard::hasCorruptEntry)) {
            isReady = false;
        } else if (!isReady && shards.allMatch(Shard::isHealthy)) {
            LOGGER.info("log node {} is ready", context.self().name());
            isReady = true;
        }
        isDrained = isDraining && shards.allMatch(Shard::isReplicatedElsewhere);
        isIsolated = context.peers().isIsolated();
        isWritable = context.wal().isWritable();
        writableNodeCount = context.peers().getLiveStatuses().stream()
                .filter(PeerProtocol.NodeStatus::isWritable)
                .count();
        slowSyncSeconds = context.wal().getSlowBatchSeconds();
        walBytes = context.wal().getUsedBytes();
        isCommitLeader =
                shards.findShard(shardCount - 1) instanceof Shard<?> commitShard && commitShard.findRole() != null;
        ledShardCount = IntStream.range(0, shardCount - 1)
                .mapToObj(shards::findShard)
                .filter(shard -> shard != null && shard.isLeader())
                .count();
        keyDiskUsage = context.store().computeKeyDiskUsage();
        idempotencyUsage = Math.max(
                keyDiskUsage,
                (double) context.store().getHeapBytes()
                        / context.options().keys().maxHeapBytes());
    }

    private void refreshIfStale(int index) {
        ShardRecord record = context.directory().findRecord(index);
        int version = record == null ? 0 : record.version();
        if (context.peers().getLiveStatuses().stream()
                .anyMatch(status -> status.shards().get(index).recordVersion() > version)) {
            context.directory().refresh(index);
        }
    }

    private void createShard(int index) {
        checkState(
                !context.store().hasEntries(index),
                "the metadata has no record of shard %s, although this node has entries of it",
                index);
        if (shardsBeingCreated.add(index)) {
            long startPosition = index < startPositions.size() ? startPositions.get(index) : 0;
            Shard.createFirstEpoch(context, index, startPosition, () -> shardsBeingCreated.remove(index));
        }
    }

    private void expireWriteRecords() {
        shards.expireWriteRecords();
        context.loop().schedule(EXPIRY_INTERVAL, this::expireWriteRecords);
    }

    /** Returns whether the log takes over three quarters of its space. No trim helps a disk that others have filled. */
    private static boolean needsTrim(long freeBytes, long usedBytes) {
        return freeBytes < usedBytes / 3 && freeBytes + usedBytes > 0;
    }
}
