package com.sonmar.common.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates extents in unnamed temporary files, up to a limit. Freed ranges are reused, and a file disappears with its last extent.
 * Droppable extents take the space that others leave, and the oldest give it up first. Thread-safe.
 */
final class SpillFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpillFiles.class);
    private static final long MAX_FILE_BYTES = 64 << 20;
    private static final int MIN_FILE_COUNT = 16;

    /** Droppable extents leave this much of the disk free, which is twice what queries must leave. */
    private static final long MIN_FREE_BYTES = 2L << 30;

    /** An owner may grow to this many times the space that remains: 80% of the limit if it is alone. */
    private static final int MAX_SHARE_TO_REMAINDER_RATIO = 4;

    private static final int PROBE_BYTES = 1 << 20;

    private final Path directory;
    private final long limitBytes;
    private final long defaultFileBytes;
    private final Runnable shortageListener;

    /** All files share one address space, with gaps between them. */
    private final FreeRanges freeRanges = new FreeRanges();

    private final NavigableMap<Long, OpenFile> filesByAddress = new TreeMap<>();
    private long nextAddress;
    private long capacityBytes;

    /** Oldest first. */
    private final SequencedMap<Range<Long>, WeakReference<SpillExtent>> droppableExtents = new LinkedHashMap<>();

    /** The size of the extents that are not droppable. */
    private volatile long ownedBytes;

    private final AtomicBoolean isDiskSuspect = new AtomicBoolean();

    private static final class OpenFile {
        /** Interrupting one reader would close a channel for all. */
        final RandomAccessFile file;

        final Range<Long> range;
        long usedEndOffset;

        OpenFile(RandomAccessFile file, Range<Long> range) {
            this.file = file;
            this.range = range;
        }
    }

    /** {@code shortageListener} runs if there may be no space. */
    SpillFiles(Path directory, long limitBytes, Runnable shortageListener) {
        this.shortageListener = shortageListener;
        this.directory = directory;
        this.limitBytes = limitBytes;
        defaultFileBytes = SpillExtent.roundUpToPages(Math.min(MAX_FILE_BYTES, limitBytes / MIN_FILE_COUNT));
    }

    /** Returns an extent that reads as zeros. */
    synchronized SpillExtent allocateExtent(long byteCount, SpillOwner owner) {
        Range<Long> range = takeRange(byteCount);
        long alignedCount = FreeRanges.getSize(range);
        ownedBytes += alignedCount;
        AtomicLong spilledBytes = owner.spilledBytes();
        spilledBytes.addAndGet(alignedCount);
        return createExtent(range, byteCount, owner, () -> {
            spilledBytes.addAndGet(-alignedCount);
            releaseRange(range, alignedCount);
        });
    }

    /** Returns an extent with the first {@code byteCount} of {@code bytes}. */
    SpillExtent writeExtent(byte[] bytes, int byteCount, SpillOwner owner) {
        return fillExtent(allocateExtent(byteCount, owner), bytes, byteCount);
    }

    /** Like {@link #writeExtent}, for an extent that may be released at any time. Returns null instead of failing. */
    @Nullable
    SpillExtent tryWriteDroppable(byte[] bytes, int byteCount) {
        try {
            if (readFreeBytes() < MIN_FREE_BYTES) {
                return null;
            }
            Range<Long> range = takeRange(byteCount);
            SpillExtent extent =
                    fillExtent(createExtent(range, byteCount, null, () -> releaseRange(range, 0)), bytes, byteCount);
            synchronized (this) {
                droppableExtents.put(range, new WeakReference<>(extent));
            }
            return extent;
        } catch (IOException | LocalDiskException _) {
            return null;
        }
    }

    /** See {@link SpillableMemory#checkSpillShare}. */
    void checkShare(SpillOwner owner) {
        long byteCount = owner.spilledBytes().get();
        if (byteCount / MAX_SHARE_TO_REMAINDER_RATIO > limitBytes - ownedBytes) {
            throw toSpillFailure("more than " + byteCount, reportLimit());
        }
    }

    /** Records a failure of the disk itself, as opposed to the limit. */
    void recordFailure(IOException failure) {
        shortageListener.run();
        if (!isDiskSuspect.getAndSet(true)) {
            LOGGER.warn("A spill file in {} has failed: {}", directory, failure.toString());
        }
    }

    boolean isDiskSuspect() {
        return isDiskSuspect.get() || DiskOperations.PROCESS.isStalled();
    }

    /** See {@link SpillableMemory#probeDisk}. */
    boolean probeDisk() {
        if (isDiskSuspect.get()) {
            try (RandomAccessFile file = createUnnamedFile()) {
                file.write(new byte[PROBE_BYTES]);
                file.getFD().sync();
            } catch (IOException _) {
                return false;
            }
            isDiskSuspect.set(false);
        }
        return !DiskOperations.PROCESS.isStalled();
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the disk space of the files, including their freed ranges. */
    synchronized long getFileBytes() {
        return filesByAddress.values().stream()
                .mapToLong(file -> file.usedEndOffset)
                .sum();
    }

    private static SpillExtent fillExtent(SpillExtent extent, byte[] bytes, int byteCount) {
        try {
            extent.writePages(0, Math.ceilDiv(byteCount, SpillExtent.PAGE_BYTES), bytes);
            return extent;
        } catch (LocalDiskException e) {
            extent.releaseRange();
            throw e;
        }
    }

    private synchronized Range<Long> takeRange(long byteCount) {
        long alignedCount = SpillExtent.roundUpToPages(byteCount);
        long fileBytes = Math.max(defaultFileBytes, alignedCount);
        while (true) {
            if (freeRanges.takeBestFit(alignedCount) instanceof Range<Long> range) {
                return range;
            }
            if (capacityBytes + fileBytes <= limitBytes) {
                try {
                    addFile(createUnnamedFile(), fileBytes);
                } catch (IOException e) {
                    recordFailure(e);
                    throw toSpillFailure(Long.toString(byteCount), e);
                }
            } else if (droppableExtents.isEmpty()) {
                throw toSpillFailure(Long.toString(byteCount), reportLimit());
            } else if (droppableExtents.pollFirstEntry().getValue().get() instanceof SpillExtent oldest) {
                oldest.releaseRange();
            }
        }
    }

    private synchronized SpillExtent createExtent(
            Range<Long> range, long byteCount, @Nullable SpillOwner owner, Runnable release) {
        OpenFile target = findFile(range);
        long offset = range.lowerEndpoint() - target.range.lowerEndpoint();
        target.usedEndOffset = Math.max(target.usedEndOffset, offset + FreeRanges.getSize(range));
        return new SpillExtent(target.file, offset, byteCount, this, owner, release);
    }

    private IOException reportLimit() {
        shortageListener.run();
        return new IOException("the spill files are limited to %d bytes; see %s"
                .formatted(limitBytes, MemorySettings.SPILL_LIMIT.key()));
    }

    private LocalDiskException toSpillFailure(String amount, IOException cause) {
        return new LocalDiskException(
                SqlState.INSUFFICIENT_RESOURCES,
                "cannot spill " + amount + " bytes to " + directory + ": " + cause,
                cause);
    }

    private long readFreeBytes() throws IOException {
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            return Files.createDirectories(directory).toFile().getUsableSpace();
        }
    }

    private RandomAccessFile createUnnamedFile() throws IOException {
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            Path path = Files.createTempFile(Files.createDirectories(directory), "spill", null);
            RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
            Files.delete(path);
            return file;
        }
    }

    private void addFile(RandomAccessFile file, long byteCount) {
        Range<Long> range = FreeRanges.toAlignedRange(nextAddress, byteCount);
        filesByAddress.put(nextAddress, new OpenFile(file, range));
        freeRanges.addRange(range);
        capacityBytes += byteCount;
        nextAddress += byteCount + SpillExtent.PAGE_BYTES;
    }

    private synchronized void releaseRange(Range<Long> range, long ownedCount) {
        ownedBytes -= ownedCount;
        droppableExtents.remove(range);
        OpenFile target = findFile(range);
        if (freeRanges.addRange(range).equals(target.range)) {
            freeRanges.removeRange(target.range);
            filesByAddress.remove(target.range.lowerEndpoint());
            capacityBytes -= FreeRanges.getSize(target.range);
            try (var _ = DiskOperations.PROCESS.startOperation()) {
                synchronized (target.file) {
                    target.file.close();
                }
            } catch (IOException e) {
                LOGGER.warn("Cannot close a spill file in {}: {}", directory, e.toString());
            }
        }
    }

    private OpenFile findFile(Range<Long> range) {
        return requireNonNull(filesByAddress.floorEntry(range.lowerEndpoint())).getValue();
    }
}
