package com.sonmar.benchmark.fault;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** A fault or a planned change, written like {@code stop:log-1+metadata-1}, {@code add:worker} or {@code add-column}. */
public record Disturbance(String label, Kind kind, NodeSelection nodes) {
    private static final String ADD_COLUMN_LABEL = "add-column";
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

    /** A slow node runs for a twentieth of the time. */
    private static final Duration SLOW_RUN_TIME = Duration.ofMillis(10);

    private static final Duration SLOW_PAUSE_TIME = Duration.ofMillis(190);

    public enum Kind {
        KILL,
        /** Also empties the disks of the workers and scanners. */
        WIPE,
        STOP,
        SLOW,
        /** One node at a time, as in the manual. */
        RESTART,
        /** Adds a node of each role, and later drains the oldest one. */
        ADD,
        ADD_COLUMN
    }

    public static Disturbance parseLabel(String label) {
        if (label.equals(ADD_COLUMN_LABEL)) {
            return new Disturbance(label, Kind.ADD_COLUMN, new NodeSelection(List.of()));
        }
        List<String> parts = Splitter.on(':').splitToList(label);
        Kind kind = Enums.getIfPresent(Kind.class, parts.getFirst().toUpperCase(Locale.ROOT))
                .or(Kind.ADD_COLUMN);
        checkArgument(
                parts.size() == 2 && kind != Kind.ADD_COLUMN,
                "expected kill:NODES, wipe:NODES, stop:NODES, slow:NODES, restart:NODES, add:ROLES or add-column");
        NodeSelection nodes = NodeSelection.parseText(parts.getLast());
        checkArgument(
                kind != Kind.ADD
                        || nodes.selectors().stream()
                                .allMatch(selector -> selector.nodeNumber().isEmpty()
                                        && List.of(Role.WORKER, Role.LOG, Role.TIERING, Role.SCANNER)
                                                .contains(selector.role())),
                "add takes the roles worker, log, tiering and scanner");
        return new Disturbance(label, kind, nodes);
    }

    /** Returns whether it acts on nodes that the cluster must already have. */
    public boolean needsNodes() {
        return kind != Kind.ADD && kind != Kind.ADD_COLUMN;
    }

    /** Returns the name of what {@link #endDisturbance} does. */
    public String getEndLabel() {
        return switch (kind) {
            case ADD -> "drain";
            case ADD_COLUMN -> "drop-column";
            case RESTART -> "afterwards";
            default -> "return";
        };
    }

    /** A slowdown returns after {@code duration}, a restart or an addition once the nodes are healthy, and the others at once. */
    public void startDisturbance(LocalCluster cluster, SonmarTarget target, Duration duration) {
        switch (kind) {
            case KILL -> applyToNodes(cluster, node -> cluster.killNode(node.name()));
            case WIPE -> applyToNodes(cluster, node -> wipeNode(cluster, node));
            case STOP -> applyToNodes(cluster, node -> cluster.pauseNode(node.name()));
            case SLOW -> applyToNodes(cluster, node -> throttleNode(cluster, node.name(), duration));
            case RESTART -> nodes.listNodes(cluster).forEach(node -> restartNode(cluster, node.name()));
            case ADD -> nodes.selectors().forEach(selector -> cluster.addNode(selector.role()));
            case ADD_COLUMN -> target.runStatement("ALTER TABLE events ADD COLUMN added_column integer");
        }
    }

    /** Undoes {@link #startDisturbance}. It waits only briefly for the health of nodes that it starts. */
    public void endDisturbance(LocalCluster cluster, SonmarTarget target) {
        switch (kind) {
            case KILL, WIPE -> applyToNodes(cluster, node -> cluster.startNode(node.name()));
            case STOP -> applyToNodes(cluster, node -> cluster.resumeNode(node.name()));
            case SLOW, RESTART -> {}
            case ADD ->
                nodes.selectors()
                        .forEach(selector -> cluster.drainNode(
                                cluster.getNodes(selector.role()).getFirst().name(), DRAIN_TIMEOUT));
            case ADD_COLUMN -> target.runStatement("ALTER TABLE events DROP COLUMN added_column");
        }
    }

    private static void wipeNode(LocalCluster cluster, NodeStatus node) {
        cluster.killNode(node.name());
        if (node.role() == Role.WORKER || node.role() == Role.SCANNER) {
            try {
                MoreFiles.deleteDirectoryContents(node.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static void throttleNode(LocalCluster cluster, String name, Duration duration) {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            cluster.pauseNode(name);
            try {
                Futures.sleep(SLOW_PAUSE_TIME);
            } finally {
                cluster.resumeNode(name);
            }
            Futures.sleep(SLOW_RUN_TIME);
        }
    }

    private static void restartNode(LocalCluster cluster, String name) {
        cluster.stopNode(name);
        cluster.startNode(name);
        cluster.waitUntilReady();
    }

    private void applyToNodes(LocalCluster cluster, Consumer<NodeStatus> action) {
        List<NodeStatus> selected = nodes.listNodes(cluster);
        try (TaskGroup tasks = new TaskGroup(selected.size())) {
            selected.forEach(node -> tasks.submit(() -> action.accept(node)));
            tasks.awaitCompletion();
        }
    }
}
