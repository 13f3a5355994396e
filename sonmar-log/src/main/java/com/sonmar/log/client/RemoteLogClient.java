package com.sonmar.log.client;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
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
import com.sonmar.log.LogState;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.RequestRegistration;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableListing;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.ShardDirectory;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.log.runtime.ThreadEventLoop;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.rpc.RpcClient;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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
    private static final long[] NO_KEY_HASHES = new long[0];

    private final ClientContext context;
    private final CutRoundRunner cutRoundRunner;
    private final List<ProducerSequences> sequencesByShard;
    /** Null in a client of a log that has no catalog. */
    private final @Nullable BarrierWriter barrierWriter;

    private final long maxPendingBytes;
    private final AtomicLong pendingBytes = new AtomicLong();

    /**
     * Creates a client that runs on {@code loop}. Closing the client closes a {@link ThreadEventLoop}.
     *
     * @param producerId unique among all clients, past and present
     */
    public RemoteLogClient(
            EventLoop loop, RpcClient rpc, EpochStore epochStore, int shardCount, long producerId, Settings settings) {
        this(loop, rpc, epochStore, shardCount, producerId, settings, null, ShardDirectory::start);
    }

    private RemoteLogClient(
            EventLoop loop,
            RpcClient rpc,
            EpochStore epochStore,
            int shardCount,
            long producerId,
            Settings settings,
            @Nullable CatalogStore catalog,
            BiConsumer<ShardDirectory, Consumer<ShardRecord>> startDirectory) {
        context = new ClientContext(
                loop,
                rpc,
                new ShardDirectory(loop, epochStore, shardCount),
                settings.get(LogSettings.REQUEST_TIMEOUT),
                Stream.<Set<ShardCall<?, ?>>>generate(LinkedHashSet::new)
                        .limit(shardCount)
                        .toList());
        cutRoundRunner = new CutRoundRunner(context);
        barrierWriter = catalog == null ? null : new BarrierWriter(this, catalog, this::appendBarrier);
        if (catalog != null) {
            CatalogCommitter.connectCatalog(catalog, this);
        }
        sequencesByShard = Stream.generate(() -> new ProducerSequences(producerId))
                .limit(shardCount)
                .toList();
        maxPendingBytes = settings.get(LogSettings.MAX_PENDING_BYTES);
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
                rpc,
                metadata.getEpochStore(),
                metadata.getClusterInfo().shardCount(),
                new SecureRandom().nextLong(),
                settings,
                metadata.getCatalogStore(),
                startDirectory);
    }

    private void onRecord(ShardRecord record) {
        cutRoundRunner.updateAddresses();
        context.callsByShard().get(record.shard()).forEach(call -> call.onRecord(record));
    }

    @Override
    public int getShardCount() {
        return sequencesByShard.size();
    }

    @Override
    public CompletableFuture<AppendResult> append(AppendRequest request) {
        ProducerSequences sequences = sequencesByShard.get(request.shard());
        int byteCount = request.payload().length;
        if (byteCount > MAX_PAYLOAD_BYTES) {
            return refuseAppend(
                    RefusalReason.TOO_LARGE,
                    "a log entry of " + byteCount + " bytes exceeds the limit of " + MAX_PAYLOAD_BYTES);
        }
        if (pendingBytes.addAndGet(byteCount) > maxPendingBytes) {
            pendingBytes.addAndGet(-byteCount);
            return refuseAppend(
                    RefusalReason.UNAVAILABLE,
                    "unacknowledged appends exceed log.max-pending-bytes (" + maxPendingBytes + ")");
        }
        IdempotentPart part = request.idempotentPart();
        WriteId writeId = part == null ? sequences.acquireId() : WriteId.ofPart(part);
        EntryHeader header = new EntryHeader(
                EntryHeader.Kind.DATA, request.tableId(), request.catalogVersion(), request.rowCount(), writeId);
        byte[] entry = EntryCodec.encode(header, request.payload());
        return new AppendCall(
                        context,
                        request.shard(),
                        entry,
                        part == null ? 0 : part.minPosition(),
                        request.keyHashes(),
                        request.unchangedSincePosition(),
                        request.reservation())
                .start(context.requestTimeout())
                .handle((reply, failure) -> {
                    pendingBytes.addAndGet(-byteCount);
                    if (writeId instanceof WriteId.Sequenced sequenced) {
                        sequences.releaseId(sequenced);
                    }
                    return failure == null
                            ? toAppendResult(reply)
                            : new AppendResult.Unknown(
                                    SonmarException.from(failure).getMessage());
                });
    }

    private static CompletableFuture<AppendResult> refuseAppend(RefusalReason reason, String message) {
        return CompletableFuture.completedFuture(new AppendResult.Refused(reason, message));
    }

    private static AppendResult toAppendResult(ClientProtocol.AppendReply reply) {
        return switch (reply) {
            case ClientProtocol.Appended appended ->
                new AppendResult.Committed(appended.position(), appended.rowCount());
            case ClientProtocol.AppendRefused refusal -> new AppendResult.Refused(refusal.reason(), refusal.message());
        };
    }

    @Override
    public CompletableFuture<RequestRegistration> registerRequest(
            String idempotencyKey, RequestRegistration registration) {
        WriteId.Keyed id = WriteId.Keyed.ofRegistration(idempotencyKey);
        EntryHeader header = new EntryHeader(EntryHeader.Kind.REGISTRATION, 0, 0, 0, id);
        return appendControlEntry(getHomeShard(id), EntryCodec.encode(header, encodeRegistration(registration)))
                .thenApply(appended -> decodeRegistration(appended.registration()));
    }

    @Override
    public CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey) {
        WriteId.Keyed id = WriteId.Keyed.ofRegistration(idempotencyKey);
        return findEntry(getHomeShard(id), EntryHeader.Kind.REGISTRATION, id, 0)
                .thenApply(found -> found.map(appended -> decodeRegistration(appended.registration())));
    }

    @Override
    public CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part) {
        return findEntry(shard, EntryHeader.Kind.DATA, WriteId.ofPart(part), part.minPosition())
                .thenApply(found -> found.stream()
                        .mapToLong(ClientProtocol.Appended::rowCount)
                        .findFirst());
    }

    private CompletableFuture<Optional<ClientProtocol.Appended>> findEntry(
            int shard, EntryHeader.Kind kind, WriteId id, long minPosition) {
        return appendControlEntry(
                        shard, EntryCodec.encode(EntryHeader.createLookup(kind, id), new byte[0]), minPosition)
                .thenApply(reply -> reply.position() < 0 ? Optional.empty() : Optional.of(reply));
    }

    private int getHomeShard(WriteId.Keyed registrationId) {
        return Math.floorMod(registrationId.highBits(), getShardCount());
    }

    private static byte[] encodeRegistration(RequestRegistration registration) {
        return ByteBuffer.allocate(Integer.BYTES + registration.digest().length + registration.context().length)
                .putInt(registration.digest().length)
                .put(registration.digest())
                .put(registration.context())
                .array();
    }

    private static RequestRegistration decodeRegistration(byte[] payload) {
        int digestEnd = Integer.BYTES + ByteBuffer.wrap(payload).getInt();
        return new RequestRegistration(
                Arrays.copyOfRange(payload, Integer.BYTES, digestEnd),
                Arrays.copyOfRange(payload, digestEnd, payload.length));
    }

    @Override
    public CompletableFuture<Barrier> writeBarrier(long catalogVersion) {
        return writeBarriers(catalogVersion).thenApply(_ -> new Barrier(catalogVersion, 0, new byte[0]));
    }

    @Override
    public CompletableFuture<StagedPart> stagePart(LogPart part) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<CommitResult> commit(CommitRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Map<String, byte[]>> findOutcomes(List<String> idempotencyKeys) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<LogState> readState() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<LogRegister>> readRegister(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<CutPositions> findCut(List<Long> minPositions) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> trim(List<Long> cutPositions) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean mayHaveLegacyKeys() {
        throw new UnsupportedOperationException();
    }

    private CompletableFuture<Void> writeBarriers(long catalogVersion) {
        return barrierWriter == null
                ? appendBarrier(catalogVersion, new byte[0])
                : barrierWriter.writeBarriers(catalogVersion);
    }

    private CompletableFuture<Void> appendBarrier(long catalogVersion, byte[] payload) {
        EntryHeader header = new EntryHeader(EntryHeader.Kind.BARRIER, 0, catalogVersion, 0, null);
        byte[] entry = EntryCodec.encode(header, payload);
        return CompletableFuture.allOf(IntStream.range(0, getShardCount())
                .mapToObj(shard -> appendControlEntry(shard, entry))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** A control entry writes no rows and may be repeated, so its unknown outcome is reported as unavailability. */
    private CompletableFuture<ClientProtocol.Appended> appendControlEntry(int shard, byte[] entry) {
        return appendControlEntry(shard, entry, 0);
    }

    private CompletableFuture<ClientProtocol.Appended> appendControlEntry(int shard, byte[] entry, long minPosition) {
        return new AppendCall(context, shard, entry, minPosition, NO_KEY_HASHES, null, null)
                .start(context.requestTimeout())
                .handle((reply, failure) -> {
                    if (failure != null) {
                        String message = SonmarException.from(failure).getMessage();
                        throw new SonmarException(SqlState.CANNOT_CONNECT_NOW, message, failure);
                    }
                    return switch (reply) {
                        case ClientProtocol.Appended appended -> appended;
                        case ClientProtocol.AppendRefused refusal ->
                            throw new SonmarException(refusal.reason().getState(), refusal.message());
                    };
                });
    }

    @Override
    public CompletableFuture<CutRound> runCutRound() {
        CompletableFuture<CutRound> result = new CompletableFuture<>();
        context.loop().executeUnordered(() -> cutRoundRunner.addWaiter(result));
        return result;
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest request) {
        return new ReadCall(context, request).start(context.requestTimeout().plus(request.maxWait()));
    }

    public CompletableFuture<Void> trim(int shard, long position) {
        return sendTrim(shard, position).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<TableListing> listTables(int shard, long fromPosition) {
        return new ListTablesCall(context, new ClientProtocol.ListTables(shard, fromPosition))
                .start(context.requestTimeout());
    }

    @Override
    public CompletableFuture<Long> readTrimPosition(int shard) {
        return sendTrim(shard, 0).thenApply(ClientProtocol.TrimReply::trimPosition);
    }

    private CompletableFuture<ClientProtocol.TrimReply> sendTrim(int shard, long position) {
        return new TrimCall(context, new ClientProtocol.Trim(shard, position)).start(context.requestTimeout());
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
