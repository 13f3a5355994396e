package com.sonmar.dispatch;

import com.google.common.collect.Lists;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.segment.PartitionPeers;
import com.sonmar.metadata.Member;
import com.sonmar.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies partitions from the workers of other serving groups that are planned to own the same shards. Thread-safe. */
public final class PartitionClient implements PartitionPeers {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionClient.class);

    /** The replies share a connection with checkpoints and status polls. */
    private static final int MAX_CONCURRENT_CALL_COUNT = 4;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** Refreshes may wait for the load, so a paused peer is given up long before the call's timeout. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(500);

    private static final Duration SILENCE_CHECK_INTERVAL = Duration.ofMillis(100);

    private final RpcClient rpc;
    private final WorkerDirectory directory;
    private final Member self;
    private final Semaphore calls = new Semaphore(MAX_CONCURRENT_CALL_COUNT, true);

    public PartitionClient(RpcClient rpc, WorkerClient workers, Member self) {
        this.rpc = rpc;
        this.self = self;
        directory = workers.getDirectory();
    }

    @Override
    public List<Function<Request, Reply>> listPeers() {
        WorkerAssignment assignment = directory.getAssignment();
        return assignment.getPlannedWorkers().stream()
                .filter(peer -> assignment.findGroup(peer) != assignment.findGroup(self))
                .<Function<Request, Reply>>map(peer -> request -> assignment
                                .findGroup(peer)
                                .listPlannedSlots(peer)
                                .containsAll(Lists.transform(request.shards(), ServingGroup::getSlot))
                        ? callPeer(peer, request)
                        : Reply.NONE)
                .toList();
    }

    private Reply callPeer(Member peer, Request request) {
        try {
            calls.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            return isReachable(peer) ? awaitReply(peer, startCall(peer, request)) : Reply.NONE;
        } finally {
            calls.release();
        }
    }

    private CompletableFuture<Reply> startCall(Member peer, Request request) {
        return rpc.call(peer.rpcAddress(), WorkerProtocol.COPY_PARTITIONS, request, CALL_TIMEOUT)
                .thenApply(reply -> {
                    directory.recordReply(peer);
                    return reply;
                })
                .exceptionally(failure -> {
                    LOGGER.debug("Cannot copy partitions from {}: {}", peer.name(), failure.getMessage());
                    return Reply.NONE;
                });
    }

    private Reply awaitReply(Member peer, CompletableFuture<Reply> call) {
        while (!Futures.getResult(call.thenApply(_ -> true)
                .completeOnTimeout(false, SILENCE_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS))) {
            if (!isReachable(peer)) {
                return Reply.NONE;
            }
        }
        return call.resultNow();
    }

    private boolean isReachable(Member peer) {
        return directory.isAvailable(peer)
                && (!directory.isSilent(peer) || directory.hasRepliedWithin(peer, SILENCE_TIMEOUT));
    }
}
