package com.sonmar.worker;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Probes the log and the endpoints of the object store, from this node and from the workers. Thread-safe. */
final class DependencyProbes implements IsolationMonitor.Probes {
    /** Isolation takes two probes, which must end before a request to the log or the store times out. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext context;
    private final LogClient log;
    private final ObjectStore store;
    private CompletableFuture<String[]> peerReply = CompletableFuture.completedFuture(new String[0]);

    DependencyProbes(NodeContext context, LogClient log, ObjectStore store) {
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
    public List<Set<String>> probePeers() {
        return context.metadata().getMembership().getMembers(Role.WORKER).stream()
                .filter(worker -> !worker.name().equals(context.self().name()))
                .map(worker -> context.rpcClient()
                        .call(worker.rpcAddress(), WorkerProtocol.PROBE_DEPENDENCIES, true, TIMEOUT.multipliedBy(2))
                        .thenApply(names -> List.of(Set.of(names)))
                        .exceptionally(_ -> List.of()))
                .toList()
                .stream()
                .flatMap(reply -> Futures.getResult(reply).stream())
                .toList();
    }

    /** In a shared outage every node asks, so concurrent requests share one probe. */
    synchronized CompletableFuture<String[]> answerPeer() {
        if (peerReply.isDone()) {
            peerReply =
                    CompletableFuture.supplyAsync(() -> probeAll().toArray(String[]::new), Thread::startVirtualThread);
        }
        return peerReply.copy();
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
        for (int index = 0; index < store.getEndpointCount(); index++) {
            if (isEndpointProbed.test(index)) {
                resultsByName.put("object store endpoint " + index, store.probeEndpoint(index, TIMEOUT));
            }
        }
        resultsByName.values().removeIf(Futures::getResult);
        return Set.copyOf(resultsByName.keySet());
    }
}
