package com.sonmar.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.LocalDiskException;
import com.sonmar.testsupport.SpillFileFaults;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void lostWriteFailsTheRead(@TempDir Path directory) throws IOException {
        try (SpillFile file = new SpillFile(new SpillSpace(directory, 1000), _ -> {})) {
            SpillFile.Extent extent = file.writeBytes(new byte[] {1, 2, 3});
            assertThat(file.readBytes(extent)).containsExactly(1, 2, 3);

            SpillFileFaults.zeroSpillFiles(ProcessHandle.current().pid(), directory);

            assertThatThrownBy(() -> file.readBytes(extent))
                    .isInstanceOf(LocalDiskException.class)
                    .hasMessageContaining("wrong checksum");
        }
    }

    /** The other threads of a failed query must not report a closed file in place of the cause. */
    @Test
    void interruptOfOneThreadLeavesTheFileUsable(@TempDir Path directory) {
        try (SpillFile file = new SpillFile(
                new SpillSpace(directory, 1000), _ -> Thread.currentThread().interrupt())) {
            SpillFile.Extent extent = file.writeBytes(new byte[] {1, 2, 3});
            assertThat(Thread.interrupted()).isTrue();
            assertThat(file.readBytes(extent)).containsExactly(1, 2, 3);
        }
    }
}
