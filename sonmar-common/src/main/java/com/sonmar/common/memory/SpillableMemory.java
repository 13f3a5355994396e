package com.sonmar.common.memory;

import com.sonmar.common.settings.Settings;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Allocates off-heap segments: native memory up to a budget, and mapped temporary files beyond it. A segment is
 * freed by the garbage collector, so a reader can never see it disappear.
 */
public final class SpillableMemory {
    private static final long MIN_COLLECTION_BYTES = 128 << 20;

    /** The rest is for mutable segments, whose pages the kernel would write to disk again and again. */
    private static final double MAX_IMMUTABLE_FRACTION = 0.85;

    private final long budgetBytes;
    private final NativePool pool;
    private final AtomicLong bytesSinceCollection = new AtomicLong();
    private final SpillFiles mutableFiles;
    private final SpillFiles immutableFiles;

    public SpillableMemory(long budgetBytes, Path spillDirectory) {
        this.budgetBytes = budgetBytes;
        pool = new NativePool(budgetBytes);
        mutableFiles = new SpillFiles(spillDirectory);
        immutableFiles = new SpillFiles(spillDirectory);
    }

    public static SpillableMemory create(Settings settings, Path spillDirectory) {
        long directLimit = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        long limitBytes = directLimit == 0 ? HeapLimit.DEFAULT_DIRECT_MEMORY.getBytes() : directLimit;
        return new SpillableMemory(
                (long) (limitBytes * settings.get(MemorySettings.OFF_HEAP_FRACTION)), spillDirectory);
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    /** Returns a zeroed segment aligned to 8 bytes. The caller keeps the returned object, not only slices of it. */
    public MemorySegment allocate(long byteCount) {
        MemorySegment segment = tryAllocateNative(byteCount, budgetBytes);
        return segment != null ? segment.fill((byte) 0) : mutableFiles.allocateZeros(byteCount);
    }

    /** Like {@link #allocate}, for a copy of the first {@code byteCount} of {@code bytes} that nobody changes. */
    public MemorySegment allocateImmutable(byte[] bytes, int byteCount) {
        MemorySegment segment = tryAllocateNative(byteCount, (long) (MAX_IMMUTABLE_FRACTION * budgetBytes));
        return segment != null
                ? segment.copyFrom(MemorySegment.ofArray(bytes).asSlice(0, byteCount))
                : immutableFiles.allocateCopy(bytes, byteCount);
    }

    /** Like {@link #allocateImmutable}, but always in a file. */
    public MemorySegment allocateInFile(byte[] bytes, int byteCount) {
        requestCollectionIfDue(byteCount);
        return immutableFiles.allocateCopy(bytes, byteCount);
    }

    public long getNativeBytes() {
        return pool.getUsedBytes();
    }

    /** Returns {@link #getNativeBytes} with the free space that is still resident. */
    public long getResidentBytes() {
        return pool.getResidentBytes();
    }

    /** Returns the disk space of the spill files. */
    public long getSpilledBytes() {
        return mutableFiles.getFileBytes() + immutableFiles.getFileBytes();
    }

    private @Nullable MemorySegment tryAllocateNative(long byteCount, long limitBytes) {
        requestCollectionIfDue(byteCount);
        return byteCount == 0 ? MemorySegment.NULL : pool.tryAllocate(byteCount, limitBytes);
    }

    /** Segments die in the old generation without filling it, so only an explicit (concurrent) collection frees them. */
    private void requestCollectionIfDue(long byteCount) {
        long threshold = Math.max(budgetBytes / 8, MIN_COLLECTION_BYTES);
        if (bytesSinceCollection.addAndGet(byteCount) > threshold && bytesSinceCollection.getAndSet(0) > threshold) {
            Thread.ofPlatform().daemon().name("off-heap-collection").start(System::gc);
        }
    }
}
