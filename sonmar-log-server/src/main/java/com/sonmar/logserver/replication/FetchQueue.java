package com.sonmar.logserver.replication;

import com.sonmar.logserver.replication.PeerProtocol.Fetch;
import com.sonmar.logserver.replication.PeerProtocol.FetchReply;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Bounds the fetches that all shards have in flight to one node, which holds each reply in its heap until it is sent.
 * It is confined to the event loop.
 */
public final class FetchQueue {
    static final int MAX_IN_FLIGHT_COUNT = 3;
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

    private record PendingFetch(Fetch request, CompletableFuture<FetchReply> result) {}

    private static final class Source {
        private final Deque<PendingFetch> waitingFetches = new ArrayDeque<>();
        private int inFlightCount;
    }

    private final Executor loop;
    private final RpcClient rpc;
    private final Map<NodeAddress, Source> sources = new HashMap<>();

    public FetchQueue(Executor loop, RpcClient rpc) {
        this.loop = loop;
        this.rpc = rpc;
    }

    CompletableFuture<FetchReply> submitFetch(NodeAddress address, Fetch request) {
        Source source = sources.computeIfAbsent(address, _ -> new Source());
        PendingFetch fetch = new PendingFetch(request, new CompletableFuture<>());
        source.waitingFetches.add(fetch);
        startFetches(address, source);
        return fetch.result();
    }

    private void startFetches(NodeAddress address, Source source) {
        while (source.inFlightCount < MAX_IN_FLIGHT_COUNT
                && source.waitingFetches.poll() instanceof PendingFetch fetch) {
            source.inFlightCount++;
            var _ = rpc.call(address, PeerProtocol.FETCH, fetch.request(), FETCH_TIMEOUT)
                    .whenCompleteAsync(
                            (reply, failure) -> {
                                source.inFlightCount--;
                                if (failure == null) {
                                    fetch.result().complete(reply);
                                    startFetches(address, source);
                                } else {
                                    // The waiting shards try another node, instead of waiting for one timeout after
                                    // another.
                                    fetch.result().completeExceptionally(failure);
                                    while (source.waitingFetches.poll() instanceof PendingFetch waiting) {
                                        waiting.result().completeExceptionally(failure);
                                    }
                                }
                            },
                            loop);
        }
    }
}
