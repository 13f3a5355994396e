package com.sonmar.common.memory;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import com.sonmar.common.settings.Settings;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Allocates off-heap arrays: native memory up to a budget, and temporary files beyond it, whose content is verified at each read. An array
 * is freed by the garbage collector, so a reader can never see it disappear. See journal/spill-files.md. Thread-safe.
 */
public final class SpillableMemory {
    private static final long MIN_COLLECTION_BYTES = 128 << 20;

    /** The rest is for {@link SpillableLongs}, whose scattered accesses are the slowest in a file. */
    private static final double MAX_IMMUTABLE_FRACTION = 0.85;

    private final long budgetBytes;
    private final NativePool pool;
    private final AtomicLong bytesSinceCollection;
    private final SpillFiles files;
    private final Supplier<SpillPageCache> pageCache;
    private final Runnable lossListener;

    public SpillableMemory(long budgetBytes, Path spillDirectory) {
        this(budgetBytes, spillDirectory, Long.MAX_VALUE);
    }

    public SpillableMemory(long budgetBytes, Path spillDirectory, long spillLimitBytes) {
        this.budgetBytes = budgetBytes;
        pool = new NativePool(budgetBytes);
        bytesSinceCollection = new AtomicLong();
        files = new SpillFiles(spillDirectory, spillLimitBytes);
        pageCache = Suppliers.memoize(SpillPageCache::new);
        lossListener = () -> {};
    }

    private SpillableMemory(SpillableMemory shared, Runnable lossListener) {
        budgetBytes = shared.budgetBytes;
        pool = shared.pool;
        bytesSinceCollection = shared.bytesSinceCollection;
        files = shared.files;
        pageCache = shared.pageCache;
        this.lossListener = lossListener;
    }

    /** {@code dataDirectory} exists. */
    public static SpillableMemory create(Settings settings, Path dataDirectory) {
        long directLimit = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        long limitBytes = directLimit == 0 ? HeapLimit.DEFAULT_DIRECT_MEMORY.getBytes() : directLimit;
        return new SpillableMemory(
                (long) (limitBytes * settings.get(MemorySettings.OFF_HEAP_FRACTION)),
                dataDirectory.resolve("spill"),
                Longs.min(
                        settings.get(MemorySettings.SPILL_LIMIT),
                        dataDirectory.toFile().getTotalSpace() / 2,
                        HeapLimit.SPILL_CHECKSUMS.getBytes() / Integer.BYTES * SpillExtent.PAGE_BYTES));
    }

    /**
     * Returns an allocator with the same memory and files. If one of its arrays has lost its content, {@code listener} runs, and
     * the owner computes its state again. It may run on any thread and repeatedly, and must not block.
     */
    public SpillableMemory withLossListener(Runnable listener) {
        return new SpillableMemory(this, listener);
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    /** Returns an array of zeros. */
    public SpillableLongs allocateLongs(long length) {
        long byteCount = length * Long.BYTES;
        MemorySegment segment = tryAllocateNative(byteCount, budgetBytes);
        return segment != null
                ? new SpillableLongs(segment.fill((byte) 0))
                : new SpillableLongs(files.allocateExtent(byteCount, lossListener), pageCache.get(), length);
    }

    /** Returns a copy of the first {@code byteCount} of {@code bytes}. */
    public SpillableBytes allocateImmutable(byte[] bytes, int byteCount) {
        MemorySegment segment = tryAllocateNative(byteCount, (long) (MAX_IMMUTABLE_FRACTION * budgetBytes));
        return segment != null
                ? new SpillableBytes(
                        segment.copyFrom(MemorySegment.ofArray(bytes).asSlice(0, byteCount))
                                .asByteBuffer())
                : writeToFile(bytes, byteCount);
    }

    /** Like {@link #allocateImmutable}, but always in a file. */
    public SpillableBytes allocateInFile(byte[] bytes, int byteCount) {
        requestCollectionIfDue(byteCount);
        return writeToFile(bytes, byteCount);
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
        return files.getFileBytes();
    }

    private SpillableBytes writeToFile(byte[] bytes, int byteCount) {
        SpillExtent extent = files.allocateExtent(byteCount, lossListener);
        extent.writePages(0, Math.ceilDiv(byteCount, SpillExtent.PAGE_BYTES), bytes);
        return new SpillableBytes(extent, byteCount);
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
