package com.sonmar.localcluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.locks.ReentrantLock;

/** The files of a local cluster. A node's data directory holds nothing else, so it may be wiped. */
record ClusterDirectory(Path root) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** File locks belong to a process, so its threads take turns. */
    private static final ReentrantLock PROCESS_LOCK = new ReentrantLock();

    @FunctionalInterface
    interface FileAction<T> {
        T run() throws IOException;
    }

    /** Creates the directory. Its real path identifies the cluster's processes, however a caller spells it. */
    static ClusterDirectory create(Path path) {
        return accessFiles(
                path, () -> new ClusterDirectory(Files.createDirectories(path).toRealPath()));
    }

    static ClusterDirectory open(Path path) {
        if (!Files.exists(new ClusterDirectory(path).getSpecFile())) {
            throw SqlState.UNDEFINED_FILE.toException("there is no cluster in %s", path.toAbsolutePath());
        }
        return create(path);
    }

    Path getDataDirectory(NodeSpec node) {
        return root.resolve("data").resolve(node.name());
    }

    Path getConfigFile(NodeSpec node) {
        return root.resolve("config").resolve(node.name() + ".properties");
    }

    Path getLogFile(NodeSpec node) {
        return root.resolve("logs").resolve(node.name() + ".log");
    }

    Path getPidFile(NodeSpec node) {
        return root.resolve("run").resolve(node.name() + ".pid");
    }

    Optional<ClusterSpec> readSpec() {
        Path file = getSpecFile();
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        ClusterSpec spec = accessFiles(file, () -> JSON.readValue(file.toFile(), ClusterSpec.class));
        if (spec.formatVersion() != ClusterSpec.FORMAT_VERSION) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "%s has format version %d, expected %d", file, spec.formatVersion(), ClusterSpec.FORMAT_VERSION);
        }
        return Optional.of(spec);
    }

    void writeSpec(ClusterSpec spec) {
        Path file = getSpecFile();
        accessFiles(
                file,
                () -> replaceFile(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(spec)));
    }

    void writeConfiguration(ClusterSpec spec, NodeSpec node) throws IOException {
        Properties properties = new Properties();
        properties.putAll(spec.createConfiguration(node, getDataDirectory(node)));
        Writer text = new StringWriter();
        properties.store(text, "Generated from cluster.json at each start of the node.");
        replaceFile(getConfigFile(node), text.toString());
    }

    /** Deletes all of a stopped node's files except its log. */
    void deleteNodeFiles(NodeSpec node) {
        List.of(getDataDirectory(node), getConfigFile(node), getPidFile(node)).forEach(ClusterDirectory::deleteTree);
    }

    static void deleteTree(Path path) {
        if (Files.exists(path)) {
            accessFiles(path, () -> {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
                return path;
            });
        }
    }

    /** Runs {@code action} while no other thread or process starts nodes of this cluster. */
    <T> T runExclusively(FileAction<T> action) {
        PROCESS_LOCK.lock();
        try {
            return accessFiles(root, () -> {
                try (FileChannel channel = FileChannel.open(
                                root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                        var _ = channel.lock()) {
                    return action.run();
                }
            });
        } finally {
            PROCESS_LOCK.unlock();
        }
    }

    /** Replaces a file's content atomically and returns its path. Only its owner can read it. */
    static Path replaceFile(Path file, String content) throws IOException {
        Files.createDirectories(requireNonNull(file.getParent()));
        Path temporary = PrivateFiles.createFile(file.resolveSibling(file.getFileName() + ".tmp"));
        Files.writeString(temporary, content, StandardOpenOption.DSYNC);
        return Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    }

    static <T> T accessFiles(Path path, FileAction<T> action) {
        try {
            return action.run();
        } catch (IOException e) {
            throw new SonmarException(SqlState.IO_ERROR, "cannot use " + path + ": " + e, e);
        }
    }

    private Path getSpecFile() {
        return root.resolve("cluster.json");
    }
}
