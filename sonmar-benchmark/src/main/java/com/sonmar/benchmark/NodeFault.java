package com.sonmar.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A signal to some nodes at once, written like {@code stop:log-1+metadata-1}, {@code kill:scanner} or {@code kill:all}. */
public record NodeFault(String label, Signal signal, List<Selector> selectors) {
    private static final Pattern FAULT = Pattern.compile("(kill|stop):(.+)");
    private static final Pattern NODE_NAME = Pattern.compile("(.+)-([1-9]\\d{0,2})");

    public enum Signal {
        KILL,
        STOP
    }

    /** One node of {@code role}, counted from 1, or all of them. */
    public record Selector(Role role, OptionalInt nodeNumber) {
        private List<NodeStatus> selectNodes(LocalCluster cluster) {
            List<NodeStatus> nodes = cluster.getNodes(role);
            return nodeNumber.isPresent() ? List.of(nodes.get(nodeNumber.getAsInt() - 1)) : nodes;
        }
    }

    public static NodeFault parseLabel(String label) {
        Matcher matcher = FAULT.matcher(label);
        checkArgument(matcher.matches(), "expected kill:NODES or stop:NODES");
        List<Selector> selectors = matcher.group(2).equals("all")
                ? Arrays.stream(Role.values())
                        .map(role -> new Selector(role, OptionalInt.empty()))
                        .toList()
                : Splitter.on('+')
                        .splitToStream(matcher.group(2))
                        .map(NodeFault::parseSelector)
                        .toList();
        return new NodeFault(label, Signal.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), selectors);
    }

    private static Selector parseSelector(String text) {
        Matcher matcher = NODE_NAME.matcher(text);
        return matcher.matches()
                ? new Selector(Role.parseLabel(matcher.group(1)), OptionalInt.of(Integer.parseInt(matcher.group(2))))
                : new Selector(Role.parseLabel(text), OptionalInt.empty());
    }

    /** Makes the cluster have each node that is named by its number, and another one of the same role. */
    public void requireNodes(ClusterOptions options) {
        selectors.forEach(selector ->
                selector.nodeNumber.ifPresent(number -> options.setMinNodeCount(selector.role, Math.max(2, number))));
    }

    boolean selectsSingleGateway() {
        return selectors.stream()
                .anyMatch(selector -> selector.role == Role.GATEWAY && selector.nodeNumber.isPresent());
    }

    List<String> listNodeNames(LocalCluster cluster) {
        return selectors.stream()
                .flatMap(selector -> selector.selectNodes(cluster).stream())
                .map(NodeStatus::name)
                .distinct()
                .toList();
    }

    void stopNodes(LocalCluster cluster) {
        applyToNodes(cluster, signal == Signal.KILL ? cluster::killNode : cluster::pauseNode);
    }

    /** Starts or resumes the nodes, and waits briefly for their health. */
    void restoreNodes(LocalCluster cluster) {
        applyToNodes(cluster, signal == Signal.KILL ? cluster::startNode : cluster::resumeNode);
    }

    private void applyToNodes(LocalCluster cluster, Consumer<String> action) {
        List<String> names = listNodeNames(cluster);
        try (TaskGroup tasks = new TaskGroup(names.size())) {
            names.forEach(name -> tasks.submit(() -> action.accept(name)));
            tasks.awaitCompletion();
        }
    }
}
