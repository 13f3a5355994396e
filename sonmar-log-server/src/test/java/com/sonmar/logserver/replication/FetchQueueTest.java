package com.sonmar.logserver.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.logserver.replication.PeerProtocol.FetchReply;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchQueueTest implements RpcClient {
    private final List<CompletableFuture<?>> calls = new ArrayList<>();
    private final FetchQueue queue = new FetchQueue(Runnable::run, this);

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        calls.add(reply);
        return reply;
    }

    @Test
    void boundsTheFetchesInFlightToEachNode() {
        submitFetches(1);
        submitFetches(2);
        assertThat(calls).hasSize(2 * FetchQueue.MAX_IN_FLIGHT_COUNT);

        calls.getFirst().complete(null);

        assertThat(calls).hasSize(2 * FetchQueue.MAX_IN_FLIGHT_COUNT + 1);
    }

    @Test
    void oneTimeoutFailsTheWaitingFetchesOfItsNode() {
        List<CompletableFuture<FetchReply>> results = submitFetches(1);
        List<CompletableFuture<FetchReply>> otherResults = submitFetches(2);

        calls.getFirst().completeExceptionally(new TimeoutException());

        assertThat(results.subList(FetchQueue.MAX_IN_FLIGHT_COUNT, results.size()))
                .allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(otherResults).noneMatch(CompletableFuture::isDone);
    }

    private List<CompletableFuture<FetchReply>> submitFetches(int port) {
        return IntStream.range(0, 64)
                .mapToObj(shard -> queue.submitFetch(
                        new NodeAddress("127.0.0.1", port), new PeerProtocol.Fetch(LogKind.ENTRIES, shard, 0, 0, 1)))
                .toList();
    }
}
