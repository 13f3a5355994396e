package com.sonmar.testing;

import com.sonmar.cli.Sonmar;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The steps of the restore procedure in docs/operations.md, for the local cluster in {@code directory}. */
public record RestoreSteps(Path directory, LocalCluster processes) {
    public RestoreSteps(TestCluster cluster) {
        this(cluster.getDirectory(), cluster.getProcesses());
    }

    /** Kills all nodes, and deletes the metadata. Then it starts the metadata nodes, the object store and {@code logNodes}. */
    public void replaceMetadata(String... logNodes) {
        runInParallel(processes.getNodes().stream().map(NodeStatus::name), processes::killNode);
        processes.getNodes(Role.METADATA).forEach(TestCluster::wipeNode);
        runInParallel(
                Stream.concat(
                        Stream.of(Role.METADATA, Role.OBJECT_STORE)
                                .flatMap(role -> processes.getNodes(role).stream())
                                .map(NodeStatus::name),
                        Stream.of(logNodes)),
                processes::startNode);
    }

    /** Runs {@code sonmar restore}, and returns its output and its errors. */
    public String runRestore(String... options) {
        return runCommand("restore", options);
    }

    /** Runs {@code sonmar reclaim}, and returns its output and its errors. */
    public String runReclaim() {
        return runCommand("reclaim");
    }

    private String runCommand(String command, String... options) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        String configFile = directory.resolve("config/tiering-1.properties").toString();
        Sonmar.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(Stream.of(command, "--config", configFile), Stream.of(options))
                        .toArray(String[]::new));
        return output.toString();
    }

    /** Empties the log nodes that took no part in the restore, and starts all stopped nodes. */
    public void startRemainingNodes() {
        processes.getNodes(Role.LOG).stream().filter(node -> !node.isRunning()).forEach(TestCluster::wipeNode);
        LocalCluster.startOwned(directory, new ClusterOptions());
    }

    private static void runInParallel(Stream<String> names, Consumer<String> action) {
        names.map(name -> CompletableFuture.runAsync(() -> action.accept(name), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
