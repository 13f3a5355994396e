package com.sonmar.common.memory;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Allocates zeroed off-heap segments: native memory up to a budget, and mapped temporary files beyond it. A segment is
 * freed by the garbage collector, so a reader can never see it disappear.
 */
public final class SpillableMemory {
    private static final Cleaner CLEANER = Cleaner.create();
    private static final int SLAB_BYTES = 32 << 20;
    private static final int ZERO_BUFFER_BYTES = 1 << 20;

    private final long budgetBytes;
    private final Path spillDirectory;
    private final AtomicLong nativeBytes = new AtomicLong();
    private final AtomicLong spilledBytes = new AtomicLong();
    private final AtomicLong bytesSinceCollection = new AtomicLong();
    private MemorySegment freeSlabRange = MemorySegment.NULL;

    public SpillableMemory(long budgetBytes, Path spillDirectory) {
        this.budgetBytes = budgetBytes;
        this.spillDirectory = spillDirectory;
    }

    public static SpillableMemory create(Settings settings, Path spillDirectory) {
        return new SpillableMemory(
                (long) (Runtime.getRuntime().maxMemory() * settings.get(MemorySettings.OFF_HEAP_FRACTION)),
                spillDirectory);
    }

    /** Returns a segment aligned to 8 bytes. The caller keeps the returned object, not only slices of it. */
    public MemorySegment allocate(long byteCount) {
        requestCollectionIfDue(byteCount);
        if (nativeBytes.addAndGet(byteCount) <= budgetBytes) {
            return uncountOnRelease(Arena.ofAuto().allocate(byteCount, Long.BYTES), nativeBytes);
        }
        nativeBytes.addAndGet(-byteCount);
        MemorySegment segment = allocateMapped(byteCount);
        spilledBytes.addAndGet(byteCount);
        return uncountOnRelease(segment, spilledBytes);
    }

    public long getNativeBytes() {
        return nativeBytes.get();
    }

    public long getSpilledBytes() {
        return spilledBytes.get();
    }

    private static MemorySegment uncountOnRelease(MemorySegment segment, AtomicLong counter) {
        long byteCount = segment.byteSize();
        CLEANER.register(segment, () -> counter.addAndGet(-byteCount));
        return segment;
    }

    /** Segments die in the old generation without filling it, so only an explicit (concurrent) collection frees them. */
    private void requestCollectionIfDue(long byteCount) {
        long threshold = Math.max(budgetBytes / 3, 4L * SLAB_BYTES);
        if (bytesSinceCollection.addAndGet(byteCount) > threshold && bytesSinceCollection.getAndSet(0) > threshold) {
            Thread.ofPlatform().daemon().name("off-heap-collection").start(System::gc);
        }
    }

    private synchronized MemorySegment allocateMapped(long byteCount) {
        if (byteCount > SLAB_BYTES / 4) {
            return mapTemporaryFile(byteCount);
        }
        long alignedCount = Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
        if (freeSlabRange.byteSize() < alignedCount) {
            freeSlabRange = mapTemporaryFile(SLAB_BYTES);
        }
        MemorySegment segment = freeSlabRange.asSlice(0, byteCount);
        freeSlabRange = freeSlabRange.asSlice(alignedCount);
        return segment;
    }

    /** Writes the whole file first: a full disk is then an error here, and not a fault on a later memory access. */
    private MemorySegment mapTemporaryFile(long byteCount) {
        try {
            Path path = Files.createTempFile(Files.createDirectories(spillDirectory), "spill", null);
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                Files.delete(path);
                byte[] zeros = new byte[ZERO_BUFFER_BYTES];
                for (long written = 0; written < byteCount; written += zeros.length) {
                    file.write(zeros);
                }
                return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
            }
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "cannot spill " + byteCount + " bytes to " + spillDirectory + ": " + e,
                    e);
        }
    }
}
