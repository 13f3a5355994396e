package com.sonmar.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.dispatch.ServingGroup;
import com.sonmar.dispatch.WorkerAssignment;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Probes the log, the endpoints of the object store and a disk that has failed, from this node and from the workers. Thread-safe. */
final class DependencyProbes implements IsolationMonitor.Probes {
    /** Isolation takes two probes, which must end before a request to the log or the store times out. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext context;
    private final LogClient log;
    private final ObjectStore store;
    private final SpillableMemory memory;
    private final Supplier<WorkerAssignment> assignment;
    private CompletableFuture<Boolean> diskProbe = CompletableFuture.completedFuture(true);
    private CompletableFuture<String[]> peerReply = CompletableFuture.completedFuture(new String[0]);

    DependencyProbes(
            NodeContext context,
            LogClient log,
            ObjectStore store,
            SpillableMemory memory,
            Supplier<WorkerAssignment> assignment) {
        this.memory = memory;
        this.assignment = assignment;
        this.context = context;
        this.log = log;
        this.store = store;
    }

    @Override
    public Set<String> probeSuspects() {
        return findUnreachable(store::isEndpointFailing);
    }

    @Override
    public Set<String> probeAll() {
        return findUnreachable(_ -> true);
    }

    @Override
    public IsolationMonitor.PeerResults probePeers() {
        List<Member> peers = context.metadata().getMembership().getMembers(Role.WORKER).stream()
                .filter(worker -> !worker.name().equals(context.self().name()))
                .toList();
        Map<Member, Set<String>> results = new HashMap<>();
        Maps.toMap(peers, this::probePeer)
                .forEach((peer, reply) -> Futures.getResult(reply).ifPresent(names -> results.put(peer, names)));
        return new IsolationMonitor.PeerResults(
                List.copyOf(results.values()),
                listReplacements(peers).stream()
                        .filter(results.keySet()::containsAll)
                        .map(workers -> workers.stream()
                                .flatMap(worker -> requireNonNull(results.get(worker)).stream())
                                .collect(Collectors.toSet()))
                        .toList());
    }

    private CompletableFuture<Optional<Set<String>>> probePeer(Member worker) {
        return context.rpcClient()
                .call(worker.rpcAddress(), WorkerProtocol.PROBE_DEPENDENCIES, true, TIMEOUT.multipliedBy(2))
                .thenApply(names -> Optional.of(Set.of(names)))
                .exceptionally(_ -> Optional.empty());
    }

    /** Returns the other serving groups. Any one worker replaces a scanner, or a worker if there is no other group. */
    private List<List<Member>> listReplacements(List<Member> peers) {
        if (context.self().role() == Role.WORKER && !peers.isEmpty()) {
            WorkerAssignment current = assignment.get();
            List<List<Member>> groups = peers.stream()
                    .map(current::findGroup)
                    .distinct()
                    .filter(group -> group != current.findGroup(context.self()))
                    .map(ServingGroup::getPlannedMembers)
                    .toList();
            if (!groups.isEmpty()) {
                return groups;
            }
        }
        return peers.stream().map(List::of).toList();
    }

    /** In a shared outage every node asks, so concurrent requests share one probe. */
    synchronized CompletableFuture<String[]> answerPeer() {
        if (peerReply.isDone()) {
            peerReply =
                    CompletableFuture.supplyAsync(() -> probeAll().toArray(String[]::new), Thread::startVirtualThread);
        }
        return peerReply.copy();
    }

    /** A disk that does not respond holds only one thread. */
    private synchronized CompletableFuture<Boolean> probeDisk() {
        if (diskProbe.isDone()) {
            diskProbe = CompletableFuture.supplyAsync(
                    memory::probeDisk, Thread.ofPlatform().daemon()::start);
        }
        return diskProbe.copy().completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private Set<String> findUnreachable(IntPredicate isEndpointProbed) {
        Map<String, CompletableFuture<Boolean>> resultsByName = new HashMap<>();
        if (context.self().role() == Role.WORKER) {
            resultsByName.put(
                    "the log",
                    log.runCutRound()
                            .handle((_, failure) -> failure == null)
                            .completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        }
        if (memory.isDiskSuspect()) {
            resultsByName.put("a working disk", probeDisk());
        }
        for (int index = 0; index < store.getEndpointCount(); index++) {
            if (isEndpointProbed.test(index)) {
                resultsByName.put("object store endpoint " + index, store.probeEndpoint(index, TIMEOUT));
            }
        }
        resultsByName.values().removeIf(Futures::getResult);
        return Set.copyOf(resultsByName.keySet());
    }
}
