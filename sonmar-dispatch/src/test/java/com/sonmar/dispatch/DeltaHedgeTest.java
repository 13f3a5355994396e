package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.dispatch.WorkerProtocol.ScanPage;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two groups of three workers. Worker 1 owns the view, worker 5 is slow, and worker 6 is its replica. */
class DeltaHedgeTest implements RpcClient {
    private static final long ALL_SHARD_BITS = 0xff;
    private static final int SLOW_PORT = 5;
    private static final int REPLICA_PORT = 6;
    private static final List<Member> WORKERS = IntStream.rangeClosed(1, 6)
            .mapToObj(number -> {
                NodeAddress address = new NodeAddress("localhost", number);
                return new Member("worker-" + number, Role.WORKER, number, "a", address, address, number);
            })
            .toList();
    private static final WorkerAssignment PLAN =
            new WorkerAssignment(WORKERS, Map.of(), _ -> true, ServingGroup.MAX_SIZE, Settings.DEFAULTS);

    private final WorkerClient workers = new WorkerClient(
            this,
            Reflection.newProxy(
                    Membership.class, (_, _, arguments) -> arguments[0] == Role.WORKER ? WORKERS : List.of()),
            ServingGroup.MAX_SIZE,
            Settings.DEFAULTS);
    private final HedgeBudget budget = new HedgeBudget(() -> 0);
    private final List<Integer> calledPorts = new ArrayList<>();

    /** The slow worker replies once this completes. */
    private final CompletableFuture<Boolean> pauseEnd = new CompletableFuture<>();

    private Function<ScanPage, CompletableFuture<ScanPage>> replica = CompletableFuture::completedFuture;
    private long nanosPerCall;

    @BeforeEach
    void fillBudget() {
        budget.recordCalls(100);
    }

    @Test
    void replicaAnswersForAPausedWorker() {
        assertThat(sumShardBits(LoadPolicy.NON_WAITING)).isEqualTo(ALL_SHARD_BITS);
        assertThat(calledPorts).containsExactlyInAnyOrder(3, SLOW_PORT, REPLICA_PORT);
    }

    @Test
    void replicaAnswersForALostWorker() {
        workers.getDirectory().recordFailure(WORKERS.get(SLOW_PORT - 1));
        for (LoadPolicy policy : List.of(LoadPolicy.NON_WAITING, LoadPolicy.WAITING)) {
            calledPorts.clear();
            assertThat(sumShardBits(policy)).isEqualTo(ALL_SHARD_BITS);
            assertThat(calledPorts).containsExactlyInAnyOrder(3, REPLICA_PORT);
        }
    }

    @Test
    void countsAPartOnceIfBothWorkersAnswer() {
        replica = page -> {
            pauseEnd.complete(true);
            return CompletableFuture.completedFuture(page);
        };
        assertThat(sumShardBits(LoadPolicy.NON_WAITING)).isEqualTo(ALL_SHARD_BITS);
    }

    @Test
    void ignoresAFailedHedge() {
        replica = _ -> resumeSlowWorker(
                CompletableFuture.failedFuture(SqlState.SYSTEM_ERROR.toException("the worker is lost")));
        assertThat(sumShardBits(LoadPolicy.NON_WAITING)).isEqualTo(ALL_SHARD_BITS);
    }

    @Test
    void ignoresAReplicaWithoutTheRows() {
        replica = _ -> resumeSlowWorker(CompletableFuture.completedFuture(toPage(CacheResult.of(CacheOutcome.COLD))));
        assertThat(sumShardBits(LoadPolicy.NON_WAITING)).isEqualTo(ALL_SHARD_BITS);
    }

    @Test
    void sendsNoHedgeForARequestThatWaitsForRows() {
        assertNoHedge(LoadPolicy.WAITING);
    }

    @Test
    void sendsNoHedgeIfAllPartsAreSlow() {
        nanosPerCall = Duration.ofMillis(100).toNanos();
        assertNoHedge(LoadPolicy.NON_WAITING);
    }

    @Test
    void sendsNoHedgeBeyondTheBudget() {
        assertThat(IntStream.range(0, 100).filter(_ -> budget.tryStartHedge())).hasSize(10);
        assertNoHedge(LoadPolicy.NON_WAITING);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return answerCall(address.port(), request).thenApply(method.replyType()::cast);
    }

    private CompletableFuture<?> answerCall(int port, Object request) {
        if (!(request instanceof WorkerProtocol.CacheMessage message)) {
            Member worker = WORKERS.get(port - 1);
            return request instanceof Boolean
                    ? CompletableFuture.completedFuture(
                            new WorkerStatus(port, PLAN.findGroup(worker).listPlannedSlots(worker), true, List.of()))
                    : new CompletableFuture<>();
        }
        calledPorts.add(port);
        ScanPage page = toPage(DeltaFanOutTest.computePart(message.request()));
        return switch (port) {
            case SLOW_PORT -> pauseEnd.thenApply(_ -> page);
            case REPLICA_PORT -> replica.apply(page);
            default -> CompletableFuture.completedFuture(page);
        };
    }

    private CompletableFuture<ScanPage> resumeSlowWorker(CompletableFuture<ScanPage> replicaReply) {
        endPauseSoon();
        return replicaReply;
    }

    private void endPauseSoon() {
        var _ = pauseEnd.completeOnTimeout(true, 100, TimeUnit.MILLISECONDS);
    }

    private void assertNoHedge(LoadPolicy policy) {
        endPauseSoon();
        assertThat(sumShardBits(policy)).isEqualTo(ALL_SHARD_BITS);
        assertThat(calledPorts).containsExactlyInAnyOrder(3, SLOW_PORT);
    }

    private long sumShardBits(LoadPolicy policy) {
        Member self = WORKERS.getFirst();
        try (DeltaFanOut fanOut = new DeltaFanOut(
                new CacheCaller(
                        workers,
                        self,
                        new MemoryPool(1 << 24, 1 << 20, null),
                        (request, _) -> DeltaFanOutTest.computePart(request)),
                new PeerLoads(() -> 0),
                budget,
                workers.getAssignment().findGroup(self),
                new MemoryBudget(1 << 20),
                () -> nanosPerCall * calledPorts.size())) {
            return fanOut.computeDelta(DeltaFanOutTest.createDelta(policy))
                    .summary()
                    .readRowCount();
        }
    }

    private static ScanPage toPage(CacheResult result) {
        return new ScanPage(List.of(), List.of(), null, result.summary(), ReadCounts.NONE, 0);
    }
}
