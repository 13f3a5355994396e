package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import com.sonmar.archive.ContentVersion;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.dispatch.WorkerProtocol.ScanPage;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each result's row count names its sender. */
class CacheClientTest implements RpcClient {
    private static final long OWNER_ROW_COUNT = 1;
    private static final long STANDBY_ROW_COUNT = 2;
    private static final long SILENCE_NANOS = Duration.ofMillis(50).toNanos();
    private static final List<Member> WORKERS = IntStream.of(1, 2)
            .mapToObj(number -> {
                NodeAddress address = new NodeAddress("localhost", number);
                return new Member("worker-" + number, Role.WORKER, number, "a", address, address, number);
            })
            .toList();
    private static final TableDefinition TABLE = new TableDefinition(
            1, "events", List.of(new Column(1, "id", DataType.BIGINT, true)), List.of(), 1, List.of(0), null);
    private static final CacheRequest.PanelRefresh REQUEST = new CacheRequest.PanelRefresh(
            new TableCut(
                    new TableEntry(TABLE, List.of(0L), null, false),
                    1,
                    new ContentVersion(0, List.of()),
                    Positions.of(List.of(0L))),
            ByteString.ofUtf8("panel"),
            null,
            TimeRanges.ALL,
            0,
            null,
            CacheRequest.Effort.LOAD_ROWS);

    private long nowNanos;

    /** Worker 1 then answers no status poll, and worker 2 is cold. */
    private volatile boolean isOwnerSlow;

    private final AtomicInteger cancelCount = new AtomicInteger();
    private final CacheClient client = new CacheClient(
            new WorkerClient(
                    this,
                    Reflection.newProxy(
                            Membership.class, (_, _, arguments) -> arguments[0] == Role.WORKER ? WORKERS : List.of()),
                    ServingGroup.MAX_SIZE,
                    Settings.DEFAULTS),
            new EarlyHedges(new Ticker() {
                @Override
                public long read() {
                    return nowNanos;
                }
            }));
    private CompletableFuture<ScanPage> ownerReply = CompletableFuture.completedFuture(createOwnerPage());
    private Supplier<CompletableFuture<ScanPage>> standby = () -> {
        throw new AssertionError("a prompt reply was hedged");
    };

    @BeforeEach
    void earnHedges() {
        for (int call = 0; call < 80; call++) {
            assertThat(refreshView()).isEqualTo(OWNER_ROW_COUNT);
        }
        ownerReply = new CompletableFuture<>();
        nowNanos += SILENCE_NANOS;
    }

    @Test
    void waitsForAnOwnerThatHasJustAnsweredAnotherRefresh() {
        ownerReply.complete(createOwnerPage());
        refreshView();
        ownerReply = new CompletableFuture<ScanPage>().completeOnTimeout(createOwnerPage(), 200, TimeUnit.MILLISECONDS);

        assertThat(refreshView()).isEqualTo(OWNER_ROW_COUNT);
    }

    @Test
    void takesTheStandbysAnswerAndLetsTheOwnersStepEnd() {
        standby = () -> CompletableFuture.completedFuture(createPage(CacheOutcome.REFRESHED, STANDBY_ROW_COUNT));

        assertThat(refreshView()).isEqualTo(STANDBY_ROW_COUNT);
        ownerReply.complete(createOwnerPage());
        assertThat(cancelCount).hasValue(0);
    }

    @Test
    void cancelsAnOwnersResultThatNeedsFurtherPolls() {
        standby = () -> CompletableFuture.completedFuture(createPage(CacheOutcome.REFRESHED, STANDBY_ROW_COUNT));

        assertThat(refreshView()).isEqualTo(STANDBY_ROW_COUNT);
        ownerReply.complete(new ScanPage(List.of(), 0));
        assertThat(cancelCount).hasValue(1);
    }

    @Test
    void takesTheOwnersAnswerIfTheStandbyRefusesFailsOrIsSilent() {
        for (CompletableFuture<ScanPage> standbyReply : List.of(
                new CompletableFuture<ScanPage>(),
                CompletableFuture.<ScanPage>failedFuture(new IllegalStateException("the standby has failed")),
                CompletableFuture.completedFuture(createPage(CacheOutcome.COLD, STANDBY_ROW_COUNT)))) {
            nowNanos += SILENCE_NANOS;
            ownerReply = new CompletableFuture<>();
            standby = () -> {
                ownerReply.complete(createOwnerPage());
                return standbyReply;
            };

            assertThat(refreshView()).isEqualTo(OWNER_ROW_COUNT);
        }
    }

    @Test
    void refreshesOnAColdStandbyWhileTheWarmOwnerIsUnresponsive() {
        ownerReply.complete(createOwnerPage());
        standby = () -> CompletableFuture.completedFuture(createPage(CacheOutcome.REFRESHED, STANDBY_ROW_COUNT));
        isOwnerSlow = true;

        // The pause before each refresh outlasts the effect of the previous reply.
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(400))
                .until(() -> refreshView() == STANDBY_ROW_COUNT);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return answerCall(address, method, request).thenApply(method.replyType()::cast);
    }

    private CompletableFuture<?> answerCall(NodeAddress address, RpcMethod<?, ?> method, Object request) {
        if (request instanceof WorkerProtocol.CacheMessage message
                && message.request() instanceof CacheRequest.PanelRefresh refresh) {
            return refresh.effort() == CacheRequest.Effort.SMALL_COPY
                            || (refresh.effort() == CacheRequest.Effort.EXISTING_VIEW && isOwnerSlow)
                    ? standby.get()
                    : ownerReply;
        }
        if (isOwnerSlow && method.equals(WorkerProtocol.GET_STATUS)) {
            return address.port() == 1
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(new WorkerStatus(2, List.of(), false, List.of()));
        }
        if (method.equals(WorkerProtocol.CANCEL) && ownerReply.isDone()) {
            cancelCount.incrementAndGet();
        }
        return CompletableFuture.completedFuture(
                method.equals(WorkerProtocol.GET_STATUS)
                        ? new WorkerStatus(
                                address.port(),
                                IntStream.range(0, ServingGroup.MAX_SIZE)
                                        .boxed()
                                        .toList(),
                                true,
                                List.of())
                        : true);
    }

    private long refreshView() {
        return client.refreshView(REQUEST, REQUEST, 0, true, new MemoryBudget(1 << 20))
                .summary()
                .readRowCount();
    }

    private static ScanPage createOwnerPage() {
        return createPage(CacheOutcome.REFRESHED, OWNER_ROW_COUNT);
    }

    private static ScanPage createPage(CacheOutcome outcome, long rowCount) {
        return new ScanPage(
                List.of(),
                List.of(),
                null,
                CacheResult.of(outcome, rowCount, List.of()).summary(),
                ReadCounts.NONE,
                0);
    }
}
