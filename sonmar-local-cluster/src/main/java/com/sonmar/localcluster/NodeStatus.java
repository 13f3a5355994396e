package com.sonmar.localcluster;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.metadata.Role;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node of a local cluster at one moment.
 *
 * @param pid null if the node is not running
 * @param sqlPort null unless the node is a gateway
 */
public record NodeStatus(
        String name,
        Role role,
        @Nullable Long pid,
        Path dataDirectory,
        Path logFile,
        @Nullable Integer sqlPort,
        int httpPort) {
    public boolean isRunning() {
        return pid != null;
    }

    public URI getHttpUri(String path) {
        return URI.create("http://" + ClusterSpec.HOST + ":" + httpPort + path);
    }

    public String getJdbcUrl() {
        checkState(sqlPort != null, "node %s is not a gateway", name);
        return "jdbc:postgresql://" + ClusterSpec.HOST + ":" + sqlPort + "/sonmar?user=sonmar";
    }
}
