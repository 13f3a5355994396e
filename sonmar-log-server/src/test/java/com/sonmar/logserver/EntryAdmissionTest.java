package com.sonmar.logserver;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.runtime.ThreadEventLoop;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.wal.FileDisk;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log node whose event loop is blocked receives as many bytes of entries as its heap has. It has no shards. */
class EntryAdmissionTest {
    private static final byte[] ENTRY =
            EntryCodec.encode(new EntryHeader(EntryHeader.Kind.PART, 1, 0, 1, null), new byte[4 << 20]);
    private static final long HEAP_ENTRY_COUNT = Runtime.getRuntime().maxMemory() / ENTRY.length;
    private static final String HANDLED_MESSAGE = "has no record of shard";

    private final Map<RpcMethod<?, ?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();
    private final List<Throwable> loopFailures = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    @Test
    void refusesEntriesUntilTheLoopHasHandledItsBacklog() throws IOException {
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of());
                FileDisk disk = new FileDisk(directory.resolve("wal"));
                ExecutorService diskExecutor = Executors.newCachedThreadPool();
                ThreadEventLoop loop = new ThreadEventLoop("log-server", loopFailures::add)) {
            LogServer server = createServer(cluster.startClient("client"), loop, disk, diskExecutor);
            server.start();

            checkBacklog(
                    loop,
                    PeerProtocol.REPLICATE,
                    new PeerProtocol.Replicate(LogKind.ENTRIES, 0, 1, 0, List.of(ENTRY), 0));
            checkBacklog(
                    loop,
                    ClientProtocol.STAGE,
                    new ClientProtocol.Stage(List.of(new ClientProtocol.PartEntry(0, 1, ENTRY))));

            assertThat(loopFailures).isEmpty();
            loop.execute(server::stop);
        }
    }

    private <Q> void checkBacklog(ThreadEventLoop loop, RpcMethod<Q, ?> method, Q request) {
        Semaphore resumption = new Semaphore(0);
        loop.execute(resumption::acquireUninterruptibly);
        List<CompletableFuture<?>> pendingReplies;
        CompletableFuture<?> heartbeat;
        try {
            pendingReplies = Stream.<CompletableFuture<?>>generate(() -> callHandler(method, request))
                    .limit(HEAP_ENTRY_COUNT)
                    .filter(reply -> !reply.isDone())
                    .toList();
            assertThat((long) pendingReplies.size()).isBetween(1L, HEAP_ENTRY_COUNT / 8);
            assertThat(callHandler(method, request).exceptionNow())
                    .isInstanceOfSatisfying(
                            SonmarException.class,
                            refusal -> assertThat(refusal.getState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
            heartbeat = callHandler(PeerProtocol.HEARTBEAT, new PeerProtocol.Heartbeat());
        } finally {
            resumption.release();
        }

        assertThat(heartbeat).succeedsWithin(Duration.ofMinutes(1));
        pendingReplies.forEach(EntryAdmissionTest::checkHandled);
        checkHandled(callHandler(method, request));
    }

    private static void checkHandled(CompletableFuture<?> reply) {
        Object outcome = reply.<Object>handle((result, failure) -> failure == null ? result : failure)
                .orTimeout(1, TimeUnit.MINUTES)
                .join();
        assertThat(outcome).asString().contains(HANDLED_MESSAGE);
    }

    /** Like the transport, it turns a handler's exception into a failed reply. */
    private <Q> CompletableFuture<?> callHandler(RpcMethod<Q, ?> method, Q request) {
        try {
            return requireNonNull(handlers.get(method)).apply(request);
        } catch (SonmarException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private LogServer createServer(
            NodeContext context, ThreadEventLoop loop, FileDisk disk, ExecutorService diskExecutor) throws IOException {
        RpcServer rpcServer = new RpcServer() {
            @Override
            public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
                handlers.put(
                        method, request -> handler.apply(method.requestType().cast(request)));
            }
        };
        ServerEnvironment environment = new ServerEnvironment(
                loop,
                new Random(1),
                context.rpcClient(),
                rpcServer,
                context.metadata().getEpochStore(),
                disk,
                diskExecutor,
                diskExecutor,
                List::of,
                context.meterRegistry());
        return new LogServer(
                environment,
                context.self(),
                context.metadata().getClusterInfo(),
                context.metadata().readMinPositions(),
                context.settings());
    }
}
