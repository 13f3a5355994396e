package com.sonmar.execution.memory;

import com.sonmar.common.error.SqlState;
import com.sonmar.execution.ExecutionSettings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** The disk space for the spill files of one process. Thread-safe. */
public final class SpillSpace {
    /** Left free for the other users of the disk, which may include a log node. */
    private static final long MIN_FREE_BYTES = 1L << 30;

    private static final long FREE_SPACE_CHECK_BYTES = 32L << 20;

    private final Path directory;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public SpillSpace(Path directory, long limitBytes) {
        this.directory = directory;
        this.limitBytes = limitBytes;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the size up to which a file needs no permit of the {@link LargeQueryQueue}. */
    long getUnqueuedBytes() {
        return limitBytes / 512;
    }

    /** The file has no name, so it disappears with the process. */
    RandomAccessFile openFile() throws IOException {
        Path path = Files.createDirectories(directory).resolve("query-" + UUID.randomUUID() + ".spill");
        RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
        Files.delete(path);
        return file;
    }

    /** Throws SQLSTATE 53100 if there is no room. */
    void reserveBytes(long byteCount) {
        long totalBytes = usedBytes.addAndGet(byteCount);
        boolean checksDisk = totalBytes / FREE_SPACE_CHECK_BYTES != (totalBytes - byteCount) / FREE_SPACE_CHECK_BYTES;
        if (totalBytes > limitBytes || (checksDisk && directory.toFile().getUsableSpace() < MIN_FREE_BYTES)) {
            releaseBytes(byteCount);
            throw SqlState.DISK_FULL.toException(
                    "queries on this node need %d bytes of temporary files, but %s is %d bytes and %d bytes of the disk must stay free",
                    totalBytes, ExecutionSettings.SPILL_LIMIT.key(), limitBytes, MIN_FREE_BYTES);
        }
    }

    void releaseBytes(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }
}
