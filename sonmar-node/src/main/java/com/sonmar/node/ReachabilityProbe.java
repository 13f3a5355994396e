package com.sonmar.node;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks the gateways to send a request to this node, which cannot otherwise notice that it accepts no connections. */
final class ReachabilityProbe {
    private static final RpcMethod<Boolean, Boolean> PING = new RpcMethod<>("node.ping", Boolean.class, Boolean.class);
    private static final RpcMethod<Member, Boolean> PING_MEMBER =
            new RpcMethod<>("node.pingMember", Member.class, Boolean.class);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_GATEWAY_COUNT = 4;

    private ReachabilityProbe() {}

    static void registerMethods(NodeContext context) {
        context.rpcServer().register(PING, CompletableFuture::completedFuture);
        context.rpcServer()
                .register(
                        PING_MEMBER,
                        member -> context.rpcClient()
                                .call(member.rpcAddress(), PING, true, PING_TIMEOUT)
                                .exceptionally(_ -> false));
    }

    /** Throws if a gateway has failed to reach this node, and none has reached it. A gateway that does not reply has no vote. */
    static void checkReachable(NodeContext context) {
        List<Boolean> votes = context.metadata().getMembership().getMembers(Role.GATEWAY).stream()
                .limit(MAX_GATEWAY_COUNT)
                .map(gateway -> context.rpcClient()
                        .call(gateway.rpcAddress(), PING_MEMBER, context.self(), PING_TIMEOUT.multipliedBy(2))
                        .thenApply(List::of)
                        .exceptionally(_ -> List.of()))
                .toList()
                .stream()
                .flatMap(reply -> Futures.getResult(reply).stream())
                .toList();
        if (!votes.isEmpty() && !votes.contains(true)) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "no gateway reaches %s", context.self().rpcAddress());
        }
    }
}
