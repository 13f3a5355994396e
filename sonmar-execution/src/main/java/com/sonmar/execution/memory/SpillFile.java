package com.sonmar.execution.memory;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** The batches that one query has moved out of memory. The file only grows until the query ends. Thread-safe. */
final class SpillFile implements AutoCloseable {
    private final SpillSpace space;
    private final FileChannel channel;
    private long sizeInBytes;
    private boolean isClosed;

    /** The location of one batch. */
    record Extent(long offset, int length) {}

    SpillFile(SpillSpace space) {
        this.space = space;
        try {
            channel = space.openFile();
        } catch (IOException e) {
            throw toException(e);
        }
    }

    Extent writeBatch(Batch batch) {
        return writeBytes(BatchCodec.encodeTransient(batch));
    }

    Extent writeBytes(byte[] content) {
        ByteBuffer bytes = ByteBuffer.wrap(content);
        try {
            Extent extent = allocateExtent(bytes.remaining());
            while (bytes.hasRemaining()) {
                channel.write(bytes, extent.offset() + bytes.position());
            }
            return extent;
        } catch (IOException e) {
            throw toException(e);
        }
    }

    Batch readBatch(Extent extent) {
        return BatchCodec.decode(readBytes(extent));
    }

    byte[] readBytes(Extent extent) {
        ByteBuffer bytes = ByteBuffer.allocate(extent.length());
        try {
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, extent.offset() + bytes.position()) < 0) {
                    throw new EOFException("the file ends before " + extent);
                }
            }
        } catch (IOException e) {
            throw toException(e);
        }
        return bytes.array();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        space.releaseBytes(sizeInBytes);
        sizeInBytes = 0;
        try {
            channel.close();
        } catch (IOException e) {
            throw toException(e);
        }
    }

    private synchronized Extent allocateExtent(int length) throws ClosedChannelException {
        if (isClosed) {
            throw new ClosedChannelException();
        }
        space.reserveBytes(length);
        sizeInBytes += length;
        return new Extent(sizeInBytes - length, length);
    }

    /** Interrupting any of the query's threads closes the channel. */
    private static SonmarException toException(IOException cause) {
        return cause instanceof ClosedChannelException
                ? new SonmarException(SqlState.QUERY_CANCELED, "the operation was canceled", cause)
                : new SonmarException(SqlState.IO_ERROR, "cannot use the query's temporary file: " + cause, cause);
    }
}
