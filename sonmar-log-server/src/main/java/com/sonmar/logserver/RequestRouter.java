package com.sonmar.logserver;

import com.google.common.collect.Lists;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.logserver.commit.CommitLeader;
import com.sonmar.logserver.replication.EntryReader;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.replication.ReplicationContext;
import com.sonmar.logserver.replication.Shard;
import com.sonmar.logserver.staging.PartReader;
import com.sonmar.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Passes the requests of clients and peers from the I/O threads to a node's shards, on the event loop. */
final class RequestRouter {
    private final ServerEnvironment environment;
    private final ReplicationContext context;
    private final ShardSet shards;
    private final EntryReader entryReader;
    private final EntryAdmission admission;
    private final LatestClientTime clientTime = new LatestClientTime();
    private boolean isStopped;

    RequestRouter(ServerEnvironment environment, ReplicationContext context, ShardSet shards, EntryReader entryReader) {
        this.environment = environment;
        this.context = context;
        this.shards = shards;
        this.entryReader = entryReader;
        admission = new EntryAdmission(context.loop(), LogServerSettings.getMaxPendingEntryBytes());
    }

    /** It must be called on the loop. */
    void stop() {
        isStopped = true;
    }

    void registerClientMethods() {
        environment.rpcServer().register(ClientProtocol.STAGE, request -> {
            request.parts().forEach(part -> EntryCodec.verifyChecksum(part.entry()));
            return submitEntries(
                    Lists.transform(request.parts(), ClientProtocol.PartEntry::entry), () -> stageParts(request));
        });
        environment.rpcServer().register(ClientProtocol.COMMIT, request -> {
            List<byte[]> encodedProposals = Lists.transform(request.attempts(), ClientProtocol.Attempt::proposal);
            List<Proposal> proposals =
                    encodedProposals.stream().map(Proposal::decode).toList();
            return submitEntries(encodedProposals, () -> {
                clientTime.advanceTo(request.timeMicros());
                return shards.getCommitShard().getRole(request.epoch()).commit(request, proposals);
            });
        });
        environment
                .rpcServer()
                .register(
                        ClientProtocol.CUT,
                        request -> submitRequest(
                                context.loop()::executeUnordered,
                                () -> CompletableFuture.completedFuture(confirmCut(request))));
        register(ClientProtocol.RETAIN_PART, part -> {
            shards.getDataShard(part.shard()).getRole().trimmer().retainIndex(part.index());
            return CompletableFuture.completedFuture(true);
        });
        register(ClientProtocol.WRITE_BARRIER, barrier -> getCommitLeader().writeBarrier(barrier));
        register(ClientProtocol.FIND_OUTCOMES, request -> getCommitLeader().findOutcomes(request));
        register(ClientProtocol.READ_STATE, request -> getCommitLeader().readState(request));
        register(ClientProtocol.FIND_CUT, request -> getCommitLeader().findCut(request.values()));
        register(ClientProtocol.TRIM, request -> getCommitLeader().trim(request.values()));
        register(
                ClientProtocol.FIND_LEGACY_KEY,
                request -> shards.getDataShard(request.shard()).getRole().findLegacyKey(request));
        PartReader partReader = new PartReader(entryReader, context.store(), shards.getIndex());
        register(
                ClientProtocol.LIST_TABLES,
                request -> partReader.listTables(shards.getDataShard(request.shard()), request.fromPosition()));
        environment
                .rpcServer()
                .registerWithReservation(
                        ClientProtocol.READ,
                        (request, reservation) -> submitRequest(
                                context.loop(),
                                () -> partReader.read(shards.getDataShard(request.shard()), request, reservation)));
    }

