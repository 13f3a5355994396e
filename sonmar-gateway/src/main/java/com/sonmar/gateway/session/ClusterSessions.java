package com.sonmar.gateway.session;

import com.google.common.base.Ascii;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.User;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.pgwire.PgwireServer;
import com.sonmar.pgwire.PgwireServer.CancelKey;
import com.sonmar.pgwire.SessionActivity;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lists and cancels the SQL sessions of all gateways. A process ID is random, so any gateway may have it. */
public final class ClusterSessions {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final RpcMethod<Boolean, SessionList> LIST =
            new RpcMethod<>("gateway.list-sessions", Boolean.class, SessionList.class);
    private static final RpcMethod<Signal, Boolean> SIGNAL =
            new RpcMethod<>("gateway.signal-session", Signal.class, Boolean.class);
    private static final RpcMethod<CancelKey, Boolean> CANCEL =
            new RpcMethod<>("gateway.cancel", CancelKey.class, Boolean.class);

    private static final RpcMethod<Long, Integer> COUNT =
            new RpcMethod<>("gateway.count-connections", Long.class, Integer.class);

    private final Membership membership;
    private final Multiset<Long> connectedUserIds = ConcurrentHashMultiset.create();
    private final RpcClient rpc;
    private final Multiset<SessionActivity> httpStatements = ConcurrentHashMultiset.create();

    public record GatewayActivity(Member gateway, SessionActivity activity) {

        /** Hides passwords from everyone, and other users' statements from all but superusers. */
        GatewayActivity redactFor(Permissions reader) {
            boolean isVisible = reader.canAccessStatementsOf(activity.userId());
            return new GatewayActivity(
                    gateway,
                    activity.withQuery(
                            isVisible
                                    ? StatementRedactor.redactSecrets(activity.query())
                                    : "<insufficient privilege>"));
        }
    }

    private record SessionList(List<SessionActivity> sessions) {}

    private record Signal(int processId, boolean terminates) {}

    public ClusterSessions(Membership membership, RpcClient rpc) {
        this.membership = membership;
        this.rpc = rpc;
    }

    /** Answers other gateways for the sessions of {@code server}, and forwards the CancelRequests that are for theirs. */
    public void attachServer(PgwireServer server, RpcServer rpcServer) {
        rpcServer.register(
                LIST,
                _ -> runAsync(() -> new SessionList(
                        Stream.concat(server.listSessions().stream(), List.copyOf(httpStatements).stream())
                                .toList())));
        rpcServer.register(
                SIGNAL, signal -> runAsync(() -> server.signalSession(signal.processId(), signal.terminates())));
        rpcServer.register(COUNT, userId -> CompletableFuture.completedFuture(connectedUserIds.count(userId)));
        rpcServer.register(CANCEL, key -> runAsync(() -> server.cancelStatement(key)));
        // A load balancer may send a CancelRequest, which is a new connection, to another gateway.
        server.setForeignCancelHandler(key -> callGateways(CANCEL, key)
                .values()
                .forEach(reply -> reply.exceptionally(_ -> false).join()));
    }

    /**
     * Counts a new connection of {@code role} until the result is run, or throws SQLSTATE 53300 if the gateways that reply then have more than
     * its limit. Concurrent logins count each other.
     */
    Runnable admitConnection(Account role) {
        int localCount = connectedUserIds.add(role.id(), 1) + 1;
        Runnable release = () -> connectedUserIds.remove(role.id());
        int limit = role.profile().connectionLimit();
        try {
            if (limit >= 0 && !role.superuser() && (localCount > limit || countConnections(role.id()) > limit)) {
                throw SqlState.TOO_MANY_CONNECTIONS.toException("too many connections for role \"%s\"", role.name());
            }
        } catch (RuntimeException e) {
            release.run();
            throw e;
        }
        return release;
    }

    private int countConnections(long userId) {
        return callGateways(COUNT, userId).values().stream()
                .mapToInt(reply -> Futures.getResult(reply.exceptionally(_ -> 0)))
                .sum();
    }

    /** Returns the sessions of every gateway that replies; {@code unreachableHandler} receives the others. */
    public List<GatewayActivity> listSessions(Permissions reader, Consumer<Member> unreachableHandler) {
        List<GatewayActivity> sessions = new ArrayList<>();
        callGateways(LIST, true).forEach((gateway, reply) -> {
            SessionList list = Futures.getResult(reply.exceptionally(_ -> null));
            if (list == null) {
                unreachableHandler.accept(gateway);
            } else {
                list.sessions()
                        .forEach(activity -> sessions.add(new GatewayActivity(gateway, activity).redactFor(reader)));
            }
        });
        return sessions;
    }

    /** Lists an HTTP request's statement as a session with the process ID 0, until the result is closed. */
    public Closeable trackHttpStatement(User user, InetSocketAddress client, String sql) {
        long nowMillis = System.currentTimeMillis();
        SessionActivity activity = new SessionActivity(
                0,
                user.id(),
                user.name(),
                "http",
                client.getHostString(),
                client.getPort(),
                nowMillis,
                nowMillis,
                nowMillis,
                nowMillis,
                "active",
                Ascii.truncate(sql, SessionActivity.MAX_QUERY_LENGTH, ""));
        httpStatements.add(activity);
        return () -> httpStatements.remove(activity);
    }

    /** Cancels a session's statement, or ends the session, and returns whether it still existed. */
    public boolean signalSession(GatewayActivity session, boolean terminates) {
        return Futures.getResult(rpc.call(
                session.gateway().rpcAddress(),
                SIGNAL,
                new Signal(session.activity().processId(), terminates),
                CALL_TIMEOUT));
    }

    private <Q, R> Map<Member, CompletableFuture<R>> callGateways(RpcMethod<Q, R> method, Q request) {
        Map<Member, CompletableFuture<R>> replies = new LinkedHashMap<>();
        for (Member gateway : membership.getMembers(Role.GATEWAY)) {
            replies.put(gateway, rpc.call(gateway.rpcAddress(), method, request, CALL_TIMEOUT));
        }
        return replies;
    }

    private static <R> CompletableFuture<R> runAsync(Supplier<R> action) {
        return CompletableFuture.supplyAsync(action, Thread::startVirtualThread);
    }
}
