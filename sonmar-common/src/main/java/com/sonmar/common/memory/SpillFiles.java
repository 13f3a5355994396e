package com.sonmar.common.memory;

import com.google.common.collect.Range;
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Allocates segments in mapped temporary files. The range of a collected segment is reused, so that a few long-lived
 * segments do not hold the disk space of many dead ones, and a file disappears with its last segment. Each range is first
 * written through its file: a full disk is then an error here, and not a fault on a later memory access. Thread-safe.
 */
final class SpillFiles {
    private static final int FILE_BYTES = 32 << 20;
    private static final byte[] ZEROS = new byte[1 << 16];

    private final Path directory;

    /** Ranges are in memory addresses. No file is written to its end, so those of two files never touch. */
    private final FreeRanges freeRanges = new FreeRanges();

    /** The written part of each file, by its address. */
    private final NavigableMap<Long, MemorySegment> writtenParts = new TreeMap<>();

    private @Nullable RandomAccessFile file;
    private MemorySegment mapping = MemorySegment.NULL;
    private long offset;

    SpillFiles(Path directory) {
        this.directory = directory;
    }

    MemorySegment allocateZeros(long byteCount) {
        MemorySegment reused = takeFreeRange(byteCount);
        return reused != null ? reused.fill((byte) 0) : appendBytes(ZEROS, byteCount);
    }

    MemorySegment allocateCopy(byte[] bytes, int byteCount) {
        MemorySegment reused = takeFreeRange(byteCount);
        return reused != null
                ? reused.copyFrom(MemorySegment.ofArray(bytes).asSlice(0, byteCount))
                : appendBytes(bytes, byteCount);
    }

    /** Returns the disk space of the files, including their free ranges. */
    synchronized long getFileBytes() {
        return writtenParts.values().stream().mapToLong(MemorySegment::byteSize).sum();
    }

    private synchronized @Nullable MemorySegment takeFreeRange(long byteCount) {
        Range<Long> range = freeRanges.takeBestFit(byteCount);
        return range == null ? null : FreeRanges.createSegment(range, byteCount, this::releaseRange);
    }

    /** Returns a segment of {@code byteCount} bytes, in which {@code bytes} is truncated or repeated. */
    private synchronized MemorySegment appendBytes(byte[] bytes, long byteCount) {
        long alignedCount = FreeRanges.getSize(FreeRanges.toAlignedRange(0, byteCount));
        try {
            RandomAccessFile target = file == null || offset + alignedCount >= mapping.byteSize()
                    ? openFile(Math.max(FILE_BYTES, alignedCount + 1))
                    : file;
            target.seek(offset);
            for (long written = 0; written < byteCount; written += bytes.length) {
                target.write(bytes, 0, (int) Math.min(bytes.length, byteCount - written));
            }
        } catch (IOException e) {
            throw new LocalDiskException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "cannot spill " + byteCount + " bytes to " + directory + ": " + e,
                    e);
        }
        Range<Long> range = FreeRanges.toAlignedRange(mapping.address() + offset, byteCount);
        offset += alignedCount;
        writtenParts.put(mapping.address(), mapping.asSlice(0, offset));
        return FreeRanges.createSegment(range, byteCount, this::releaseRange);
    }

    private synchronized void releaseRange(Range<Long> range) {
        Range<Long> coalesced = freeRanges.addRange(range);
        MemorySegment part = writtenParts.get(coalesced.lowerEndpoint());
        if (part == null || part.byteSize() > FreeRanges.getSize(coalesced)) {
            return;
        }
        freeRanges.removeRange(coalesced);
        writtenParts.remove(part.address());
        if (part.address() == mapping.address()) {
            mapping = MemorySegment.NULL;
        }
    }

    /** An interrupt is deferred, because a failure would discard a whole tail for the sake of one canceled query. */
    private RandomAccessFile openFile(long byteCount) throws IOException {
        boolean isInterrupted = false;
        try {
            while (true) {
                isInterrupted |= Thread.interrupted();
                mapping = MemorySegment.NULL;
                if (file != null) {
                    file.close();
                }
                Path path = Files.createTempFile(Files.createDirectories(directory), "spill", null);
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
                try {
                    mapping = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
                    offset = 0;
                    return file;
                } catch (ClosedByInterruptException e) {
                    isInterrupted = true;
                }
            }
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
