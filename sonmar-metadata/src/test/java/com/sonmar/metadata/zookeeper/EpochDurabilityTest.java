package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crash just after an election damages no disk. */
class EpochDurabilityTest {
    @TempDir
    Path directory;

    @Test
    void directoryIsSyncedAfterEachEpochFile() throws Exception {
        Path recordingFile = directory.resolve("recording.jfr");
        String databaseDirectory;
        try (Recording recording = new Recording();
                TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO).withStackTrace();
            recording.start();
            ensemble.startAllServers();
            recording.dump(recordingFile);
            databaseDirectory =
                    ensemble.getDataDirectory(0).resolve("version-2").toString();
        }

        assertThat(RecordingFile.readAllEvents(recordingFile).stream()
                        .filter(event -> event.hasField("path") && databaseDirectory.equals(event.getString("path")))
                        .flatMap(event -> event.getStackTrace().getFrames().stream())
                        .map(frame -> frame.getMethod().getName()))
                .contains("setAcceptedEpoch", "setCurrentEpoch");
    }

    /** Servers 0 and 1 have the only copies of a write, in an epoch that their epoch files lack. */
    @ParameterizedTest(name = "acceptedEpoch is old too: {0}")
    @ValueSource(booleans = {false, true})
    void serversStartWithTransactionsOfAnEpochThatTheyHaveNotStored(boolean isAcceptedEpochOld) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            try (ZooKeeperMetadataClient writer = ensemble.connect("writer")) {
                ensemble.stopServer(2);
                writer.getCatalogStore().addContentVersion();
            }
            for (int index = 0; index < 2; index++) {
                ensemble.stopServer(index);
                Path database = ensemble.getDataDirectory(index).resolve("version-2");
                Files.writeString(database.resolve("currentEpoch"), "0");
                if (isAcceptedEpochOld) {
                    Files.writeString(database.resolve("acceptedEpoch"), "0");
                }
            }

            ensemble.startAllServers();

            assertThat(ensemble.connect("reader").getCatalogStore().readLatest().getVersion())
                    .isPositive();
        }
    }
}
