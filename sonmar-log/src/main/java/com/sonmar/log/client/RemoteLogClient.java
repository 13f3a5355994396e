package com.sonmar.log.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.Barrier;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutPositions;
import com.sonmar.log.CutRound;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.LogSettings;
import com.sonmar.log.LogSpace;
import com.sonmar.log.LogState;
import com.sonmar.log.PollResult;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RequestRegistration;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableListing;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.ShardDirectory;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.log.runtime.ThreadEventLoop;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The client of a cluster's log nodes. A process needs only one. */
public final class RemoteLogClient implements LogClient, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemoteLogClient.class);

    private final ClientContext context;
    private final CutRoundRunner cutRoundRunner;
    private final PartStager partStager;
    private final CommitSender commitSender;
    /** Null in a client of a log that has no catalog. */
    private final @Nullable BarrierWriter barrierWriter;

    private volatile boolean mayHaveLegacyKeys = true;

    /**
     * Creates a client that runs on {@code loop}. Closing the client closes a {@link ThreadEventLoop}.
     *
     * @param producerId unique among all clients, past and present
     */
    public RemoteLogClient(
            EventLoop loop,
            InstantSource clock,
            RpcClient rpc,
            EpochStore epochStore,
            int shardCount,
            long producerId,
            Settings settings) {
        this(loop, clock, rpc, epochStore, shardCount, producerId, settings, null, ShardDirectory::start);
    }

    private RemoteLogClient(
            EventLoop loop,
            InstantSource clock,
            RpcClient rpc,
            EpochStore epochStore,
            int shardCount,
            long producerId,
            Settings settings,
            @Nullable CatalogStore catalog,
            BiConsumer<ShardDirectory, Consumer<ShardRecord>> startDirectory) {
        context = new ClientContext(
                loop,
                clock,
                rpc,
                new ShardDirectory(loop, epochStore, shardCount + 1),
                settings.get(LogSettings.REQUEST_TIMEOUT),
                Stream.<Set<ShardCall<?, ?>>>generate(LinkedHashSet::new)
                        .limit(shardCount + 1)
                        .toList(),
                new ArrayList<>(Collections.nCopies(shardCount, 0L)));
        cutRoundRunner = new CutRoundRunner(context);
        barrierWriter = catalog == null ? null : new BarrierWriter(this, catalog, this::appendBarrier);
        if (catalog != null) {
            CatalogCommitter.connectCatalog(catalog, this);
        }
        partStager = new PartStager(context, settings.get(LogSettings.MAX_PENDING_BYTES));
        commitSender = new CommitSender(context, producerId);
        loop.execute(() -> startDirectory.accept(context.directory(), this::onRecord));
    }

    /** Starts a client on a thread of its own. It does not wait for the log nodes. */
    public static RemoteLogClient start(RpcClient rpc, MetadataClient metadata, Settings settings) {
        return createClient(rpc, metadata, settings, ShardDirectory::start);
    }

    /** Is like {@link #start}, but watches the shards only from the first request on. */
    public static RemoteLogClient startOnFirstUse(RpcClient rpc, MetadataClient metadata, Settings settings) {
        return createClient(rpc, metadata, settings, ShardDirectory::startOnFirstUse);
    }

    private static RemoteLogClient createClient(
            RpcClient rpc,
            MetadataClient metadata,
            Settings settings,
            BiConsumer<ShardDirectory, Consumer<ShardRecord>> startDirectory) {
        return new RemoteLogClient(
                new ThreadEventLoop("log-client", failure -> LOGGER.error("a log client task failed", failure)),
                metadata.getClock(),
                rpc,
                metadata.getEpochStore(),
                metadata.getClusterInfo().shardCount(),
                new SecureRandom().nextLong(),
                settings,
                metadata.getCatalogStore(),
                startDirectory);
    }

    private void onRecord(ShardRecord record) {
        context.callsByShard().get(record.shard()).forEach(call -> call.onRecord(record));
        mayHaveLegacyKeys = mayHaveLegacyKeys
                && IntStream.range(0, getShardCount())
                        .mapToObj(context.directory()::findRecord)
                        .anyMatch(known -> known == null
                                || known.origin() == null
                                || known.keys().hasBlocks());
    }

    @Override
    public int getShardCount() {
        return context.committedEnds().size();
    }

    @Override
    public CompletableFuture<StagedPart> stagePart(LogPart part) {
        return stageParts(List.of(part)).getFirst();
    }

    @Override
    public List<CompletableFuture<StagedPart>> stageParts(List<LogPart> parts) {
        return partStager.stageParts(parts);
    }

    @Override
    public void retainPart(StagedPart part) {
        var _ = new LeaderCall<>(context, part.shard(), ClientProtocol.RETAIN_PART, part)
                .start(ShardCall.ATTEMPT_TIMEOUT);
    }

    @Override
    public CompletableFuture<CommitResult> commit(CommitRequest request) {
        return commitSender.commit(request);
    }

    @Override
    public CompletableFuture<Map<String, byte[]>> findOutcomes(List<String> idempotencyKeys) {
        var request = new ClientProtocol.FindOutcomes(
                idempotencyKeys.stream().map(WriteId.Keyed::ofKey).toList());
        return callCommitLeader(ClientProtocol.FIND_OUTCOMES, request)
                .thenApply(knownKeys -> CommitSender.selectOutcomes(idempotencyKeys, knownKeys));
    }

    @Override
    public CompletableFuture<Barrier> writeBarrier(long catalogVersion) {
        return barrierWriter == null
                ? appendBarrier(Barrier.createEmpty(catalogVersion))
                : barrierWriter.writeBarriers(catalogVersion);
    }

    private CompletableFuture<Barrier> appendBarrier(Barrier barrier) {
        return callCommitLeader(ClientProtocol.WRITE_BARRIER, barrier);
    }

    @Override
    public CompletableFuture<CutRound> runCutRound() {
        CompletableFuture<CutRound> result = new CompletableFuture<>();
        context.loop().executeUnordered(() -> cutRoundRunner.addWaiter(result));
        return result;
    }

    @Override
    public CompletableFuture<LogState> readState() {
        return readFreshState(null);
    }

    @Override
    public CompletableFuture<Optional<LogRegister>> readRegister(String name) {
        return readFreshState(name)
                .thenApply(state -> state.registers().stream().findFirst());
    }

    private CompletableFuture<LogState> readFreshState(@Nullable String registerName) {
        return runCutRound()
                .thenCompose(_ -> callCommitLeader(
                        ClientProtocol.READ_STATE,
                        new ClientProtocol.ReadState(cutRoundRunner.getRecordEnd(), registerName)));
    }

    @Override
    public CompletableFuture<CutPositions> findCut(List<Long> minPositions) {
        return callCommitLeader(ClientProtocol.FIND_CUT, toPositions(minPositions));
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest request) {
        return new ReadCall(context, request)
                .start(context.requestTimeout().plus(request.maxWait()))
                .thenApply(PollResult::read);
    }

    @Override
    public CompletableFuture<PollResult> pollShard(ReadRequest request, int readerIndex) {
        return new PollCall(context, request, readerIndex)
                .start(context.requestTimeout().plus(request.maxWait()));
    }

    @Override
    public CompletableFuture<TableListing> listTables(int shard, long fromPosition) {
        return new ListTablesCall(context, new ClientProtocol.ListTables(shard, fromPosition))
                .start(context.requestTimeout());
    }

    @Override
    public LogSpace getSpace() {
        return cutRoundRunner.getSpace();
    }

    @Override
    public CompletableFuture<Void> trim(List<Long> cutPositions) {
        return callCommitLeader(ClientProtocol.TRIM, toPositions(cutPositions)).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Long> readTrimPosition(int shard) {
        return callCommitLeader(ClientProtocol.TRIM, toPositions(Collections.nCopies(getShardCount(), 0L)))
                .thenApply(trimPositions -> trimPositions.values().get(shard));
    }

    private ClientProtocol.Positions toPositions(List<Long> positions) {
        checkArgument(
                positions.size() == getShardCount(),
                "positions %s do not match the shard count %s",
                positions,
                getShardCount());
        return new ClientProtocol.Positions(positions);
    }

    private <Q, R> CompletableFuture<R> callCommitLeader(RpcMethod<Q, R> method, Q request) {
        return new LeaderCall<>(context, context.getCommitShard(), method, request).start(context.requestTimeout());
    }

    @Override
    public boolean mayHaveLegacyKeys() {
        return mayHaveLegacyKeys;
    }

    @Override
    public CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey) {
        WriteId.Keyed id = WriteId.Keyed.ofRegistration(idempotencyKey);
        return findLegacyKey(
                        new ClientProtocol.FindLegacyKey(Math.floorMod(id.highBits(), getShardCount()), id, true, 0))
                .thenApply(reply ->
                        reply.isFound() ? Optional.of(decodeRegistration(reply.registration())) : Optional.empty());
    }

    @Override
    public CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part) {
        return findLegacyKey(new ClientProtocol.FindLegacyKey(shard, WriteId.ofPart(part), false, part.minPosition()))
                .thenApply(reply -> reply.isFound() ? OptionalLong.of(reply.rowCount()) : OptionalLong.empty());
    }

    private CompletableFuture<ClientProtocol.LegacyKeyReply> findLegacyKey(ClientProtocol.FindLegacyKey request) {
        return new LeaderCall<>(context, request.shard(), ClientProtocol.FIND_LEGACY_KEY, request)
                .start(context.requestTimeout());
    }

    private static RequestRegistration decodeRegistration(byte[] payload) {
        int digestEnd = Integer.BYTES + ByteBuffer.wrap(payload).getInt();
        return new RequestRegistration(
                Arrays.copyOfRange(payload, Integer.BYTES, digestEnd),
                Arrays.copyOfRange(payload, digestEnd, payload.length));
    }

    /** Ends the unfinished calls. The client must not be used afterwards. */
    @Override
    public void close() {
        context.loop().execute(() -> {
            context.directory().stop();
            context.callsByShard().forEach(calls -> calls.forEach(call -> call.abortCall("ended with its client")));
            cutRoundRunner.failWaiters(SqlState.ADMIN_SHUTDOWN.toException("the log client is closed"));
        });
        if (context.loop() instanceof ThreadEventLoop threadLoop) {
            threadLoop.close();
        }
    }
}
