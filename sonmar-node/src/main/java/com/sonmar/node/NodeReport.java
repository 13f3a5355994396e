package com.sonmar.node;

import com.sonmar.common.memory.MemoryTree;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** What a node says of itself, for the system tables. */
public record NodeReport(boolean ready, long startMillis, long heapUsedBytes, long heapMaxBytes) {
    public static final RpcMethod<Boolean, NodeReport> READ =
            new RpcMethod<>("node.read-report", Boolean.class, NodeReport.class);
    /** Returns the values of the gauges that have the requested name. */
    public static final RpcMethod<String, GaugeValue[]> READ_GAUGES =
            new RpcMethod<>("node.read-gauges", String.class, GaugeValue[].class);

    public record GaugeValue(Map<String, String> tags, double value) {}

    static void registerHandlers(RpcServer server, BooleanSupplier readiness, MeterRegistry meters) {
        // A readiness check may block, which an I/O thread must not.
        server.register(
                READ, _ -> CompletableFuture.supplyAsync(() -> createReport(readiness), Thread::startVirtualThread));
        server.register(
                READ_GAUGES,
                name -> CompletableFuture.completedFuture(meters.find(name).gauges().stream()
                        .map(NodeReport::readGauge)
                        .toArray(GaugeValue[]::new)));
    }

    private static NodeReport createReport(BooleanSupplier readiness) {
        Runtime runtime = Runtime.getRuntime();
        return new NodeReport(
                readiness.getAsBoolean(),
                ManagementFactory.getRuntimeMXBean().getStartTime(),
                runtime.totalMemory() - runtime.freeMemory(),
                MemoryTree.PROCESS.getHeapBytes());
    }

    private static GaugeValue readGauge(Gauge gauge) {
        Map<String, String> tags = new HashMap<>();
        gauge.getId().getTags().forEach(tag -> tags.put(tag.getKey(), tag.getValue()));
        return new GaugeValue(tags, gauge.value());
    }
}