    void registerPeerMethods(Supplier<PeerProtocol.NodeStatus> getStatus) {
        // A heartbeat overtakes queued requests, so that a busy leader does not count as delayed.
        environment
                .rpcServer()
                .register(
                        PeerProtocol.HEARTBEAT,
                        _ -> submitRequest(
                                context.loop()::executeUnordered,
                                () -> CompletableFuture.completedFuture(getStatus.get())));
        environment
                .rpcServer()
                .register(
                        PeerProtocol.REPLICATE,
                        request -> submitEntries(
                                request.entries(),
                                () -> shards.getShard(request.shard()).replicate(request)));
        register(PeerProtocol.FETCH, entryReader::fetch);
        register(PeerProtocol.FOLLOW, shards.getRecordReader()::readRecords);
        register(PeerProtocol.RAISE_FLOOR, this::raiseFloor);
        register(PeerProtocol.READ_RECORD, request -> environment.epochStore().read(request.shard()));
        register(
                PeerProtocol.REPLACE_RECORD,
                request -> environment
                        .epochStore()
                        .compareAndSet(request.shard(), request.expectedVersion(), request.data()));
        register(PeerProtocol.ANNOUNCE, record -> {
            context.directory().adopt(record);
            return CompletableFuture.completedFuture(true);
        });
        register(PeerProtocol.FENCE, request -> {
            context.directory().adopt(request.record());
            return CompletableFuture.completedFuture(
                    shards.getShard(request.record().shard()).answerFence(request));
        });
    }

    private CommitLeader getCommitLeader() {
        return shards.getCommitShard().getRole();
    }

    private CompletableFuture<ClientProtocol.StageReply> stageParts(ClientProtocol.Stage request) {
        List<CompletableFuture<ClientProtocol.PartOutcome>> outcomes = new ArrayList<>();
        for (ClientProtocol.PartEntry part : request.parts()) {
            outcomes.add(runHandler(() -> shards.getDataShard(part.shard())
                            .getRole(part.epoch())
                            .stagePart(part.entry()))
                    .thenApply(index -> new ClientProtocol.PartOutcome(index, null, ""))
                    .exceptionally(failure -> {
                        SonmarException cause = SonmarException.from(failure);
                        return new ClientProtocol.PartOutcome(0, cause.getState(), cause.getMessage());
                    }));
        }
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new ClientProtocol.StageReply(
                        outcomes.stream().map(CompletableFuture::resultNow).toList()));
    }

    private ClientProtocol.CutReply confirmCut(ClientProtocol.CutRequest request) {
        long latestClientMicros = clientTime.advanceTo(request.timeMicros());
        Shard<CommitLeader> shard = shards.getCommitShard();
        if (shard.findRole() instanceof CommitLeader leader) {
            return leader.confirmCut(request, latestClientMicros);
        }
        return shard.isUnfencedFollower()
                ? new ClientProtocol.FollowerConfirmation(
                        shard.getRecord().epoch().number())
                : new ClientProtocol.NoConfirmation();
    }

    /** A follower forwards the request of a node that cannot reach the leader.  */
    private CompletableFuture<Boolean> raiseFloor(PeerProtocol.RaiseFloor request) {
        Shard<CommitLeader> shard = shards.getCommitShard();
        return shard.isUnfencedFollower() && !request.isForwarded()
                ? context.rpc()
                        .call(
                                shard.getRecord().epoch().getLeader().address(),
                                PeerProtocol.RAISE_FLOOR,
                                new PeerProtocol.RaiseFloor(request.shard(), request.index(), true),
                                context.options().failureTimeout())
                : shard.getRole().raiseFloor(request);
    }

    private <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        environment
                .rpcServer()
                .register(method, request -> submitRequest(context.loop(), () -> handler.apply(request)));
    }

    private <R> CompletableFuture<R> submitEntries(List<byte[]> entries, Supplier<CompletableFuture<R>> handler) {
        long entryBytes = entries.stream().mapToLong(entry -> entry.length).sum();
        return submitRequest(task -> admission.submitTask(entryBytes, task), handler);
    }

    private <R> CompletableFuture<R> submitRequest(Executor executor, Supplier<CompletableFuture<R>> handler) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        executor.execute(() -> runHandler(handler).whenComplete((result, failure) -> {
            if (failure == null) {
                reply.complete(result);
            } else {
                reply.completeExceptionally(SonmarException.from(failure));
            }
        }));
        return reply;
    }

    private <R> CompletableFuture<R> runHandler(Supplier<CompletableFuture<R>> handler) {
        try {
            if (isStopped) {
                throw SqlState.CANNOT_CONNECT_NOW.toException(
                        "log node %s has stopped", context.self().name());
            }
            return handler.get();
        } catch (SonmarException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
