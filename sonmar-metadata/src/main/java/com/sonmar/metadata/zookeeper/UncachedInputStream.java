package com.sonmar.metadata.zookeeper;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads a file past the page cache, which hides a disk's corruption until the host restarts. */
final class UncachedInputStream extends InputStream {
    private static final int BUFFER_BYTES = 256 << 10;

    private final Arena arena = Arena.ofConfined();
    private final FileChannel channel;
    private final ByteBuffer buffer;

    private UncachedInputStream(FileChannel channel, long blockBytes) {
        this.channel = channel;
        buffer = arena.allocate(Math.max(BUFFER_BYTES, blockBytes), blockBytes).asByteBuffer();
        buffer.position(buffer.limit());
    }

    static InputStream openFile(Path file) throws IOException {
        try {
            long blockBytes = Files.getFileStore(file).getBlockSize();
            return new UncachedInputStream(
                    FileChannel.open(file, StandardOpenOption.READ, ExtendedOpenOption.DIRECT), blockBytes);
        } catch (IOException | UnsupportedOperationException e) {
            // The file system has no direct I/O, or this call fails in the same way.
            return Files.newInputStream(file);
        }
    }

    @Override
    public int read() throws IOException {
        return fillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !fillBuffer()) {
            return -1;
        }
        int byteCount = Math.min(length, buffer.remaining());
        buffer.get(target, offset, byteCount);
        return byteCount;
    }

    /** Returns whether a byte is available. A short read is the last, because it leaves the position unaligned. */
    private boolean fillBuffer() throws IOException {
        if (buffer.position() == buffer.capacity()) {
            channel.read(buffer.clear());
            buffer.flip();
        }
        return buffer.hasRemaining();
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            channel.close();
        }
    }
}
