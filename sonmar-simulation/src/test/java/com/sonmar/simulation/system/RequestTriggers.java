package com.sonmar.simulation.system;

import com.sonmar.simulation.environment.ThreadedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Runs an action once, on the sending thread, before the next request that matches its pattern. */
final class RequestTriggers {
    private final SystemCluster cluster;
    private final List<Trigger> triggers = new ArrayList<>();

    private record Trigger(Pattern pattern, Consumer<RoleHost> action) {}

    RequestTriggers(SystemCluster cluster) {
        this.cluster = cluster;
        cluster.network.setRequestListener(this::runTrigger);
    }

    /** {@code pattern} is searched in the sender's name followed by a space and the request's description. */
    void addTrigger(Pattern pattern, Consumer<RoleHost> action) {
        triggers.add(new Trigger(pattern, action));
    }

    /** A request whose sending thread blocks, also through interrupts, until it is released. */
    record HeldRequest(CompletableFuture<RoleHost> sender, CompletableFuture<Boolean> releaseSignal) {
        RoleHost waitForSender() {
            return sender.join();
        }

        void release() {
            releaseSignal.complete(true);
        }
    }

    HeldRequest holdNextRequest(String regex) {
        HeldRequest request = new HeldRequest(new CompletableFuture<>(), new CompletableFuture<>());
        addTrigger(Pattern.compile(regex), host -> {
            request.sender().complete(host);
            request.releaseSignal().join();
        });
        return request;
    }

    void clear() {
        triggers.clear();
    }

    private void runTrigger(ThreadedProcess sender, String description) {
        for (Trigger trigger : triggers) {
            if (trigger.pattern().matcher(sender.name + " " + description).find()) {
                triggers.remove(trigger);
                trigger.action().accept(cluster.getHost(sender.name));
                return;
            }
        }
    }
}
