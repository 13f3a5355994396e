package com.sonmar.archive.cache;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Byte arrays in one temporary file that is written as a ring, so the oldest are overwritten. An entry that is
 * overwritten, damaged or unreadable is a miss, and a full disk only stops the cache from growing. Thread-safe.
 */
final class DiskCache<K> implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskCache.class);

    /** Each entry takes at least this much of the ring, which bounds the size of the index. */
    private static final int MIN_ENTRY_BYTES = 16 << 10;

    /** The JDK keeps a direct buffer of the largest transfer for each thread. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final long capacityBytes;

    /** Unlike a FileChannel, it is not closed when a query's thread is interrupted. */
    private final AsynchronousFileChannel file;

    private final SequencedMap<K, Entry> entries = new LinkedHashMap<>();
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private long nextPosition;

    /** {@code position} counts every byte since the start, and its remainder is the offset in the file. */
    private record Entry(long position, int length, int checksum, AtomicBoolean isWritten) {}

    DiskCache(Path directory, long capacityBytes) {
        this.capacityBytes = capacityBytes;
        try {
            file = AsynchronousFileChannel.open(
                    Files.createTempFile(Files.createDirectories(directory), "archive-cache", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.IO_ERROR, "cannot create the archive cache in " + directory + ": " + e, e);
        }
    }

    void writeEntry(K key, byte[] bytes) {
        Entry entry = bytes.length > capacityBytes
                ? null
                : reserveEntry(key, bytes.length, Checksums.computeCrc32c(bytes, 0, bytes.length));
        if (entry != null) {
            entry.isWritten.set(transferBytes(entry, bytes, file::write));
        }
    }

    byte @Nullable [] readEntry(K key) {
        Entry entry = findEntry(key);
        if (entry == null || !entry.isWritten.get()) {
            return null;
        }
        byte[] bytes = new byte[entry.length];
        if (transferBytes(entry, bytes, file::read)
                && entry.equals(findEntry(key))
                && Checksums.computeCrc32c(bytes, 0, bytes.length) == entry.checksum) {
            return bytes;
        }
        synchronized (this) {
            entries.remove(key, entry);
        }
        return null;
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized @Nullable Entry findEntry(K key) {
        return entries.get(key);
    }

    /** Returns null if {@code key} has an entry already. */
    private synchronized @Nullable Entry reserveEntry(K key, int length, int checksum) {
        if (entries.containsKey(key)) {
            return null;
        }
        long remainingBytes = capacityBytes - nextPosition % capacityBytes;
        Entry entry = new Entry(
                nextPosition + (length > remainingBytes ? remainingBytes : 0), length, checksum, new AtomicBoolean());
        nextPosition = entry.position + Math.max(length, MIN_ENTRY_BYTES);
        while (!entries.isEmpty() && entries.firstEntry().getValue().position < nextPosition - capacityBytes) {
            entries.pollFirstEntry();
        }
        entries.put(key, entry);
        return entry;
    }

    private boolean transferBytes(Entry entry, byte[] bytes, BiFunction<ByteBuffer, Long, Future<Integer>> operation) {
        try {
            for (int offset = 0; offset < bytes.length; ) {
                ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
                int byteCount = Uninterruptibles.getUninterruptibly(
                        operation.apply(buffer, entry.position % capacityBytes + offset));
                if (byteCount < 0) {
                    return false;
                }
                offset += byteCount;
            }
            return true;
        } catch (ExecutionException e) {
            if (file.isOpen() && !hasFailed.getAndSet(true)) {
                LOGGER.warn("The archive cache on disk has failed, so scans read the object store: {}", e.getMessage());
            }
            return false;
        }
    }
}
