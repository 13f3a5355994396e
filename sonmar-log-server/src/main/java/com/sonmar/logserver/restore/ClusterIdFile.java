package com.sonmar.logserver.restore;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's ID in a log node's data directory, for a restore that finds none in the object store. It is only a candidate,
 * which the restore compares with the hash in the disk's identity, so it needs no checksum.
 */
record ClusterIdFile(Path dataDirectory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterIdFile.class);
    private static final String FILE_NAME = "cluster-id";

    /** Returns an empty string if the file is missing or unreadable. */
    String readClusterId() {
        try {
            return Files.readString(dataDirectory.resolve(FILE_NAME), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "";
        }
    }

    /** A failure is only logged, because a node must also start with a full disk. */
    void storeClusterId(String clusterId) {
        if (readClusterId().equals(clusterId)) {
            return;
        }
        try {
            Files.writeString(
                    dataDirectory.resolve(FILE_NAME),
                    clusterId,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
        } catch (IOException e) {
            LOGGER.warn("cannot write {} in {}: {}", FILE_NAME, dataDirectory, e.toString());
        }
    }
}
