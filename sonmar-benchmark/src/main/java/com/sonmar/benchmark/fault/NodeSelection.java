package com.sonmar.benchmark.fault;

import com.google.common.base.Splitter;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Some nodes, written like {@code log-1+metadata-1}, {@code scanner} or {@code all}. */
public record NodeSelection(List<Selector> selectors) {
    private static final Pattern NODE_NAME = Pattern.compile("(.+)-([1-9]\\d{0,2})");

    /** One node of {@code role}, counted from 1, or all of them. */
    public record Selector(Role role, OptionalInt nodeNumber) {
        private List<NodeStatus> selectNodes(LocalCluster cluster) {
            List<NodeStatus> nodes = cluster.getNodes(role);
            return nodeNumber.isPresent() ? List.of(nodes.get(nodeNumber.getAsInt() - 1)) : nodes;
        }
    }

    static NodeSelection parseText(String text) {
        return new NodeSelection(
                text.equals("all")
                        ? Arrays.stream(Role.values())
                                .map(role -> new Selector(role, OptionalInt.empty()))
                                .toList()
                        : Splitter.on('+')
                                .splitToStream(text)
                                .map(NodeSelection::parseSelector)
                                .toList());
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

    public boolean hasSingleGateway() {
        return selectors.stream()
                .anyMatch(selector -> selector.role == Role.GATEWAY && selector.nodeNumber.isPresent());
    }

    public List<NodeStatus> listNodes(LocalCluster cluster) {
        return selectors.stream()
                .flatMap(selector -> selector.selectNodes(cluster).stream())
                .distinct()
                .toList();
    }
}
