package com.sonmar.logserver.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedReadTest {
    private static final int FILE_BYTES = 3_000_001;

    @Test
    void readsUnalignedRangesUpToTheEndOfTheFile(@TempDir Path directory) throws IOException {
        byte[] content = new byte[FILE_BYTES];
        new Random(1).nextBytes(content);
        Files.write(directory.resolve("file"), content);

        try (FileDisk disk = new FileDisk(directory)) {
            for (int offset : new int[] {0, 20, 4095, 4096, FILE_BYTES - 5000}) {
                for (int byteCount : new int[] {1, 4097, FILE_BYTES - offset}) {
                    ByteBuffer target = ByteBuffer.allocate(byteCount);
                    disk.readUncached("file", offset, target);
                    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content, offset, byteCount));
                }
            }
            assertThatThrownBy(() -> disk.readUncached("file", FILE_BYTES - 1, ByteBuffer.allocate(2)))
                    .isInstanceOf(EOFException.class);
        }
    }

    @Test
    void bypassesThePageCache(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("file");
        int blockBytes = Math.toIntExact(Files.getFileStore(directory).getBlockSize());
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(
                        file,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        ExtendedOpenOption.DIRECT);
                FileDisk disk = new FileDisk(directory)) {
            channel.write(arena.allocate(blockBytes, blockBytes).asByteBuffer());
            MemorySegment pages = channel.map(FileChannel.MapMode.READ_ONLY, 0, blockBytes, arena);
            assumeFalse(pages.isLoaded(), "the file system keeps every page in memory");

            disk.readUncached("file", 0, ByteBuffer.allocate(blockBytes));

            assertThat(pages.isLoaded()).isFalse();
        }
    }
}
