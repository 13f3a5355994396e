package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.localcluster.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Makes every file write of some running nodes fail until it is closed, with a file size limit, which needs no privilege. */
record FullDisks(List<NodeStatus> nodes) implements AutoCloseable {
    FullDisks {
        setFileSizeLimit(nodes, "0");
    }

    @Override
    public void close() {
        setFileSizeLimit(nodes, "unlimited");
    }

    private static void setFileSizeLimit(List<NodeStatus> nodes, String softLimit) {
        for (NodeStatus node : nodes) {
            try {
                Process process =
                        new ProcessBuilder("prlimit", "--pid=" + node.pid(), "--fsize=" + softLimit + ":").start();
                assertThat(process.onExit().join().exitValue())
                        .as("prlimit on %s", node.name())
                        .isZero();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
