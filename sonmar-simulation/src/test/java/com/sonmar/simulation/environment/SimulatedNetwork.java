package com.sonmar.simulation.environment;

import com.sonmar.common.error.SonmarException;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcException;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Loses, delays, reorders and duplicates messages, and cuts links in one or both directions. */
public final class SimulatedNetwork {
    private record Link(String sender, String receiver) {}

    /** The probabilities apply to each message. */
    public record Conditions(Duration maxDelay, double lossRate, double duplicationRate, double longDelayRate) {
        public static final Conditions HEALTHY = new Conditions(Duration.ofMillis(1), 0, 0, 0);
    }

    private static final Duration MAX_LONG_DELAY = Duration.ofSeconds(8);
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final Map<String, Endpoint> endpointsByHost = new HashMap<>();
    private final List<Link> cutLinks = new ArrayList<>();
    private final List<Link> blockedConnections = new ArrayList<>();
    private Conditions conditions = Conditions.HEALTHY;
    private BiConsumer<Object, Object> replyObserver = (_, _) -> {};
    private BiConsumer<ThreadedProcess, String> requestListener = (_, _) -> {};
    private final Map<Link, Duration> nextDelays = new HashMap<>();
    private final Map<Link, Duration> linkDelays = new HashMap<>();

    public SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Connects a process, in place of an earlier one with its name, which is also its host. */
    public Endpoint connect(SimulatedProcess process) {
        Endpoint endpoint = new Endpoint(process);
        endpointsByHost.put(process.name, endpoint);
        return endpoint;
    }

    public void setConditions(Conditions newConditions) {
        conditions = newConditions;
    }

    public void cutLink(String sender, String receiver, Duration duration) {
        Link link = new Link(sender, receiver);
        cutLinks.add(link);
        scheduler.schedule(duration, () -> cutLinks.remove(link));
    }

    /** Drops the RPC requests of {@code client} to {@code server}, but not its replies, as a stateful firewall does. */
    public void blockConnections(String client, String server, Duration duration) {
        Link link = new Link(client, server);
        blockedConnections.add(link);
        scheduler.schedule(duration, () -> blockedConnections.remove(link));
    }

    /** Calls {@code observer} with each RPC request and its handler's reply. */
    public void setReplyObserver(BiConsumer<Object, Object> observer) {
        replyObserver = observer;
    }

    /** Calls {@code listener} on the sending thread before each request of a threaded process, with the request's description. */
    public void setRequestListener(BiConsumer<ThreadedProcess, String> listener) {
        requestListener = listener;
    }

    public void delayNextMessage(String sender, String receiver, Duration delay) {
        nextDelays.put(new Link(sender, receiver), delay);
    }

    /** Delays each message from {@code sender} to {@code receiver} for {@code duration}, as a congested link does. */
    public void delayLink(String sender, String receiver, Duration delay, Duration duration) {
        Link link = new Link(sender, receiver);
        linkDelays.put(link, delay);
        scheduler.schedule(duration, () -> linkDelays.remove(link, delay));
    }

    void announceRequest(SimulatedProcess sender, String description) {
        if (sender instanceof ThreadedProcess process) {
            requestListener.accept(process, description);
        }
    }

    /** Runs {@code delivery} later, or returns false if the message is lost. */
    public boolean transmit(String sender, String receiver, Runnable delivery) {
        Link link = new Link(sender, receiver);
        if (nextDelays.containsKey(link)) {
            scheduler.schedule(nextDelays.remove(link), delivery);
        } else if (!cutLinks.contains(link) && !scheduler.drawChance(conditions.lossRate())) {
            boolean isSlow = scheduler.drawChance(conditions.longDelayRate());
            scheduler.schedule(
                    scheduler
                            .drawDelay(isSlow ? MAX_LONG_DELAY : conditions.maxDelay())
                            .plus(linkDelays.getOrDefault(link, Duration.ZERO)),
                    delivery);
        } else {
            return false;
        }
        return true;
    }

    public final class Endpoint implements RpcClient, RpcServer {
        private final SimulatedProcess process;
        private final Map<String, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();

        private Endpoint(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            handlers.put(
                    method.name(), request -> handler.apply(method.requestType().cast(request)));
        }

        @Override
        public <Q, R> CompletableFuture<R> call(
                NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
            announceRequest(process, method.name());
            CompletableFuture<R> result = new CompletableFuture<>();
            scheduler.schedule(timeout, () -> failCall(result, RpcException.Delivery.UNKNOWN));
            if (blockedConnections.contains(new Link(process.name, address.host()))) {
                return result;
            }
            int copyCount = scheduler.drawChance(conditions.duplicationRate()) ? 2 : 1;
            for (int copy = 0; copy < copyCount; copy++) {
                transmitOrReset(
                        result,
                        process.name,
                        address.host(),
                        () -> deliverRequest(address.host(), method, request, result));
            }
            return result;
        }

        private <Q, R> void deliverRequest(
                String host, RpcMethod<Q, R> method, Q request, CompletableFuture<R> result) {

            Endpoint server = endpointsByHost.get(host);
            if (server == null || server.process.isCrashed() || !server.handlers.containsKey(method.name())) {
                transmitOrReset(
                        result, host, process.name, () -> failCall(result, RpcException.Delivery.NOT_DELIVERED));
                return;
            }
            server.process.deliver(() -> CompletableFuture.completedFuture(request)
                    .thenCompose(copy -> server.handlers.get(method.name()).apply(copy))
                    .whenComplete((reply, failure) -> {
                        if (failure == null) {
                            replyObserver.accept(request, reply);
                        }
                        transmitOrReset(
                                result,
                                host,
                                process.name,
                                () -> process.deliver(() -> {
                                    if (failure == null) {
                                        result.complete(method.replyType().cast(reply));
                                    } else {
                                        // The exception's class does not cross a real connection.
                                        SonmarException error = SonmarException.from(failure);
                                        result.completeExceptionally(
                                                new SonmarException(error.getState(), error.getMessage(), error));
                                    }
                                }));
                    }));
        }

        /** TCP loses a message only with its connection, which ends a call that has a long timeout too. */
        private void transmitOrReset(CompletableFuture<?> result, String sender, String receiver, Runnable delivery) {
            if (!transmit(sender, receiver, delivery)) {
                scheduler.schedule(CONNECTION_TIMEOUT, () -> failCall(result, RpcException.Delivery.UNKNOWN));
            }
        }

        private void failCall(CompletableFuture<?> result, RpcException.Delivery delivery) {
            if (!result.isDone()) {
                process.deliver(() ->
                        result.completeExceptionally(new RpcException(delivery, "simulated network failure", null)));
            }
        }
    }
}
