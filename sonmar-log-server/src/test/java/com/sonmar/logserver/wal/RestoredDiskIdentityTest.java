package com.sonmar.logserver.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredDiskIdentityTest {
    @ParameterizedTest
    @CsvSource({"restored, original", "original, restored"})
    void diskBelongsToBothLogsOnlyUntilItServesOne(String servedLogId, String otherLogId, @TempDir Path directory)
            throws IOException {
        Random random = new Random(1);
        try (FileDisk disk = new FileDisk(directory)) {
            long diskId = DiskIdentity.bindToLog(disk, "original", random);
            DiskIdentity.addLogId(disk, "restored");
            assertThat(DiskIdentity.loadDiskId(disk, otherLogId, random)).isEqualTo(diskId);

            assertThat(DiskIdentity.bindToLog(disk, servedLogId, random)).isEqualTo(diskId);

            assertThatThrownBy(() -> DiskIdentity.bindToLog(disk, otherLogId, random))
                    .hasMessageContaining("belongs to another cluster");
            assertThat(DiskIdentity.bindToLog(disk, servedLogId, random)).isEqualTo(diskId);
        }
    }
}
