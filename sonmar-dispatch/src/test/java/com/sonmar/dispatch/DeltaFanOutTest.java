package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.archive.ContentVersion;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.dispatch.WorkerProtocol.ScanPage;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One group of three workers. Each part's row count has one bit for each of its shards. */
class DeltaFanOutTest implements RpcClient {
    private static final int SHARD_COUNT = 8;
    private static final long ALL_SHARD_BITS = (1 << SHARD_COUNT) - 1;
    private static final int FAULTY_PORT = 3;
    private static final List<Member> WORKERS = IntStream.of(1, 2, FAULTY_PORT)
            .mapToObj(number -> {
                NodeAddress address = new NodeAddress("localhost", number);
                return new Member("worker-" + number, Role.WORKER, number, "a", address, address, number);
            })
            .toList();
    private static final TableDefinition TABLE = new TableDefinition(
            1, "events", List.of(new Column(1, "id", DataType.BIGINT, true)), List.of(), SHARD_COUNT, List.of(0), null);

    private final Map<Long, ScanPage> lastPagesByScanId = new ConcurrentHashMap<>();
    private final BlockingQueue<CacheRequest.Delta[]> preloadBatches = new LinkedBlockingQueue<>();
    private final AtomicInteger cancelCount = new AtomicInteger();
    private final WorkerPeers peers = new WorkerPeers(
            new WorkerClient(
                    this,
                    Reflection.newProxy(
                            Membership.class, (_, _, arguments) -> arguments[0] == Role.WORKER ? WORKERS : List.of()),
                    ServingGroup.MAX_SIZE,
                    new Settings(Map.of("cache.replica-count", "1"))),
            WORKERS.getFirst(),
            new MemoryPool(1 << 24, 1 << 20, null),
            (request, _) -> computePart(request, 1),
            _ -> {});

    /** Receives the page with which a healthy worker would answer. */
    private Function<ScanPage, CompletableFuture<ScanPage>> faultyWorker = CompletableFuture::completedFuture;

    private int coldPort;

    @Test
    void addsThePartOfEachShardOnce() {
        assertThat(computeDelta(LoadPolicy.NON_WAITING).summary().readRowCount())
                .isEqualTo(ALL_SHARD_BITS);
        assertThat(cancelCount).hasValue(0);
    }

    @Test
    void pollsAPartThatOutlastsItsFirstReply() {
        faultyWorker = _ -> CompletableFuture.completedFuture(new ScanPage(List.of(), 0));

        assertThat(computeDelta(LoadPolicy.NON_WAITING).summary().readRowCount())
                .isEqualTo(ALL_SHARD_BITS);
    }

    @Test
    void movesAFailedWorkersShardsOnlyForARequestThatWaitsForRows() {
        faultyWorker = _ -> CompletableFuture.failedFuture(SqlState.SYSTEM_ERROR.toException("the worker is lost"));

        assertThat(computeDelta(LoadPolicy.WAITING).summary().readRowCount()).isEqualTo(ALL_SHARD_BITS);
        assertThat(computeDelta(LoadPolicy.NON_WAITING).getOutcome()).isEqualTo(CacheOutcome.COLD);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void cancelsAPendingPartAfterAnotherHasLackedItsRows(int port) {
        coldPort = port;
        faultyWorker = _ -> new CompletableFuture<>();

        assertThat(computeDelta(LoadPolicy.NON_WAITING).getOutcome()).isEqualTo(CacheOutcome.COLD);
        assertThat(cancelCount).hasValue(1);
    }

    @Test
    void cancelsAPendingPartAtAnInterrupt() {
        Thread caller = Thread.currentThread();
        faultyWorker = _ -> {
            caller.interrupt();
            return new CompletableFuture<>();
        };

        assertThatThrownBy(() -> computeDelta(LoadPolicy.NON_WAITING)).isInstanceOf(SonmarException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(cancelCount).hasValue(1);
    }

    @Test
    void schedulesThePreloadOfEachShardOnceInBatches() {
        long shardBitSum = 0;
        for (int index = 0; index < 2 * PreloadBatcher.MAX_BATCH_SIZE; index++) {
            shardBitSum += peers.schedulePreload(createDelta(LoadPolicy.NON_WAITING), new MemoryBudget(1 << 20))
                    .summary()
                    .readRowCount();
        }
        long expectedSum = 2 * PreloadBatcher.MAX_BATCH_SIZE * ALL_SHARD_BITS;
        while (shardBitSum < expectedSum) {
            shardBitSum += Arrays.stream(Uninterruptibles.takeUninterruptibly(preloadBatches))
                    .mapToLong(preload -> computePart(preload).summary().readRowCount())
                    .sum();
        }

        assertThat(shardBitSum).isEqualTo(expectedSum);
        assertThat(lastPagesByScanId).isEmpty();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return answerCall(address, method, request).thenApply(method.replyType()::cast);
    }

    private CompletableFuture<?> answerCall(NodeAddress address, RpcMethod<?, ?> method, Object request) {
        if (request instanceof WorkerProtocol.CacheMessage message) {
            ScanPage page = new ScanPage(
                    List.of(),
                    List.of(),
                    null,
                    computePart(message.request(), address.port()).summary(),
                    ReadCounts.NONE,
                    0);
            lastPagesByScanId.put(message.scanId(), page);
            return address.port() == FAULTY_PORT ? faultyWorker.apply(page) : CompletableFuture.completedFuture(page);
        }
        if (request instanceof CacheRequest.Delta[] preloads) {
            preloadBatches.add(preloads);
            return CompletableFuture.completedFuture(true);
        }
        if (method.equals(WorkerProtocol.POLL)) {
            return CompletableFuture.completedFuture(lastPagesByScanId.get(request));
        }
        if (method.equals(WorkerProtocol.GET_STATUS)) {
            return CompletableFuture.completedFuture(new WorkerStatus(
                    address.port(),
                    new ServingGroup(WORKERS, Map.of(), 1, ServingGroup.MAX_SIZE)
                            .listPlannedSlots(WORKERS.get(address.port() - 1)),
                    true,
                    List.of()));
        }
        cancelCount.addAndGet(method.equals(WorkerProtocol.CANCEL) ? 1 : 0);
        return new CompletableFuture<>();
    }

    private CacheResult computePart(CacheRequest request, int port) {
        return port == coldPort ? CacheResult.of(CacheOutcome.COLD) : computePart(request);
    }

    static CacheResult computePart(CacheRequest request) {
        return CacheResult.of(
                CacheOutcome.REFRESHED,
                ((CacheRequest.Delta) request)
                        .shards().stream().mapToLong(shard -> 1L << shard).sum(),
                List.of());
    }

    private CacheResult computeDelta(LoadPolicy policy) {
        return peers.computeDelta(createDelta(policy), new MemoryBudget(1 << 20));
    }

    static CacheRequest.Delta createDelta(LoadPolicy policy) {
        Positions positions = new Positions(new long[SHARD_COUNT]);
        TableCut cut = new TableCut(
                new TableEntry(TABLE, positions.toList(), null, false), 1, new ContentVersion(0, List.of()), positions);
        Fragment fragment = new Fragment(
                TABLE,
                List.of(),
                ScanBounds.ALL,
                EvaluationContext.withoutCut("UTC"),
                List.of(),
                new FragmentOutput.Rows(List.of()));
        return new CacheRequest.Delta(
                cut,
                cut.listShards(),
                new DeltaInput.Unprepared(fragment),
                List.of(),
                TimeRanges.ALL,
                null,
                TimeRanges.NONE,
                policy,
                Medium.MEMORY);
    }
}
