package com.sonmar.common.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates extents in unnamed temporary files, up to a limit. Freed ranges are reused, and a file disappears with its last extent.
 * Thread-safe.
 */
final class SpillFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpillFiles.class);
    private static final long MAX_FILE_BYTES = 64 << 20;
    private static final int MIN_FILE_COUNT = 16;

    private final Path directory;
    private final long limitBytes;
    private final long defaultFileBytes;

    /** All files share one address space, with gaps between them. */
    private final FreeRanges freeRanges = new FreeRanges();

    private final NavigableMap<Long, OpenFile> filesByAddress = new TreeMap<>();
    private long nextAddress;
    private long capacityBytes;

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

    SpillFiles(Path directory, long limitBytes) {
        this.directory = directory;
        this.limitBytes = limitBytes;
        defaultFileBytes = SpillExtent.roundUpToPages(Math.min(MAX_FILE_BYTES, limitBytes / MIN_FILE_COUNT));
    }

    /** Returns an extent that reads as zeros. {@code lossListener} runs if it loses its content. */
    synchronized SpillExtent allocateExtent(long byteCount, Runnable lossListener) {
        long alignedCount = SpillExtent.roundUpToPages(byteCount);
        Range<Long> range = freeRanges.takeBestFit(alignedCount);
        if (range == null) {
            try {
                openFile(Math.max(defaultFileBytes, alignedCount));
            } catch (IOException e) {
                throw new LocalDiskException(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "cannot spill " + byteCount + " bytes to " + directory + ": " + e,
                        e);
            }
            return allocateExtent(byteCount, lossListener);
        }
        OpenFile target = findFile(range);
        long offset = range.lowerEndpoint() - target.range.lowerEndpoint();
        target.usedEndOffset = Math.max(target.usedEndOffset, offset + alignedCount);
        return new SpillExtent(target.file, offset, byteCount, lossListener, () -> releaseRange(range));
    }

    /** Returns the disk space of the files, including their freed ranges. */
    synchronized long getFileBytes() {
        return filesByAddress.values().stream()
                .mapToLong(file -> file.usedEndOffset)
                .sum();
    }

    private void openFile(long byteCount) throws IOException {
        if (capacityBytes + byteCount > limitBytes) {
            throw new IOException("the spill files have reached their limit of %d bytes; see %s"
                    .formatted(limitBytes, MemorySettings.SPILL_LIMIT.key()));
        }
        Path path = Files.createTempFile(Files.createDirectories(directory), "spill", null);
        RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
        Files.delete(path);
        Range<Long> range = FreeRanges.toAlignedRange(nextAddress, byteCount);
        filesByAddress.put(nextAddress, new OpenFile(file, range));
        freeRanges.addRange(range);
        capacityBytes += byteCount;
        nextAddress += byteCount + SpillExtent.PAGE_BYTES;
    }

    private synchronized void releaseRange(Range<Long> range) {
        OpenFile target = findFile(range);
        if (freeRanges.addRange(range).equals(target.range)) {
            freeRanges.removeRange(target.range);
            filesByAddress.remove(target.range.lowerEndpoint());
            capacityBytes -= FreeRanges.getSize(target.range);
            try {
                target.file.close();
            } catch (IOException e) {
                LOGGER.warn("Cannot close a spill file in {}: {}", directory, e.toString());
            }
        }
    }

    private OpenFile findFile(Range<Long> range) {
        return requireNonNull(filesByAddress.floorEntry(range.lowerEndpoint())).getValue();
    }
}
