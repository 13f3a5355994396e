package com.sonmar.node;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The exclusive use of a data directory. The operating system releases it when the process ends. */
final class DirectoryLock implements Closeable {
    private static final String FILE_NAME = "node.lock";

    /** A process that was just killed holds its lock until the kernel has freed its memory. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Closing a second channel of a locked file would release this process's lock. */
    private static final Set<Path> OPEN_FILES = ConcurrentHashMap.newKeySet();

    private final Path file;
    private final FileChannel channel;

    private DirectoryLock(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    /** Throws SQLSTATE 55000 if another node uses {@code directory}. */
    static DirectoryLock acquire(Path directory) throws IOException {
        Path file = directory.toRealPath().resolve(FILE_NAME);
        if (!OPEN_FILES.add(file)) {
            throw createInUseError(file);
        }
        try {
            return new DirectoryLock(file, openLockedChannel(file));
        } catch (IOException | RuntimeException e) {
            OPEN_FILES.remove(file);
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            channel.close();
        } finally {
            OPEN_FILES.remove(file);
        }
    }

    private static FileChannel openLockedChannel(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            long startNanos = System.nanoTime();
            while (channel.tryLock() == null) {
                if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                    throw createInUseError(file);
                }
                Futures.sleep(POLL_INTERVAL);
            }
            return channel;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private static RuntimeException createInUseError(Path file) {
        return SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                "%s is in use: another running node has locked %s", NodeSettings.DATA_DIRECTORY.key(), file);
    }
}
