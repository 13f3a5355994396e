package com.sonmar.logserver.simulation;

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
import java.util.function.Function;

/** Loses, delays, reorders and duplicates messages, and cuts links in one or both directions. */
final class SimulatedNetwork {
    private record Link(String sender, String receiver) {}

    /** The probabilities apply to each message. */
    record Conditions(Duration maxDelay, double lossRate, double duplicationRate, double longDelayRate) {
        static final Conditions HEALTHY = new Conditions(Duration.ofMillis(1), 0, 0, 0);
    }

    private static final Duration MAX_LONG_DELAY = Duration.ofSeconds(8);

    private final Scheduler scheduler;
    private final Map<String, Endpoint> endpointsByHost = new HashMap<>();
    private final List<Link> cutLinks = new ArrayList<>();
    private Conditions conditions = Conditions.HEALTHY;

    SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Connects a process, in place of an earlier one with its name, which is also its host. */
    Endpoint connect(SimulatedProcess process) {
        Endpoint endpoint = new Endpoint(process);
        endpointsByHost.put(process.name, endpoint);
        return endpoint;
    }

    void setConditions(Conditions newConditions) {
        conditions = newConditions;
    }

    void cutLink(String sender, String receiver, Duration duration) {
        Link link = new Link(sender, receiver);
        cutLinks.add(link);
        scheduler.schedule(duration, () -> cutLinks.remove(link));
    }

    /** Runs {@code delivery} at most once. */
    void transmit(String sender, String receiver, Runnable delivery) {
        if (!cutLinks.contains(new Link(sender, receiver)) && !scheduler.drawChance(conditions.lossRate())) {
            boolean isSlow = scheduler.drawChance(conditions.longDelayRate());
            scheduler.schedule(scheduler.drawDelay(isSlow ? MAX_LONG_DELAY : conditions.maxDelay()), delivery);
        }
    }

    final class Endpoint implements RpcClient, RpcServer {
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
            CompletableFuture<R> result = new CompletableFuture<>();
            scheduler.schedule(timeout, () -> failCall(result, RpcException.Delivery.UNKNOWN));
            int copyCount = scheduler.drawChance(conditions.duplicationRate()) ? 2 : 1;
            for (int copy = 0; copy < copyCount; copy++) {
                transmit(process.name, address.host(), () -> deliverRequest(address.host(), method, request, result));
            }
            return result;
        }

        private <Q, R> void deliverRequest(
                String host, RpcMethod<Q, R> method, Q request, CompletableFuture<R> result) {
            Endpoint server = endpointsByHost.get(host);
            if (server.process.isCrashed()) {
                transmit(host, process.name, () -> failCall(result, RpcException.Delivery.NOT_DELIVERED));
                return;
            }
            server.handlers
                    .get(method.name())
                    .apply(request)
                    .whenComplete((reply, failure) -> transmit(host, process.name, () -> {
                        if (failure == null) {
                            result.complete(method.replyType().cast(reply));
                        } else {
                            result.completeExceptionally(failure);
                        }
                    }));
        }

        private static void failCall(CompletableFuture<?> result, RpcException.Delivery delivery) {
            if (!result.isDone()) {
                result.completeExceptionally(new RpcException(delivery, "simulated network failure", null));
            }
        }
    }
}
