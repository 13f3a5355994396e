package com.sonmar.common.memory;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Appends to mapped temporary files, each of which disappears with its last segment. Every byte is written before its
 * segment is returned: a full disk is then an error here, and not a fault on a later memory access. Thread-safe.
 */
final class SpillFiles {
    private static final int FILE_BYTES = 32 << 20;
    private static final byte[] ZEROS = new byte[1 << 16];

    private final Path directory;
    private @Nullable RandomAccessFile file;
    private MemorySegment mapping = MemorySegment.NULL;
    private long offset;

    SpillFiles(Path directory) {
        this.directory = directory;
    }

    MemorySegment appendZeros(long byteCount) {
        return appendBytes(ZEROS, byteCount);
    }

    /** Returns a segment of {@code byteCount} bytes, aligned to 8, in which {@code bytes} is truncated or repeated. */
    synchronized MemorySegment appendBytes(byte[] bytes, long byteCount) {
        try {
            RandomAccessFile target = file == null || offset + byteCount > mapping.byteSize()
                    ? openFile(Math.max(FILE_BYTES, byteCount))
                    : file;
            target.seek(offset);
            for (long written = 0; written < byteCount; written += bytes.length) {
                target.write(bytes, 0, (int) Math.min(bytes.length, byteCount - written));
            }
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "cannot spill " + byteCount + " bytes to " + directory + ": " + e,
                    e);
        }
        MemorySegment segment = mapping.asSlice(offset, byteCount);
        offset += Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
        return segment;
    }

    /** An interrupt is deferred, because a failure would discard a whole tail for the sake of one canceled query. */
    private RandomAccessFile openFile(long byteCount) throws IOException {
        boolean isInterrupted = false;
        try {
            while (true) {
                isInterrupted |= Thread.interrupted();
                mapping = MemorySegment.NULL;
                if (file != null) {
                    file.close();
                }
                Path path = Files.createTempFile(Files.createDirectories(directory), "spill", null);
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
                try {
                    mapping = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
                    offset = 0;
                    return file;
                } catch (ClosedByInterruptException e) {
                    isInterrupted = true;
                }
            }
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
