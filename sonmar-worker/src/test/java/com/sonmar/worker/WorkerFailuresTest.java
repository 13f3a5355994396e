package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.dispatch.WorkerClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerFailuresTest {
    @Test
    void scanThatCannotSpillMovesToAnotherWorker(@TempDir Path directory) throws IOException {
        // No file can be created below a regular file.
        SpillableMemory memory = new SpillableMemory(0, Files.createFile(directory.resolve("spill")));
        try (ScanRegistry scans = new ScanRegistry()) {
            SonmarException failure = catchThrowableOfType(SonmarException.class, () -> {
                Futures.getResult(scans.start(1, _ -> {
                    throw new AssertionError("allocated " + memory.allocateLongs(128));
                }));
                while (true) {
                    Futures.getResult(scans.poll(1));
                }
            });

            assertThat(failure)
                    .hasMessageContaining("cannot spill 1024 bytes")
                    .matches(_ -> WorkerClient.isTransient(failure));
        }
    }
}
