package com.sonmar.common.memory;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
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
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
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
    private final RangeSet<Long> freeRanges = TreeRangeSet.create();

    private final NavigableSet<Range<Long>> freeRangesBySize =
            new TreeSet<>(Comparator.comparingLong(SpillFiles::getSize).thenComparing(Range::lowerEndpoint));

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
        Range<Long> bestFit = freeRangesBySize.ceiling(toAlignedRange(0, byteCount));
        if (bestFit == null) {
            return null;
        }
        Range<Long> range = toAlignedRange(bestFit.lowerEndpoint(), byteCount);
        freeRangesBySize.remove(bestFit);
        freeRanges.remove(range);
        if (!range.equals(bestFit)) {
            freeRangesBySize.add(Range.closedOpen(range.upperEndpoint(), bestFit.upperEndpoint()));
        }
        return createSegment(range, byteCount);
    }

    /** Returns a segment of {@code byteCount} bytes, in which {@code bytes} is truncated or repeated. */
    private synchronized MemorySegment appendBytes(byte[] bytes, long byteCount) {
        long alignedCount = getSize(toAlignedRange(0, byteCount));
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
        Range<Long> range = toAlignedRange(mapping.address() + offset, byteCount);
        offset += alignedCount;
        writtenParts.put(mapping.address(), mapping.asSlice(0, offset));
        return createSegment(range, byteCount);
    }

    /** The segment has a scope of its own, which its slices and buffers keep alive too. */
    @SuppressWarnings("restricted")
    private MemorySegment createSegment(Range<Long> range, long byteCount) {
        return MemorySegment.ofAddress(range.lowerEndpoint())
                .reinterpret(byteCount, Arena.ofAuto(), _ -> releaseRange(range));
    }

    private synchronized void releaseRange(Range<Long> range) {
        Stream.of(range.lowerEndpoint() - 1, range.upperEndpoint())
                .map(freeRanges::rangeContaining)
                .filter(Objects::nonNull)
                .forEach(freeRangesBySize::remove);
        freeRanges.add(range);
        Range<Long> merged = requireNonNull(freeRanges.rangeContaining(range.lowerEndpoint()));
        MemorySegment part = writtenParts.get(merged.lowerEndpoint());
        if (part == null || part.byteSize() > getSize(merged)) {
            freeRangesBySize.add(merged);
            return;
        }
        freeRanges.remove(merged);
        writtenParts.remove(part.address());
        if (part.address() == mapping.address()) {
            mapping = MemorySegment.NULL;
        }
    }

    private static Range<Long> toAlignedRange(long address, long byteCount) {
        checkArgument(byteCount > 0, "byteCount is %s", byteCount);
        return Range.closedOpen(address, address + Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES);
    }

    private static long getSize(Range<Long> range) {
        return range.upperEndpoint() - range.lowerEndpoint();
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
