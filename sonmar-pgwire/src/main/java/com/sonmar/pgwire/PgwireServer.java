package com.sonmar.pgwire;

import com.sonmar.common.concurrent.Carriers;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server of the PostgreSQL protocol, version 3.0, with one virtual thread per connection. */
public final class PgwireServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PgwireServer.class);
    private static final int RESERVED_SESSION_COUNT = 16;

    /** The buffers, the thread's stack and the session of an idle connection. */
    private static final int CONNECTION_BYTES = 32 << 10;

    private static final int TLS_CONNECTION_BYTES = 80 << 10;

    /** Of the connections that the heap has room for. The others are for logins, cancel requests and the superuser. */
    private static final double SESSION_FRACTION = 0.875;

    private static final MemoryAccount ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.CONNECTIONS);

    private static final int ACCEPT_BACKLOG = 4096;

    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
    private static final int CORE_COUNT = Math.max(4, Runtime.getRuntime().availableProcessors());
    private static final int MAX_LOGIN_COUNT = 32 * CORE_COUNT;

    /** A login over TLS takes about 2 ms of CPU time, so logins get a twentieth of saturated cores. */
    private static final Duration LOGIN_BACKLOG_DELAY = Duration.ofMillis(40).dividedBy(CORE_COUNT);

    private static final Duration LOGIN_HOLD_TIME = Duration.ofMillis(500);
    private static final long CLIENT_CHECK_INTERVAL_MILLIS = 1000;

    private final ServerSocket listener;
    private final SessionFactory sessionFactory;
    private final Limits limits;
    private final ClientSecurity security;
    private final int connectionBytes;
    private final int maxSessionCount;
    private final AtomicInteger sessionCount = new AtomicInteger();
    private final SecureRandom random = new SecureRandom();

    private final Map<CancelKey, ConnectionCanceler> cancellations = new ConcurrentHashMap<>();
    private final Set<Connection> sessionConnections = ConcurrentHashMap.newKeySet();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("pgwire-timer").daemon().factory());

    private final LoginLimiter logins =
            new LoginLimiter(MAX_LOGIN_COUNT, LOGIN_HOLD_TIME, LOGIN_BACKLOG_DELAY, Carriers::hasBacklog, timer);
    private volatile Consumer<CancelKey> foreignCancelHandler = _ -> {};

    /**
     * The number of sessions, and the size of a message other than CopyData, above which the server refuses.
     *
     * @param superuser may open a few more sessions, for example to end those of others
     */
    public record Limits(int maxSessions, int maxMessageBytes, String superuser) {}

    /** What a CancelRequest must present. */
    public record CancelKey(int processId, int secret) {}

    private PgwireServer(ServerSocket listener, SessionFactory sessionFactory, Limits limits, ClientSecurity security) {
        this.security = security;
        this.listener = listener;
        this.sessionFactory = sessionFactory;
        this.limits = limits;
        connectionBytes = security.tlsContext() == null ? CONNECTION_BYTES : TLS_CONNECTION_BYTES;
        maxSessionCount =
                (int) Math.min(limits.maxSessions(), SESSION_FRACTION * ACCOUNT.getLimitBytes() / connectionBytes);

        timer.setRemoveOnCancelPolicy(true);
        var _ = timer.scheduleWithFixedDelay(
                () -> sessionConnections.forEach(Connection::checkClient),
                0,
                CLIENT_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Starts a server that uses no TLS and asks for no password. */
    public static PgwireServer start(InetSocketAddress address, SessionFactory sessionFactory, Limits limits) {
        return start(address, sessionFactory, limits, ClientSecurity.NONE);
    }

    public static PgwireServer start(
            InetSocketAddress address, SessionFactory sessionFactory, Limits limits, ClientSecurity security) {
        ServerSocket listener;
        try {
            listener = new ServerSocket(address.getPort(), ACCEPT_BACKLOG, address.getAddress());
        } catch (IOException e) {
            throw new SonmarException(SqlState.IO_ERROR, "cannot listen on " + address + ": " + e.getMessage(), e);
        }
        PgwireServer server = new PgwireServer(listener, sessionFactory, limits, security);
        Thread.ofPlatform().name("pgwire-accept").daemon().start(server::acceptConnections);
        return server;
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    public int getSessionCount() {
        return sessionCount.get();
    }

    public List<SessionActivity> listSessions() {
        return sessionConnections.stream().map(Connection::getActivity).toList();
    }

    /** Sets the receiver of each CancelRequest that is for no session of this server. It may block. */
    public void setForeignCancelHandler(Consumer<CancelKey> handler) {
        foreignCancelHandler = handler;
    }

    /** Cancels the statement of the session with {@code key}, and returns whether there is such a session. */
    public boolean cancelStatement(CancelKey key) {
        ConnectionCanceler cancellation = cancellations.get(key);
        if (cancellation != null) {
            cancellation.cancelOperation("user request");
        }
        return cancellation != null;
    }

    /** Cancels a session's statement or, if it {@code terminates}, ends the session. Returns whether the session exists. */
    public boolean signalSession(int processId, boolean terminates) {
        for (Connection connection : sessionConnections) {
            if (connection.getProcessId() == processId) {
                if (terminates) {
                    connection.terminate(
                            SqlState.ADMIN_SHUTDOWN.toException("terminating connection due to administrator command"));
                } else {
                    connection.cancelStatement();
                }
                return true;
            }
        }
        return false;
    }

    public boolean hasActiveSession() {
        return listSessions().stream().anyMatch(session -> session.state().equals("active"));
    }

    /** Stops listening, closes every connection and cancels its statement. */
    @Override
    public void close() {
        closeSocket(listener);
        sockets.forEach(PgwireServer::closeSocket);
        cancellations.values().forEach(cancellation -> cancellation.cancelOperation("server shutdown"));
        timer.shutdownNow();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                if ((long) sockets.size() * connectionBytes >= ACCOUNT.getLimitBytes()) {
                    closeSocket(socket);
                    continue;
                }
                sockets.add(socket);
                Runnable endLogin = logins.startLogin();
                Thread.ofVirtual().name("pgwire-" + socket.getPort()).start(() -> serveConnection(socket, endLogin));
            } catch (RejectedExecutionException _) {
                // The server was closed meanwhile.
                sockets.forEach(PgwireServer::closeSocket);
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    LOGGER.warn("Cannot accept a connection on port {}", getPort(), e);
                    Futures.sleep(ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    private void serveConnection(Socket socket, Runnable endLogin) {
        CancelKey key = new CancelKey(random.nextInt(1, Integer.MAX_VALUE), random.nextInt());
        ConnectionCanceler cancellation = new ConnectionCanceler(timer);
        cancellations.put(key, cancellation);
        ACCOUNT.addBytes(connectionBytes);
        try (socket) {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            Connection connection = new Connection(socket, key, cancellation, limits.maxMessageBytes());

            StartupMessage startup = connection.readStartup(security, this::handleCancelRequest);
            endLogin.run();
            if (startup == null || listener.isClosed()) {
                return;
            }
            int limit = maxSessionCount + (startup.user().equals(limits.superuser()) ? RESERVED_SESSION_COUNT : 0);
            if (sessionCount.getAndUpdate(count -> count < limit ? count + 1 : count) >= limit) {
                connection.sendFatalError(SqlState.TOO_MANY_CONNECTIONS.toException(
                        "too many connections: the limit is %d%s",
                        maxSessionCount,
                        maxSessionCount < limits.maxSessions() ? ", for which the gateway's heap has room" : ""));
                return;
            }
            try {
                sessionConnections.add(connection);
                connection.runSession(sessionFactory, startup);
            } finally {
                sessionConnections.remove(connection);
                sessionCount.decrementAndGet();
            }
        } catch (IOException | ConnectionLostException e) {
            LOGGER.debug("The connection from {} ended", socket.getRemoteSocketAddress(), e);
        } finally {
            endLogin.run();
            cancellations.remove(key);
            sockets.remove(socket);
            ACCOUNT.addBytes(-connectionBytes);
        }
    }

    private void handleCancelRequest(CancelKey key) {
        if (!cancelStatement(key)) {
            foreignCancelHandler.accept(key);
        }
    }

    private static void closeSocket(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOGGER.debug("Cannot close {}", socket, e);
        }
    }
}
