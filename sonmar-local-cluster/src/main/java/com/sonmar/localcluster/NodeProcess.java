package com.sonmar.localcluster;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts, finds and signals the process of one node. */
final class NodeProcess {
    private static final String MAIN_CLASS = "com.sonmar.cli.Sonmar";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int REPORTED_LOG_LINES = 20;

    /** Keeps each owned child's standard input open, which garbage collection would otherwise close. */
    private static final Set<Process> CHILDREN = ConcurrentHashMap.newKeySet();

    private final ClusterDirectory directory;
    private final NodeSpec node;

    /** How long a node runs. */
    enum Lifetime {
        DETACHED,
        /** It exits when the JVM that started it does, even after SIGKILL. */
        OWNED
    }

    /** A process that this JVM started. Its output begins at {@code logOffset} of the log file. */
    record Launch(NodeSpec node, Process process, Path logFile, long logOffset) {
        /** Throws, with the end of the node's output, if it has exited. */
        void checkAlive() {
            if (!process.isAlive()) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "node %s exited with status %d while starting. The end of %s:%n%s",
                        node.name(), process.exitValue(), logFile, readOutputEnd());
            }
        }

        private String readOutputEnd() {
            byte[] output = ClusterDirectory.accessFiles(logFile, () -> {
                try (var input = Files.newInputStream(logFile)) {
                    input.skipNBytes(logOffset);
                    return input.readAllBytes();
                }
            });
            List<String> lines =
                    new String(output, StandardCharsets.UTF_8).lines().toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size()));
        }
    }

    NodeProcess(ClusterDirectory directory, NodeSpec node) {
        this.directory = directory;
        this.node = node;
    }

    Launch start(ClusterSpec cluster, Lifetime lifetime) throws IOException {
        directory.writeConfiguration(cluster, node);
        Path logFile = directory.getLogFile(node);
        Files.createDirectories(requireNonNull(logFile.getParent()));
        long logOffset = Files.exists(logFile) ? Files.size(logFile) : 0;

        List<String> arguments = new ArrayList<>(ClassArchive.listJvmOptions());
        arguments.addAll(JvmOptions.createOptions(cluster, node.role()));
        arguments.addAll(List.of(
                MAIN_CLASS, "node", "--config", directory.getConfigFile(node).toString()));
        ProcessBuilder builder = JavaCommand.createBuilder(JavaCommand.getClassPath(), arguments)
                .directory(directory.root().toFile())
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        builder.command().addAll(0, createSignalGuard(lifetime == Lifetime.OWNED && !cluster.isOversubscribed()));
        if (lifetime == Lifetime.OWNED) {
            builder.command().add("--exit-on-eof");
        }
        Process process = builder.start();
        CHILDREN.add(process);
        process.onExit().thenAccept(CHILDREN::remove);
        try {
            ClusterDirectory.replaceFile(directory.getPidFile(node), process.pid() + "\n");
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
        return new Launch(node, process, logFile, logOffset);
    }

    /**
     * Returns a command prefix that keeps the terminal's signals from the node. Its programs exec, so the pid is the JVM's. Linux
     * divides the cores among sessions first, so the priorities of threads count between nodes only if those share a session.
     * With fewer cores than nodes, separate sessions keep a node with many runnable threads from starving one with few.
     */
    private List<String> createSignalGuard(boolean sharesSession) {
        if (sharesSession || !isOnPath("setsid")) {
            return List.of("sh", "-c", "trap '' HUP INT TSTP; exec \"$@\"", "sh");
        }
        return node.role() == Role.TIERING
                ? List.of("setsid", "sh", "-c", "echo 5 2>/dev/null >/proc/self/autogroup; exec \"$@\"", "sh")
                : List.of("setsid");
    }

    /**
     * Returns the node's process. The pid file alone is not trusted: the command line must name the node's configuration
     * file, which rules out a reused pid and a zombie.
     */
    Optional<ProcessHandle> findProcess() {
        List<String> expectedArguments =
                List.of("node", "--config", directory.getConfigFile(node).toString());
        return findProcessByPid()
                .filter(process -> process.info()
                        .arguments()
                        .filter(arguments -> Collections.indexOfSubList(List.of(arguments), expectedArguments) >= 0)
                        .isPresent());
    }

    /** Returns whether the process has lost its command line but still exists. It keeps its ports until its memory is unmapped. */
    boolean isExiting() {
        return findProcessByPid()
                .filter(process -> process.info().arguments().isEmpty())
                .isPresent();
    }

    private Optional<ProcessHandle> findProcessByPid() {
        Path pidFile = directory.getPidFile(node);
        if (!Files.exists(pidFile)) {
            return Optional.empty();
        }
        String pid = ClusterDirectory.accessFiles(pidFile, () -> Files.readString(pidFile));
        return Optional.ofNullable(Longs.tryParse(pid.strip())).flatMap(ProcessHandle::of);
    }

    /** Returns whether the process ended before {@code deadlineNanos} of {@link System#nanoTime}. */
    boolean waitForExit(long deadlineNanos) {
        while (findProcess().isPresent()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Futures.sleep(POLL_INTERVAL);
        }
        return true;
    }

    /** Sends a signal that {@link ProcessHandle} cannot send. */
    void sendSignal(String signalName) {
        long pid = findProcess()
                .orElseThrow(() ->
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("node %s is not running", node.name()))
                .pid();
        Process kill = ClusterDirectory.accessFiles(
                directory.getPidFile(node),
                () -> new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + pid).start());
        if (Futures.getResult(kill.onExit()).exitValue() != 0) {
            throw SqlState.SYSTEM_ERROR.toException("cannot send SIG%s to node %s", signalName, node.name());
        }
    }

    private static boolean isOnPath(String program) {
        return JavaCommand.splitPaths(System.getenv().getOrDefault("PATH", ""))
                .anyMatch(path -> Files.isExecutable(path.resolve(program)));
    }
}
