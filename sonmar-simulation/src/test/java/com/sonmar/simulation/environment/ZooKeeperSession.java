package com.sonmar.simulation.environment;

import com.sonmar.simulation.environment.SimulatedZooKeeper.ServerSession;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * A client's session over the simulated network, with one request in flight. A missing reply ends the connection and
 * fails every pending request; such a request may still be applied until the session has its next connection.
 */
final class ZooKeeperSession {
    private static final Duration MIN_REPLY_TIMEOUT = Duration.ofMillis(200);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

    private final Datacenter datacenter;
    private final ThreadedProcess process;
    private final Duration timeout;
    private final Executor eventThread = Executors.newSingleThreadExecutor();
    private final Deque<Request<?>> requests = new ArrayDeque<>();
    private final Deque<Runnable> undeliveredEvents = new ArrayDeque<>();
    private Watcher stateWatcher;
    private ZooKeeper.States state = ZooKeeper.States.CONNECTING;
    private long sessionId;
    private int connectionNumber;
    private @Nullable Request<?> requestInFlight;

    // The server's side.
    private @Nullable ServerSession serverSession;
    private int acceptedConnectionNumber;

    interface Operation<T> {
        T apply(ServerSession session) throws KeeperException;
    }

    private record Request<T>(Operation<T> operation, CompletableFuture<T> result) {}

    ZooKeeperSession(Datacenter datacenter, ThreadedProcess process, Duration timeout, Watcher stateWatcher) {
        this.datacenter = datacenter;
        this.process = process;
        this.timeout = timeout;
        this.stateWatcher = stateWatcher;
        connect();
        sendHeartbeats();
    }

    long getId() {
        return sessionId;
    }

    Duration getTimeout() {
        return timeout;
    }

    ZooKeeper.States getState() {
        return state;
    }

    Executor getEventThread() {
        return eventThread;
    }

    void setStateWatcher(Watcher watcher) {
        stateWatcher = watcher;
    }

    <T> CompletableFuture<T> sendRequest(String description, Operation<T> operation) {
        datacenter.network.announceRequest(process, description);
        return enqueueRequest(operation);
    }

    /** Ends the client's side. The server's side ends with its timeout, unless it was closed. */
    void endSession(KeeperState finalState) {
        if (state.isAlive()) {
            state = ZooKeeper.States.CLOSED;
            failRequests(KeeperException.Code.SESSIONEXPIRED);
            publishState(finalState);
        }
    }

    private <T> CompletableFuture<T> enqueueRequest(Operation<T> operation) {
        Request<T> request = new Request<>(operation, new CompletableFuture<>());
        requests.add(request);
        if (state.isAlive()) {
            sendNextRequest();
        } else {
            failRequests(KeeperException.Code.SESSIONEXPIRED);
        }
        return request.result();
    }

    private void sendHeartbeats() {
        if (state.isAlive()) {
            enqueueRequest(_ -> true);
            process.schedule(timeout.dividedBy(3), this::sendHeartbeats);
        }
    }

    private void connect() {
        if (!state.isAlive()) {
            return;
        }
        int number = ++connectionNumber;
        Request<Long> handshake = new Request<>(session -> session.id, new CompletableFuture<>());
        handshake.result().thenAccept(id -> {
            sessionId = id;
            state = ZooKeeper.States.CONNECTED;
            publishState(KeeperState.SyncConnected);
        });
        transmitRequest(handshake, () -> {
            if (serverSession == null) {
                serverSession = datacenter.zooKeeper.createSession(process.name, timeout, this::pushEvent);
            }
            acceptedConnectionNumber = Math.max(acceptedConnectionNumber, number);
        });
    }

    private void sendNextRequest() {
        if (requestInFlight == null && state.isConnected() && !requests.isEmpty()) {
            transmitRequest(requests.removeFirst(), () -> {});
        }
    }

    private <T> void transmitRequest(Request<T> request, Runnable onArrival) {
        requestInFlight = request;
        int number = connectionNumber;
        datacenter.network.transmit(process.name, SimulatedZooKeeper.HOST, () -> {
            onArrival.run();
            if (number == acceptedConnectionNumber) {
                Runnable completion = applyRequest(request);
                sendToClient(() -> {
                    if (requestInFlight == request) {
                        deliverEvents();
                        completion.run();
                        requestInFlight = null;
                        sendNextRequest();
                    }
                });
            }
        });
        Duration replyTimeout = MIN_REPLY_TIMEOUT.plus(datacenter.scheduler.drawDelay(timeout.dividedBy(2)));
        datacenter.scheduler.schedule(replyTimeout, () -> {
            if (requestInFlight == request) {
                process.runWhenResumed(() -> disconnectIfUnanswered(request));
            }
        });
    }

    /** Runs on the server, and returns what the reply does on the client. */
    private <T> Runnable applyRequest(Request<T> request) {
        if (serverSession.isExpired()) {
            return () -> endSession(KeeperState.Expired);
        }
        serverSession.recordHeartbeat();
        try {
            T value = request.operation().apply(serverSession);
            return () -> request.result().complete(value);
        } catch (KeeperException e) {
            return () -> request.result().completeExceptionally(e);
        }
    }

    private void disconnectIfUnanswered(Request<?> request) {
        if (requestInFlight == request) {
            if (state.isConnected()) {
                publishState(KeeperState.Disconnected);
            }
            state = ZooKeeper.States.CONNECTING;
            failRequests(KeeperException.Code.CONNECTIONLOSS);
            process.schedule(RECONNECT_DELAY, this::connect);
        }
    }

    private void failRequests(KeeperException.Code code) {
        if (requestInFlight != null) {
            requests.addFirst(requestInFlight);
            requestInFlight = null;
        }
        while (!requests.isEmpty()) {
            requests.removeFirst().result().completeExceptionally(KeeperException.create(code));
        }
    }

    /** An event whose message is lost arrives with the next reply. */
    private void pushEvent(Watcher watcher, WatchedEvent event) {
        undeliveredEvents.add(() -> watcher.process(event));
        sendToClient(this::deliverEvents);
    }

    private void deliverEvents() {
        while (state.isAlive() && !undeliveredEvents.isEmpty()) {
            eventThread.execute(undeliveredEvents.removeFirst());
        }
    }

    private void sendToClient(Runnable task) {
        datacenter.network.transmit(SimulatedZooKeeper.HOST, process.name, () -> process.runWhenResumed(task));
    }

    private void publishState(KeeperState newState) {
        eventThread.execute(() -> stateWatcher.process(new WatchedEvent(Watcher.Event.EventType.None, newState, null)));
    }
}
