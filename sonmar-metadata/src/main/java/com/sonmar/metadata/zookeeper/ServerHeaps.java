package com.sonmar.metadata.zookeeper;

import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The heap sizes that the metadata servers last reported. Thread-safe. */
final class ServerHeaps {
    static final RpcMethod<Request, Long> GET_HEAP_BYTES =
            new RpcMethod<>("metadata.getHeapBytes", Request.class, Long.class);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final List<NodeAddress> servers;
    private final RpcClient rpcClient;
    private final Map<NodeAddress, Long> heapBytesByServer = new ConcurrentHashMap<>();
    private volatile long nextPollNanos = System.nanoTime();

    record Request() {}

    ServerHeaps(List<NodeAddress> servers, RpcClient rpcClient) {
        this.servers = servers;
        this.rpcClient = rpcClient;
    }

    /**
     * Returns the smallest heap, or {@code Long.MAX_VALUE} if no server reports one, as during an upgrade. Only waits for the
     * replies while none is known.
     */
    long getMinHeapBytes() {
        boolean isUnknown = heapBytesByServer.isEmpty();
        if (isUnknown || System.nanoTime() - nextPollNanos >= 0) {
            nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
            CompletableFuture<Void> replies = CompletableFuture.allOf(servers.stream()
                    .map(server -> rpcClient
                            .call(server, GET_HEAP_BYTES, new Request(), POLL_INTERVAL)
                            .thenAccept(heapBytes -> heapBytesByServer.put(server, heapBytes)))
                    .toArray(CompletableFuture<?>[]::new));
            if (isUnknown) {
                replies.exceptionally(_ -> null).join();
            }
        }
        return heapBytesByServer.values().stream().reduce(Long.MAX_VALUE, Math::min);
    }
}
