package com.sonmar.archive.cache;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.DiskOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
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

    /** An entry is dropped rather than queued behind this many bytes, so a slow disk cannot fill the heap. */
    private static final int MAX_UNWRITTEN_BYTES = 32 << 20;

    /** The kernel would write gigabytes back at once, and delay the syncs of a log node on the same disk by that time. */
    private static final int SYNC_STEP_BYTES = 4 << 20;

    private static final int READER_COUNT = 8;

    private final long capacityBytes;

    /** Only the cache's own threads use it, because interrupting a query's thread would close it. */
    private final FileChannel file;

    private final ExecutorService readers = createThreads("disk-cache-reader-", READER_COUNT);
    private final ExecutorService writer = createThreads("disk-cache-writer-", 1);
    private final ExecutorService syncer = createThreads("disk-cache-syncer-", 1);
    private final AtomicLong unsyncedBytes = new AtomicLong();
    private final Semaphore writePermits = new Semaphore(MAX_UNWRITTEN_BYTES);
    private final SequencedMap<K, Entry> entries = new LinkedHashMap<>();
    private final Map<Entry, byte[]> unwrittenBytes = new ConcurrentHashMap<>();
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private long nextPosition;

    /** {@code position} counts every byte since the start, and its remainder is the offset in the file. */
    private record Entry(long position, int length, int checksum) {}

    DiskCache(Path directory, long capacityBytes) {
        this.capacityBytes = capacityBytes;
        try {
            file = FileChannel.open(
                    Files.createTempFile(Files.createDirectories(directory), "archive-cache", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.IO_ERROR, "cannot create the archive cache in " + directory + ": " + e, e);
        }
    }

    /** Returns whether an entry of {@code length} bytes would overwrite none. */
    synchronized boolean hasUnusedSpace(int length) {
        return nextPosition + Math.max(length, MIN_ENTRY_BYTES) <= capacityBytes;
    }

    /** Returns at once. Nobody changes {@code bytes} afterwards. */
    void writeEntry(K key, byte[] bytes) {
        if (bytes.length > capacityBytes) {
            return;
        }
        int checksum = Checksums.computeCrc32c(bytes, 0, bytes.length);
        synchronized (this) {
            if (entries.containsKey(key) || !writePermits.tryAcquire(bytes.length)) {
                return;
            }
            Entry entry = reserveEntry(key, bytes.length, checksum);
            unwrittenBytes.put(entry, bytes);
            writer.execute(() -> {
                transferBytes(entry, bytes, file::write);
                unwrittenBytes.remove(entry);
                writePermits.release(bytes.length);
                recordWrite(bytes.length);
            });
        }
    }

    private void recordWrite(int byteCount) {
        long previousBytes = unsyncedBytes.getAndAdd(byteCount);
        if (previousBytes < SYNC_STEP_BYTES && previousBytes + byteCount >= SYNC_STEP_BYTES) {
            syncer.execute(this::syncFile);
        }
    }

    private void syncFile() {
        unsyncedBytes.set(0);
        try {
            file.force(false);
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    byte @Nullable [] readEntry(K key) {
        Entry entry = findEntry(key);
        if (entry == null) {
            return null;
        }
        if (unwrittenBytes.get(entry) instanceof byte[] unwritten) {
            return unwritten;
        }
        byte[] bytes = new byte[entry.length];
        Future<Boolean> isIntact = readers.submit(() -> {
            try (var _ = DiskOperations.PROCESS.startOperation()) {
                return transferBytes(entry, bytes, file::read)
                        && Checksums.computeCrc32c(bytes, 0, bytes.length) == entry.checksum;
            }
        });
        if (Futures.getResult(isIntact) && entry.equals(findEntry(key))) {
            return bytes;
        }
        synchronized (this) {
            entries.remove(key, entry);
        }
        return null;
    }

    synchronized List<K> listKeys() {
        return List.copyOf(entries.keySet());
    }

    /** Removes the entries that {@code isRemoved} accepts, and returns once the file has zeros outside the remaining ones. */
    void eraseEntries(Predicate<K> isRemoved) {
        Future<?> erasure;
        synchronized (this) {
            entries.keySet().removeIf(isRemoved);
            List<Entry> remaining = List.copyOf(entries.values());
            long endOffset = Math.min(nextPosition, capacityBytes);
            // The writes of later entries are queued behind this task.
            erasure = writer.submit(() -> eraseGaps(remaining, endOffset));
        }
        Futures.getResult(erasure);
        syncer.execute(this::syncFile);
    }

    private void eraseGaps(List<Entry> remaining, long endOffset) {
        RangeSet<Long> gaps = TreeRangeSet.create(List.of(Range.closedOpen(0L, endOffset)));
        for (Entry entry : remaining) {
            long offset = entry.position % capacityBytes;
            gaps.remove(Range.closedOpen(offset, offset + entry.length));
        }
        for (Range<Long> gap : gaps.asRanges()) {
            for (long offset = gap.lowerEndpoint(); offset < gap.upperEndpoint(); offset += MAX_TRANSFER_BYTES) {
                byte[] bytes = new byte[(int) Math.min(MAX_TRANSFER_BYTES, gap.upperEndpoint() - offset)];
                Entry range = new Entry(offset, bytes.length, 0);
                // Most gaps were erased before, and a read costs the disk less.
                if (transferBytes(range, bytes, file::read) && !Arrays.equals(bytes, new byte[bytes.length])) {
                    transferBytes(range, new byte[bytes.length], file::write);
                    recordWrite(bytes.length);
                }
            }
        }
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

    /** The threads end when they are idle, so they need no shutdown. */
    private static ExecutorService createThreads(String namePrefix, int count) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                count,
                count,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(namePrefix, 0).factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    private Entry reserveEntry(K key, int length, int checksum) {
        long remainingBytes = capacityBytes - nextPosition % capacityBytes;
        Entry entry = new Entry(nextPosition + (length > remainingBytes ? remainingBytes : 0), length, checksum);
        nextPosition = entry.position + Math.max(length, MIN_ENTRY_BYTES);
        while (!entries.isEmpty() && entries.firstEntry().getValue().position < nextPosition - capacityBytes) {
            entries.pollFirstEntry();
        }
        entries.put(key, entry);
        return entry;
    }

    private boolean transferBytes(Entry entry, byte[] bytes, Transfer transfer) {
        try {
            for (int offset = 0; offset < bytes.length; ) {
                ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
                int byteCount = transfer.transferBytes(buffer, entry.position % capacityBytes + offset);
                if (byteCount < 0) {
                    return false;
                }
                offset += byteCount;
            }
            return true;
        } catch (IOException e) {
            reportFailure(e);
            return false;
        }
    }

    private void reportFailure(IOException failure) {
        if (file.isOpen() && !hasFailed.getAndSet(true)) {
            LOGGER.warn(
                    "The archive cache on disk has failed, so scans read the object store: {}", failure.getMessage());
        }
    }

    private interface Transfer {
        int transferBytes(ByteBuffer buffer, long offset) throws IOException;
    }
}
