package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotDurabilityTest {
    @Test
    void interruptDoesNotFailASnapshot(@TempDir Path directory) throws IOException {
        FailStopStorage storage = new FailStopStorage(directory.toFile());
        try {
            Thread.currentThread().interrupt();
            assertThat(storage.save(new DataTree(), new ConcurrentHashMap<>(), false))
                    .isNotEmpty();
        } finally {
            Thread.interrupted();
            storage.close();
        }
    }

    /** ZooKeeper fsyncs a snapshot if and only if it writes a new file and renames it, which a link to the old one shows. */
    @Test
    void periodicSnapshotAndItsNameAreSynced(@TempDir Path directory) throws IOException {
        FailStopStorage storage = new FailStopStorage(directory.toFile());
        Path recordingFile = directory.resolve("recording.jfr");
        try (Recording recording = new Recording()) {
            Path snapshot = storage.save(new DataTree(), new ConcurrentHashMap<>(), false)
                    .toPath();
            Path link = Files.createLink(directory.resolve("link"), snapshot);
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();

            storage.save(new DataTree(), new ConcurrentHashMap<>(), false);

            recording.dump(recordingFile);
            assertThat(Files.isSameFile(snapshot, link)).isFalse();
        } finally {
            storage.close();
        }
        assertThat(RecordingFile.readAllEvents(recordingFile))
                .extracting(event -> event.getString("path"))
                .contains(directory.resolve("version-2").toString());
    }
}
