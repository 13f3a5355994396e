package com.sonmar.benchmark;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.LoadBalancer;
import com.sonmar.common.error.SqlState;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Kills or pauses one node at the start of the measured interval. The node stays down. */
public final class Failover extends Scenario {
    private final Role role;
    private final int nodeNumber;
    private final Signal signal;
    private @Nullable Cluster cluster;
    private @Nullable LoadBalancer loadBalancer;

    public enum Signal {
        KILL,
        STOP
    }

    /** {@code nodeNumber} counts the nodes of {@code role} from 1. */
    public Failover(DashboardBenchmark.Options options, Role role, int nodeNumber, Signal signal, Console console) {
        super(options, console);
        this.role = role;
        this.nodeNumber = nodeNumber;
        this.signal = signal;
    }

    @Override
    Target attachCluster(Cluster attached) {
        cluster = attached;
        if (getNode().role() != Role.GATEWAY) {
            return attached.target();
        }
        loadBalancer = new LoadBalancer(
                attached.nodes().getGateways(),
                GatewayAccess.PLAIN_TEXT,
                attached.nodes().getStagingDirectory(),
                console);
        return loadBalancer;
    }

    @Override
    String measureLoad(DashboardRun run) {
        DashboardRun.Measurement measurement =
                run.measureInterval(options.queryRate(), options.warmUp(), this::injectFault);
        run.printReport(measurement);
        if (loadBalancer != null) {
            console.printLine("Requests moved off the lost gateway's connections: %,d", loadBalancer.getMovedCount());
        }
        return "p99 %s ms, %d errors, longest write stall %s ms"
                .formatted(
                        Latencies.formatMillis(run.getP99Millis(measurement)),
                        measurement.getQueryLatencies().getFailureCount(),
                        Latencies.formatMillis(measurement.acknowledgements().getMillis(100)));
    }

    private NodeStatus getNode() {
        List<NodeStatus> nodes = requireNonNull(cluster).nodes().getNodes(role);
        if (nodeNumber > nodes.size()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the node number is %d, but the cluster has %d %s nodes",
                    nodeNumber, nodes.size(), role.getLabel());
        }
        return nodes.get(nodeNumber - 1);
    }

    private void injectFault() {
        String name = getNode().name();
        LocalCluster processes = requireNonNull(cluster).nodes().getProcesses();
        console.printProgress("Sending SIG%s to %s", signal, name);
        switch (signal) {
            case KILL -> processes.killNode(name);
            case STOP -> processes.pauseNode(name);
        }
    }
}
