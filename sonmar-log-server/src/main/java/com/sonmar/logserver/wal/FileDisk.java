package com.sonmar.logserver.wal;

import static java.util.Objects.requireNonNull;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the file system. Files stay open until they are deleted, so no caller may be interrupted. */
public final class FileDisk implements Disk, Closeable {
    /** The JDK copies heap buffers through a per-thread direct buffer of the transfer's size. */
    private static final int MAX_READ_BYTES = 1 << 20;

    private final Path directory;
    private final FileStore fileStore;
    private final Map<String, FileChannel> channels = new HashMap<>();

    public FileDisk(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        fileStore = Files.getFileStore(directory);
        forceDirectory(requireNonNull(this.directory.getParent()));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public void createFile(String name) throws IOException {
        Files.newByteChannel(directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
                .close();
        forceDirectory(directory);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        FileChannel channel = removeChannel(name);
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    public long getFileBytes(String name) throws IOException {
        return getChannel(name).size();
    }

    @Override
    public void read(String name, long offset, ByteBuffer target) throws IOException {
        FileChannel channel = getChannel(name);
        int limit = target.limit();
        for (long position = offset; target.position() < limit; ) {
            int byteCount = channel.read(target.limit(Math.min(limit, target.position() + MAX_READ_BYTES)), position);
            if (byteCount < 0) {
                throw new EOFException(name + " ends before offset " + position);
            }
            position += byteCount;
        }
    }

    @Override
    public void readUncached(String name, long offset, ByteBuffer target) throws IOException {
        FileChannel channel;
        try {
            channel = FileChannel.open(directory.resolve(name), StandardOpenOption.READ, ExtendedOpenOption.DIRECT);
        } catch (NoSuchFileException e) {
            throw e;
        } catch (IOException | UnsupportedOperationException e) {
            // The file system has no direct I/O.
            read(name, offset, target);
            return;
        }
        int blockBytes = Math.toIntExact(fileStore.getBlockSize());
        try (channel;
                Arena arena = Arena.ofConfined()) {
            ByteBuffer blocks = arena.allocate(
                            (long) Math.ceilDiv(Math.min(MAX_READ_BYTES, target.remaining()), blockBytes) * blockBytes
                                    + blockBytes,
                            blockBytes)
                    .asByteBuffer();
            for (long position = offset; target.hasRemaining(); ) {
                int skippedBytes = (int) (position % blockBytes);
                int byteCount = Math.min(
                        target.remaining(), channel.read(blocks.clear(), position - skippedBytes) - skippedBytes);
                if (byteCount <= 0) {
                    throw new EOFException(name + " ends before offset " + position);
                }
                target.put(blocks.slice(skippedBytes, byteCount));
                position += byteCount;
            }
        }
    }

    @Override
    public void write(String name, long offset, ByteBuffer source) throws IOException {
        FileChannel channel = getChannel(name);
        for (long position = offset; source.hasRemaining(); ) {
            position += channel.write(source, position);
        }
    }

    @Override
    public void force(String name) throws IOException {
        getChannel(name).force(false);
    }

    @Override
    public long getUsableBytes() throws IOException {
        return fileStore.getUsableSpace();
    }

    @Override
    public synchronized void close() throws IOException {
        for (FileChannel channel : channels.values()) {
            channel.close();
        }
    }

    private synchronized FileChannel getChannel(String name) throws IOException {
        FileChannel channel = channels.get(name);
        if (channel == null) {
            channel = FileChannel.open(directory.resolve(name), StandardOpenOption.READ, StandardOpenOption.WRITE);
            channels.put(name, channel);
        }
        return channel;
    }

    private synchronized @Nullable FileChannel removeChannel(String name) {
        return channels.remove(name);
    }

    private static void forceDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
