package com.sonmar.metadata.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends each request through the session and, if that is slow, to every metadata node's {@link EpochService} too. A session
 * needs seconds to leave a silent server, and that server often shares its host or zone with the log node to be replaced.
 */
final class ZooKeeperEpochStore implements EpochStore {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(250);

    private final ZooKeeperSession session;
    private final Supplier<String> logId;
    private final EpochNodes nodes;
    private final List<NodeAddress> servers;
    private final RpcClient rpcClient;

    /** Whether a request has outlasted the delay since the last reply through the session. Later ones skip the delay. */
    private volatile boolean isSessionSilent;

    ZooKeeperEpochStore(
            ZooKeeperSession session, Supplier<String> logId, List<NodeAddress> servers, RpcClient rpcClient) {
        this.session = session;
        this.logId = logId;
        this.servers = servers;
        this.rpcClient = rpcClient;
        nodes = new EpochNodes(session::run);
    }

    @Override
    public CompletableFuture<VersionedBytes> read(int shard) {
        return hedgeRequest(
                nodes.read(logId.get(), shard), EpochService.READ, new EpochService.Read(logId.get(), shard));
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(int shard, int expectedVersion, byte[] data) {
        checkArgument(expectedVersion >= 0, "expectedVersion is negative: %s", expectedVersion);
        return hedgeRequest(
                nodes.compareAndSet(logId.get(), shard, expectedVersion, data),
                EpochService.WRITE,
                new EpochService.Write(logId.get(), shard, expectedVersion, data));
    }

    @Override
    public Subscription watch(int shard, Consumer<VersionedBytes> listener) {
        AtomicInteger deliveredVersion = new AtomicInteger(-1);
        return session.startTask("epoch-watch", task -> {
            VersionedBytes value = session.run(
                    "watch the epoch of shard " + shard, zooKeeper -> EpochNodes.readValue(zooKeeper, shard, task));
            if (value.version() > deliveredVersion.get()) {
                listener.accept(value);
                deliveredVersion.set(value.version());
            }
        });
    }

    /** Returns the first reply, or the session's failure. */
    private <Q, R> CompletableFuture<R> hedgeRequest(
            CompletableFuture<R> sessionReply, RpcMethod<Q, R> method, Q request) {
        CompletableFuture<R> result = sessionReply.copy();
        sessionReply.thenRun(() -> isSessionSilent = false);
        Thread.startVirtualThread(() -> {
            Futures.sleep(isSessionSilent ? Duration.ZERO : HEDGE_DELAY);
            while (!result.isDone()) {
                isSessionSilent = true;
                servers.forEach(server -> rpcClient
                        .call(server, method, request, EpochService.REQUEST_TIMEOUT)
                        .thenAccept(result::complete));
                Futures.sleep(EpochService.REQUEST_TIMEOUT);
            }
        });
        return result;
    }
}
