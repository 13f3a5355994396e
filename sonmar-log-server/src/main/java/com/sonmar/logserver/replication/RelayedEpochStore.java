package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Repeats a late request through the other log nodes, so that a node that reaches no metadata node still trims and seals its
 * shards. Heartbeats replace its watches. It is confined to the event loop.
 */
public final class RelayedEpochStore implements EpochStore {
    private static final Duration RELAY_DELAY = Duration.ofMillis(500);
    private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(2);

    private final EpochStore directStore;
    private final EventLoop loop;
    private final RpcClient rpc;
    private final PeerMonitor peers;

    public RelayedEpochStore(EpochStore directStore, EventLoop loop, RpcClient rpc, PeerMonitor peers) {
        this.directStore = directStore;
        this.loop = loop;
        this.rpc = rpc;
        this.peers = peers;
    }

    @Override
    public CompletableFuture<VersionedBytes> read(int shard) {
        return relayIfLate(directStore.read(shard), PeerProtocol.READ_RECORD, new PeerProtocol.ReadRecord(shard));
    }

    /** The result may also be false because another copy of the same request has succeeded. */
    @Override
    public CompletableFuture<Boolean> compareAndSet(int shard, int expectedVersion, byte[] data) {
        return relayIfLate(
                directStore.compareAndSet(shard, expectedVersion, data),
                PeerProtocol.REPLACE_RECORD,
                new PeerProtocol.ReplaceRecord(shard, expectedVersion, data));
    }

    @Override
    public Subscription watch(int shard, Consumer<VersionedBytes> listener) {
        return directStore.watch(shard, listener);
    }

    /** Returns the first reply, or a failure once every attempt has failed. */
    private <Q, R> CompletableFuture<R> relayIfLate(
            CompletableFuture<R> directReply, RpcMethod<Q, R> method, Q request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        List<CompletableFuture<Void>> attempts = new ArrayList<>(List.of(directReply.thenAccept(result::complete)));
        loop.schedule(RELAY_DELAY, () -> {
            if (result.isDone()) {
                return;
            }
            for (Replica peer : peers.listLivePeers()) {
                attempts.add(
                        rpc.call(peer.address(), method, request, RELAY_TIMEOUT).thenAccept(result::complete));
            }
            loop.handleResult(
                    CompletableFuture.allOf(attempts.toArray(CompletableFuture[]::new)),
                    _ -> {},
                    result::completeExceptionally);
        });
        return result;
    }
}
