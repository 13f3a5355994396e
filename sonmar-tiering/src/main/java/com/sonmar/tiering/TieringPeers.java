package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides work among the tiering nodes. This node runs a request itself if the request's node fails. Methods block. */
record TieringPeers(Membership membership, RpcClient rpc, Member self) {
    private static final Logger LOGGER = LoggerFactory.getLogger(TieringPeers.class);
    private static final long MEMBERSHIP_POLL_MILLIS = 500;

    List<Member> listNodes() {
        List<Member> members = membership.getMembers(Role.TIERING);
        return members.isEmpty() ? List.of(self) : members;
    }

    /** Returns the shards of each node. Shard 0 goes to the node with the index {@code offset}, modulo the node count. */
    Map<Member, List<Integer>> assignShards(int shardCount, long offset) {
        List<Member> nodes = listNodes();
        return IntStream.range(0, shardCount)
                .boxed()
                .collect(Collectors.groupingBy(shard -> nodes.get(Math.floorMod(offset + shard, nodes.size()))));
    }

    /** Runs all requests at once, and returns their replies in the same order. {@code handler} is this node's implementation of {@code method}. */
    <Q, R> List<R> runRequests(
            RpcMethod<Q, R> method,
            Map<Member, Q> requestsByNode,
            Function<Q, Duration> getTimeout,
            Function<Q, R> handler) {
        return TaskGroup.mapConcurrently(
                List.copyOf(requestsByNode.entrySet()),
                requestsByNode.size(),
                request -> tryCall(request.getKey(), method, request.getValue(), getTimeout.apply(request.getValue()))
                        .orElseGet(() -> handler.apply(request.getValue())));
    }

    /** Runs a peer's request, and interrupts it once the peer has stopped waiting and runs it itself. */
    static <R> CompletableFuture<R> serveRequest(ExecutorService executor, Duration timeout, Supplier<R> handler) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        Future<?> task = executor.submit(() -> reply.completeAsync(handler, Runnable::run));
        return reply.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).whenComplete((_, failure) -> {
            if (failure instanceof TimeoutException) {
                task.cancel(true);
            }
        });
    }

    private <Q, R> Optional<R> tryCall(Member node, RpcMethod<Q, R> method, Q request, Duration timeout) {
        if (node.equals(self)) {
            return Optional.empty();
        }
        CompletableFuture<R> reply = rpc.call(node.rpcAddress(), method, request, timeout);
        try {
            while (membership.getMembers(Role.TIERING).contains(node)) {
                if (Futures.getResult(reply.thenApply(_ -> true)
                        .completeOnTimeout(false, MEMBERSHIP_POLL_MILLIS, TimeUnit.MILLISECONDS))) {
                    return Optional.of(Futures.getResult(reply));
                }
            }
        } catch (SonmarException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw e;
            }
            LOGGER.warn("Node {} did not complete {}: {}", node.name(), method.name(), e.getMessage());
        }
        return Optional.empty();
    }
}
