package com.sonmar.node;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Member;
import com.sonmar.node.DrainProtocol.Request;
import com.sonmar.node.DrainProtocol.State;
import com.sonmar.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drains this node on request. The state is in memory, so a restart cancels a drain. */
final class DrainHandler {
    private static final Logger LOG = LoggerFactory.getLogger(DrainHandler.class);

    private final NodeContext context;
    private final RoleService service;
    private final Runnable leaveMembership;
    private final ReentrantLock startLock = new ReentrantLock();
    private volatile boolean isDraining;

    DrainHandler(NodeContext context, RoleService service, Runnable leaveMembership) {
        this.context = context;
        this.service = service;
        this.leaveMembership = leaveMembership;
    }

    void registerMethods() {
        registerMethod(DrainProtocol.GET_STATE, this::getState);
        registerMethod(DrainProtocol.START_DRAIN, this::startDrain);
    }

    boolean isDraining() {
        return isDraining;
    }

    private void registerMethod(RpcMethod<Request, State> method, Supplier<State> handler) {
        String name = context.self().name();
        context.rpcServer()
                .register(
                        method,
                        request -> request.nodeName().equals(name)
                                ? CompletableFuture.supplyAsync(handler, Thread::startVirtualThread)
                                : CompletableFuture.failedFuture(SqlState.UNDEFINED_OBJECT.toException(
                                        "the node at %s is %s, not %s",
                                        context.self().rpcAddress(), name, request.nodeName())));
    }

    private State getState() {
        if (isDraining) {
            return service.isDrained() ? State.DRAINED : State.DRAINING;
        }
        return !startLock.isLocked() && service.isReady() ? State.SERVING : State.NOT_READY;
    }

    /** The node stops counting as serving before it counts the others, so concurrent drains cannot pass the minimum. */
    private State startDrain() {
        startLock.lock();
        try {
            if (!isDraining) {
                checkRemainingNodes();
                leaveMembership.run();
                service.startDrain();
                isDraining = true;
                LOG.info("{} is draining", context.self().name());
            }
            return getState();
        } finally {
            startLock.unlock();
        }
    }

    private void checkRemainingNodes() {
        Member self = context.self();
        self.role().checkResizable();
        long servingCount = context.metadata().getMembership().getMembers(self.role()).stream()
                .filter(member -> !member.name().equals(self.name()))
                .map(member -> context.rpcClient()
                        .call(
                                member.rpcAddress(),
                                DrainProtocol.GET_STATE,
                                new Request(member.name()),
                                DrainProtocol.REQUEST_TIMEOUT)
                        .exceptionally(_ -> State.NOT_READY))
                .toList()
                .stream()
                .filter(state -> Futures.getResult(state) == State.SERVING)
                .count();
        if (servingCount < self.role().getMinNodeCount()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot drain %s: it would leave %d healthy %s nodes, and the minimum is %d; add a node first",
                    self.name(),
                    servingCount,
                    self.role().getLabel(),
                    self.role().getMinNodeCount());
        }
    }
}
