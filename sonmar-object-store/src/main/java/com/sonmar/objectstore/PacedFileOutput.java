package com.sonmar.objectstore;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a new file, and syncs it in steps. One sync of a large file would fill the device's queue, and delay the syncs
 * of a log node on the same disk by that time.
 */
final class PacedFileOutput extends OutputStream {
    private static final int SYNC_STEP_BYTES = 4 << 20;

    private final FileChannel channel;
    private long unsyncedBytes;

    PacedFileOutput(Path file) throws IOException {
        channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
        while (buffer.hasRemaining()) {
            unsyncedBytes += channel.write(buffer);
        }
        if (unsyncedBytes >= SYNC_STEP_BYTES) {
            channel.force(false);
            unsyncedBytes = 0;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
