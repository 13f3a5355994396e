package com.sonmar.execution.memory;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.DiskOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.function.LongConsumer;

/** The batches that one query has moved out of memory. The file only grows until the query ends. Thread-safe. */
final class SpillFile implements AutoCloseable {
    private final SpillSpace space;
    private final LongConsumer sizeListener;

    /** Interrupting one thread would close a channel for all, whose errors would then hide the cause. */
    private final RandomAccessFile file;

    private long sizeInBytes;
    private boolean isClosed;

    /** The location of one batch, and its CRC-32C. */
    record Extent(long offset, int length, int checksum) {}

    SpillFile(SpillSpace space, LongConsumer sizeListener) {
        this.space = space;
        this.sizeListener = sizeListener;
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            file = space.openFile();
        } catch (IOException e) {
            throw toException(e);
        }
    }

    Extent writeBatch(Batch batch) {
        return writeBytes(BatchCodec.encodeTransient(batch));
    }

    synchronized Extent writeBytes(byte[] content) {
        checkOpen();
        sizeListener.accept(sizeInBytes + content.length);
        space.reserveBytes(content.length);
        Extent extent = new Extent(sizeInBytes, content.length, Checksums.computeCrc32c(content, 0, content.length));
        sizeInBytes += content.length;
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            file.seek(extent.offset());
            file.write(content);
            return extent;
        } catch (IOException e) {
            throw toException(e);
        }
    }

    Batch readBatch(Extent extent) {
        return BatchCodec.decode(readBytes(extent));
    }

    synchronized byte[] readBytes(Extent extent) {
        checkOpen();
        byte[] bytes = new byte[extent.length()];
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            file.seek(extent.offset());
            file.readFully(bytes);
            if (Checksums.computeCrc32c(bytes, 0, bytes.length) != extent.checksum()) {
                throw new IOException("the batch at offset " + extent.offset() + " has a wrong checksum");
            }
            return bytes;
        } catch (IOException e) {
            throw toException(e);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        space.releaseBytes(sizeInBytes);
        sizeInBytes = 0;
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            file.close();
        } catch (IOException e) {
            throw toException(e);
        }
    }

    private void checkOpen() {
        Futures.checkInterrupted();
        if (isClosed) {
            throw SqlState.QUERY_CANCELED.toException("the query has ended");
        }
    }

    private static SonmarException toException(IOException cause) {
        return new LocalDiskException(SqlState.IO_ERROR, "cannot use the query's temporary file: " + cause, cause);
    }
}
