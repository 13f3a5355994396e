package com.sonmar.benchmark.target;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The nodes' data directories after the import of one history, from which later runs start. */
public final class HistoryCache {
    private static final JsonMapper JSON = new JsonMapper();
    private static final String MANIFEST_FILE = "history.json";
    private static final List<Role> STATEFUL_ROLES = List.of(Role.METADATA, Role.LOG, Role.OBJECT_STORE);

    private final Path cacheDirectory;
    private final String key;

    /**
     * @param importMicros the time from which the history's rows were generated
     * @param basePort the cluster's first port, because shard records hold the log nodes' addresses
     */
    public record Manifest(String key, long importMicros, int basePort) {}

    /** Selects the entry of {@code cacheDirectory} for the rows that {@code historyKey} identifies and the cluster's layout. */
    public HistoryCache(Path cacheDirectory, String historyKey, TemporaryCluster.Options options) {
        ClusterOptions cluster = options.cluster();
        if (cluster.getSettings().containsKey("object-store.endpoints")) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "--history-dir needs the cluster's own object store, but object-store.endpoints is set");
        }
        try {
            if (!Files.getFileStore(Files.createDirectories(cacheDirectory))
                    .equals(Files.getFileStore(Files.createDirectories(options.parentDirectory())))) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "--history-dir %s must be on the file system of --temp-dir %s",
                        cacheDirectory, options.parentDirectory());
            }
        } catch (IOException e) {
            throw toFailure(cacheDirectory, e);
        }
        this.cacheDirectory = cacheDirectory;
        key = "%s, nodes %s, log.shards %s"
                .formatted(
                        historyKey,
                        Arrays.stream(Role.values())
                                .map(cluster::getNodeCountOrDefault)
                                .toList(),
                        cluster.getSettings().get("log.shards"));
    }

    public Optional<Manifest> findManifest() {
        Path file = getEntryDirectory().resolve(MANIFEST_FILE);
        try {
            return Files.exists(file) ? Optional.of(JSON.readValue(file.toFile(), Manifest.class)) : Optional.empty();
        } catch (IOException e) {
            throw toFailure(file, e);
        }
    }

    /** Stops {@code cluster}, stores its data and starts it again. */
    public void saveData(TemporaryCluster cluster, long importMicros) {
        List<NodeStatus> nodes = cluster.getNodes().stream()
                .filter(node -> STATEFUL_ROLES.contains(node.role()))
                .toList();
        Manifest manifest =
                new Manifest(key, importMicros, cluster.getGateways().getFirst().sqlPort());
        cluster.runStopped(() -> {
            try {
                // The rename publishes the entry, so an interrupted run leaves no partial one.
                Path entry = Files.createDirectory(cluster.getDirectory().resolve("history"));
                for (NodeStatus node : nodes) {
                    copyData(node, node.dataDirectory(), entry.resolve(node.name()));
                }
                JSON.writeValue(entry.resolve(MANIFEST_FILE).toFile(), manifest);
                Files.move(entry, getEntryDirectory());
            } catch (IOException e) {
                throw toFailure(getEntryDirectory(), e);
            }
        });
    }

    /** Stops the new {@code cluster}, which has the manifest's ports, replaces its data and starts it again. */
    public void restoreData(TemporaryCluster cluster) {
        List<NodeStatus> nodes = cluster.getNodes();
        cluster.runStopped(() -> {
            try {
                for (NodeStatus node : nodes) {
                    MoreFiles.deleteRecursively(node.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
                    if (STATEFUL_ROLES.contains(node.role())) {
                        copyData(node, getEntryDirectory().resolve(node.name()), node.dataDirectory());
                    }
                }
            } catch (IOException e) {
                throw toFailure(getEntryDirectory(), e);
            }
        });
    }

    private Path getEntryDirectory() {
        return cacheDirectory.resolve(Hashing.farmHashFingerprint64()
                .hashString(key, StandardCharsets.UTF_8)
                .toString());
    }

    /** The object store never writes to an existing file, so hard links replace copies of its files. */
    private static void copyData(NodeStatus node, Path sourceDirectory, Path targetDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(sourceDirectory)) {
            for (Path source : paths.toList()) {
                Path target = targetDirectory.resolve(sourceDirectory.relativize(source));
                // Files at the top level, such as the node's lock, are not objects.
                if (node.role() == Role.OBJECT_STORE
                        && Files.isRegularFile(source)
                        && !sourceDirectory.equals(source.getParent())) {
                    Files.createLink(target, source);
                } else {
                    Files.copy(source, target);
                }
            }
        }
    }

    private static SonmarException toFailure(Path path, IOException cause) {
        return new SonmarException(SqlState.IO_ERROR, "cannot use the saved history in " + path + ": " + cause, cause);
    }
}
